# A restore lost the receipts that bidders had reported after a write-off

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** After a write-off, a backup and the bidders' return, a restore left 101 of 111 confirmed receipts, and invoices got 503.

**Cause.** The restore ignored the recorded receipts of each stream that was closed in the backup, or that its gateway had closed.

**Fix.** It keeps the receipts of charged bids, and passes the others through the ledger's rule for receipts after a write-off.

**Test.** `RestoreSettlementsTest.keepsReceiptsOfBidderThatReturnsAfterWriteOffAndBackup`.

**Cost.** None known.
