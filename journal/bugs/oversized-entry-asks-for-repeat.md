# An oversized commit asked to be repeated

**Found by** a code review, by a model. It was not reproduced on processes.

**Cause.** Every failed proposal became 503 "repeat it", also one above the log's limit of 32 MiB.

**Fix.** The proposing replica refuses such an entry before it sends it, and the API answers 413.

A rollup, a prune and the end of a restore stay single entries, which makes them atomic. The 365,000 streams of a year take less than half
of the limit in each. A prune can be divided by its cutoff, and a restore covers only the streams since its backup.

**Test.** `OversizedEntryTest` and `RaftLogTest.refusesOversizedProposalWithoutRetry`.

**Cost.** None.
