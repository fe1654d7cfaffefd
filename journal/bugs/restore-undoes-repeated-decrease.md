# A restore undid a decrease that was repeated during it

Found by an independent test of the restore fixes, by a model.

**Symptom.** A decrease to the backup's own budget got 200, and after `finish-restore` the campaign bid 500,000 of 50,000 micros.

**Cause.** The recorded campaigns were merged only at the end, and only fields that differed from the backup counted as edited.

**Fix.** During a pending restore, each campaign request first applies what the reachable gateways have recorded (`CampaignRecovery`),
so an edit follows the recorded state and needs no merge. If a recorded state is found only after an edit, the lower budget holds, and a campaign whose other fields differ is paused.

**Test.** `RestoreChangesTest.keepsRepeatedDecreaseToBudgetOfBackup` and `pausesCampaignThatWasEditedBeforeItsRecordedStateWasFound`.

**Cost.** One new ledger command. During a restore each campaign request queries the stores, with a timeout of 2 s for a silent one.
