# A backup's short copy settled a lease

**Found** by an independent test of storage, by a model. A gateway started on an empty directory, and re-replication gave it the backups' part of its own log.
After the runbook's `confirm-log`, 1,100,000 micros were sent on a budget of 1,000,000.

**Cause.** A backup's copy was reported like an operator's copy of the gateway's file.

**Fix.** A log is unusable unless its last segment has the gateway's header or the closing record. Compression keeps the header of an
operator's copy.

**Test.** `LogRecoveryTest.refusesBackupCopyWithoutClosingRecord`.

**Cost.** Such a lease needs its disk, its bidders or a write-off. So does one whose last segment was repaired, or is a copy that release 0.2.0 compressed.
