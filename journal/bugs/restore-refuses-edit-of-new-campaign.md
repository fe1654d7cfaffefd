# A campaign created after the backup could not be edited during a restore

Found by an independent test of the restore fixes, by a model.

**Symptom.** A repeated pause got 404 and a repeated decrease 409. After `finish-restore` both campaigns bid their earlier budgets.

**Cause.** The command that created the recorded campaigns also resumed bidding.

**Fix.** During a pending restore, each campaign request first applies what the reachable gateways have recorded (`CampaignRecovery`),
so an edit follows the recorded state and needs no merge.

**Test.** `RestoreChangesTest.editsCampaignCreatedAfterBackupDuringRestore`.
