# A second restore undid a recorded pause and decrease

Found by an independent test of the restore fixes, by a model.

**Symptom.** After the restore of an older backup and then of a newer one, a campaign bid 500,000 of 50,000 micros.

**Cause.** The first restore stored no version for a recorded state that equalled its backup's, so the second took the campaign as unchanged.

**Fix.** Every recorded change gets a version, even if its audit entry changes no field. Always preferring the recorded state was rejected:
it would undo a pause that only the newer backup has.

**Test.** `RestoreChangesTest.keepsDecreaseToBudgetOfOlderBackupWhenNewerOneIsRestoredNext`.
