# A log whose end read as zeros settled its lease

**Found** by an independent test of receipts, by a model. With the last 4 KiB zeroed and the only bidder dead, 10 received bids were never charged.

**Cause.** Zeros from a sector boundary counted as proof of a torn write. Lost sectors have the same bytes.

**Fix.** Only the previous end marker is proof. Otherwise the file is quarantined, and its valid blocks become a copy, which needs
`lease confirm-log`. Telling the two cases apart would need a second sync for each bid.

**Test.** `LogRecoveryTest.needsConfirmationAfterSyncedBlocksBecameZeros`.

**Cost.** Availability: if a power loss tears a write after its first sector and also takes a bidder and its witnesses, the lease stays in doubt until an
operator confirms the log or writes the lease off. A restore cannot prove such a log whole. Logs of release 0.1.0 have no marker, and are judged as before.
