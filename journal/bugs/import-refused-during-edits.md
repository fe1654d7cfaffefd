Superseded by [write preconditions](../write-preconditions.md).

# An import without versions kept getting 412

**Found by** an independent test of the admin API, by a model.

**Symptom.** An import of 40,000 budgets got 412 six times of six, while another caller paused five campaigns a second.

**Cause.** A row that changes only the budget is sent without its definition, and requires the revision that was read. Some
campaign changed during each of 10 attempts.

**Not chosen.** Sending whole definitions, or merging fields, lets an [abandoned import](abandoned-write.md) change a campaign
after a later write was answered. Skipping the rows would acknowledge changes that were never applied. Only refusing would
starve imports under any steady flow of edits.

**Fix.** An import takes its write number when its headers arrive (`OpenWrites`). Campaign writes that arrive later wait for
it, and are then applied on top. They wait for at most 4 s; if one overtakes the import, the import gets 503. A failed import's
staged changes are dropped.

**What failed.** The number was first taken after the upload, and an upload of 1 s then never succeeded under four pauses a second. Skipped
rows were recorded under a new number, which superseded the waiting pauses. A model that tested the fix found both.

**Test.** `AbandonedWriteTest.appliesPauseAfterTheImportDuringWhichItArrived`.

**Cost.** Any campaign write, a pause included, can take up to 4 s longer during an import. An import still gets 503 if one of its
campaigns is written after those 4 s, so under steady edits a slower one must be split
(`appliesImportThatOutlastsTheDelayOfLaterWrites`, expected to fail). The import cannot apply after an answered pause, and cannot skip
the row and remain atomic, so the only other choice is to delay pauses for as long as an upload takes.
