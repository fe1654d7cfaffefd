# Without a backup, a bidder's crash stopped all spend reports

**Found by** an independent test of the core protocol, by a model.

**Symptom.** While the backups refused copies, a bidder was killed. Spend reports got 503 until a disk was freed.

**Cause.** An outcome is reported once two nodes have it. The dead bidder had not acknowledged its last ones, and no backup took
them, so the cell's `as_of` stopped.

**Fix.** After 500 ms without a second node, whatever the reason, the report carries those bids' receipts, and the ledger stores
them. A stalled disk already used this path.

**Test.** `OverdueOutcomeTest.reportsStayCurrentAfterABidderCrashesWhileNoBackupWorks`, in both durabilities.

**Cost.** The ledger keeps those receipts until they are pruned. The stream still closes only once a backup has its log.
