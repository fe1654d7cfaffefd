# Restoring the newer of two backups charged the wrong campaign

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** After a restore of the older backup, a campaign was created again and spent its budget. After a restore of the newer one it bid 400,000 of 200,000 micros,
and another advertiser was invoiced 200,000.

**Cause.** Receipts name campaigns by index, and a restored ledger reused the indexes above its backup. Nothing recorded which ledger had written a log.

**Fix.** The ledger and the stored memberships record each restore: its parent, its first lease id, and the number of campaigns that it shares. A receipt
beyond the shared campaigns refuses the restore, with no override. Mapping the indexes was rejected, because exports and rollups read them from the logs for good.
A cluster id exposes another cluster's backup. Since a restore now [recovers new campaigns](restore-undoes-edits.md), the ledgers usually agree, and the restore passes.

The first version missed restores by earlier releases, as a second independent test by a model showed. Those are now recognized by their gap of a million ids.
That test also restored another cluster's backup of 0.2.0, which has no cluster id. A cluster that no earlier release has run now refuses it; an upgraded one [compares the first audit entry](restore-of-foreign-backup.md).

**Test.** `RestoreEvidenceTest.refusesBackupInWhichReceiptNamesAnotherCampaign`, `refusesLogThatFollowsRestoreByEarlierRelease` and `refusesBackupOfAnotherCluster`.

**Cost.** Repeating a restore that an earlier release has done needs `--allow-incomplete`.
