# A restore registered a removed gateway again

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** After the restore, `token revoke` failed, and the next restore was refused.

**Cause.** The restored ledger kept the backup's gateways, and then overwrote the evidence of the removal.

**Fix.** Finishing a restore removes the gateways that the latest membership lacks and that do not answer. Each ledger has its own membership file.

**Test.** `RestoreEvidenceTest.keepsRemovalThatOutdatedLeaderLacks`.
