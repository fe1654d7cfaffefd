# An edit during a restore reverted another field

Found by an independent test of the restore fixes, by a model.

**Symptom.** An edit of `start_time` removed a recorded `end_time`, and the ended campaign bid its whole budget. Likewise for the two prices.

**Cause.** The API showed the backup's values, and the merge treats each of those pairs as one field.

**Fix.** During a pending restore, each campaign request first applies what the reachable gateways have recorded (`CampaignRecovery`),
so an edit follows the recorded state and needs no merge.

**Test.** `RestoreChangesTest.keepsRecordedMaximumPriceWhenBidPriceIsEditedDuringRestore`.
