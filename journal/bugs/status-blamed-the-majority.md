# `wallet status` called the serving replicas `other-cluster`

**Found by** an independent test of wallet replication and storage, by a model.

**Symptom.** One replica started on its directory from before a restore. The status showed it as `follower` and the other two as
`other-cluster`. The runbook's remedy for that state then erased the ledger.

**Cause.** The status, the search for the leader and the discovery of members each took the highest log id or term of any cluster.

**Fix.** All three use `ClusterSelector`. Among several identities, the wallet is the one with a majority of its members and more replicas than
any other. Without one, every replica is `cluster-conflict` and commands find no leader. The status shows cluster ids, and
the runbook moves a directory aside instead of emptying it.

**Not chosen.** Preferring the cluster with a leader: a foreign cluster of one replica always has one.

**Test.** `ClusterSelectorTest`.

**Cost.** `GET /v1/replicas` has one more field and one more state.
