# A newly formatted wallet deleted the old cluster's receipts

**Found by.** A code review, by a model.

**How it showed.** On real processes, the wallet's disk was formatted instead of restored. The gateways became ready, and a prune that counted 0 receipts
deleted every copy of both old logs. The restore was then refused.

**Cause.** A store obeyed any wallet with the cluster's certificate, and requests named records only by lease id and position.

**Fix.** Deletions, archive tasks and memberships carry the cluster and restore ids. A store refuses them if it has a membership of another cluster or of a later restore.
Without its membership a gateway does not bid. Refusing only the deletions was rejected, because stream ids repeat too, and exports would mix the two clusters.

An independent test of that fix, by a model, found two holes. A foreign gateway still counted as a store, so an export lacked 30 of 60 bids and had the old cluster's.
Inventories now carry the ids too, and a store that has refused its wallet also refuses backups. And the formatted replica's own directory refused the restore.
It is now ignored if another node has the backup's cluster.

**Test.** `RestoreEvidenceTest.storeRefusesLedgerOfAnotherCluster`, `ignoresReceiptsOnStoreOfAnotherCluster`, `restoresWithReceiptsDirectoryOfFormattedReplica` and `storeRefusesLedgerThatRestoreHasReplaced`.

**Cost.** A new cluster needs empty gateway directories. Each such request reads the membership files.
