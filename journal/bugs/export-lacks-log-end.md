# An export answered 200 without charged receipts

**Found** as a lead of an independent test of client histories, by a model, and then shown by a unit test. With a gateway and its current
backups stopped, the export and `receipts status` passed without the end of that log.

**Cause.** For a recovered lease, scans required the log only up to the ledger's backup position. That position lags, so the bidders
can have dropped later receipts.

**Fix.** If a log is unreadable anywhere up to its last synced position, the totals must equal the ledger's. The receipts since the
last rollup suffice for that, unless the rollup had read the missing part.

**Test.** `ReceiptLossTest.refusesExportWithoutChargedBidsAfterBackupPosition`.

**Cost.** If the rollup had read that part, each export first reconciles all receipts. Receipts are still lost with all three of their hosts.
