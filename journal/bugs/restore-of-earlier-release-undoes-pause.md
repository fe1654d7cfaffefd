# A restore of data that only 0.2.0 had run undid a pause silently

Found by an independent test of the restore fixes, by a model.

**Symptom.** The paused campaign bid, and neither the manual nor the command asked for the pause to be repeated.

**Cause.** Releases before 0.3.0 recorded no campaign changes, so nothing can recover them.

**Fix.** The refusal that such a restore always meets, which asks for `confirm_gateways`, now asks for the edits to be repeated first.

**Test.** `RestoreEvidenceTest.asksForConfirmationOnDataOfEarlierRelease`.
