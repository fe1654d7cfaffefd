# A backup of a pending restore undid later edits

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** Its restore was refused. With `--allow-incomplete`, an edit from the first restore overrode a later one.

**Cause.** The backup held the first restore's progress, including which fields the operator had edited.

**Fix.** A backup is refused while a restore is pending. No bid is sent in that time, so the restored backup is as good, except for the edits of step 5.

**Test.** `RestoreChangesTest.refusesBackupDuringRestore`.

**Cost.** A scheduled backup gets 409 until `finish-restore`.
