# A page's limit of 8 MiB counted characters

**Found by** an independent test of the clients of the unreleased 0.3.0, by a model.

**Symptom.** With CJK markup, a page had 26 MB.

**Cause.** `JsonPage` added string lengths.

**Fix.** It adds UTF-8 lengths.

**Test.** `LargeInputTest.limitsPageInBytesNotCharacters`.

**Cost.** Each entry is encoded once more.
