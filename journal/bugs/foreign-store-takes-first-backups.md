# Another cluster's store took backups until the wallet first reached it

**Found by** a code review, by a model, and reproduced in a test.

**How it showed.** A node that started on another cluster's directory acknowledged a gateway's batches, and so counted as a backup that no export reads.

**Cause.** A batch names no cluster. The store refused batches only after it had [refused a wallet's request](foreign-wallet-deletes-receipts.md).

**Fix.** A store that has served a cluster takes batches only after it has accepted a wallet's request.

**Test.** `RestoreEvidenceTest.storeOfAnotherClusterRefusesBackupsBeforeFirstRequestOfWallet`.

**Cost.** A restarted node takes no backups until the leader reaches it, which it tries every 2 s.
