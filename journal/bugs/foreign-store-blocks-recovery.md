# Another cluster's log refused a recovery, and a replaced wallet stopped backups

**Found by** an independent test of the operator's tools, by a model. Both were left by [the check of a store's wallet](foreign-wallet-deletes-receipts.md).

**How it showed.** One gateway had an old cluster's directory. Another gateway's intact log was refused as too short, and its lease stayed in doubt.
Separately, when a wallet that a restore had replaced came back, gateways refused each other's backups most of the time.

**Cause.** A gateway compared its log with every store's log of that lease id. And any wallet's refused request marked the store as foreign, until the next request of its own wallet.

**Fix.** A gateway names the cluster of its latest membership, and a store of another cluster counts as unreachable. A store that has accepted a wallet refuses the
requests of a replaced one without changing its state.

**Test.** `RestoreEvidenceTest.comparesLogOnlyWithCopiesOfItsCluster` and `storeAcceptsBackupsAfterRequestOfReplacedWallet`.

**Cost.** One more request type on the peer port.
