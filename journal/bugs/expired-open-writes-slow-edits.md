# The open writes of a crashed replica slowed later edits

**Found by** an independent test of [the higher limit of open writes](many-open-writes.md), by a model.

**Symptom.** Eight connections pipelined 1,999 pauses each, and their replica was killed. 64 writers of one campaign then had a median of 3.6 to 4.0 s instead of 0.7 s, and 58 of 610 edits failed.

**Cause.** Only eviction removes such a write from the ledger. Every waiting write looked up the targets of all open writes and copied them, at least every 10 ms, and only then discarded the expired ones.

**Fix.** It filters by age, number and target first. In two runs the median was 0.7 to 1.0 s before the crash and 0.8 to 1.2 s after it, and none of 1,860 edits after it failed.

**Not chosen.** Removing expired writes, which changes how log entries apply. Up to 16,384 stay in the ledger, and each poll still compares their times.

**Test.** `AbandonedWriteTest.pollsNoOpenWritesThatAreExpiredOrOfAnotherTarget`.
