# A prune ended a gateway's backups

**Found** by an independent test of receipts, by a model. After a prune on almost full disks, the backups never resumed, and the gateway stopped bidding.

**Cause.** The prune deleted records that the backups lacked, and the gateway retried the deleted position forever.

**Fix.** A prune stops at an open lease's backup position. A gateway that loses such a record to damage ends its lease, so that the
bidders report what they retain.

**Test.** `ReceiptLossTest.keepsRecordsThatTheBackupsStillNeed` and `ReceiptBackupTest.endsLogThatLostRecordsBeforeTheirBackup`.

**Cost.** A prune frees nothing of what a gateway wrote since its backups stopped.
