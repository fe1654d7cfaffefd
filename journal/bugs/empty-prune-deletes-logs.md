# A prune of no receipts deleted logs

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** `prune --before 2000-01-01` deleted the log of each closed lease without bids, and the last backup was then refused.

**Cause.** A log was pruned up to its first kept receipt, and these had none.

**Fix.** A log is pruned only if a pruned receipt of its lease or a later one shows that it began before the cutoff.

**Test.** `RestoreEvidenceTest.keepsLogsAfterLastPrunedReceipt`.

**Cost.** Such logs stay until a later prune.
