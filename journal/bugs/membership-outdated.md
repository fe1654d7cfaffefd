# The stored list of gateways could be outdated

**Found by.** An outside check, and a review of the code by a model.

**How it showed.** The wallet was lost straight after `node remove`, and the restore demanded the removed gateway. The review found that an outdated leader could also roll the list back.

**Cause.** The leader wrote the file every 2 s, in place, unsynced and in no order.

**Fix.** `node remove` stores the list before it replies. A store replaces its file atomically, syncs it, and only for a later state of the same ledger.

**Test.** `ReceiptApiTest.finishesRestoreAfterGatewayWasDrainedAndRemoved`, which no longer waits for the leader, and `RestoreEvidenceTest.keepsRemovalThatOutdatedLeaderLacks`.
