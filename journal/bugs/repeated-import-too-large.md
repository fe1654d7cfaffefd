# Repeating a large import always got 503

**Found by** an independent test of the admin API, by a model.

**Symptom.** The second import of 250,000 campaigns with long ids failed with "entryBytes=36467018 must not exceed 33554432".

**Cause.** Staging counted only the bytes of definitions, and an unchanged campaign is sent without one.

**Fix.** Staging also counts each change's id and numbers.

**Test.** `LargeInputTest.stagesRepeatedImportInBoundedEntries`.

**Cost.** None.
