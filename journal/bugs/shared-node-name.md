# A gateway and a replica with one name replaced each other

**Found by** an independent test of the money protocol, by a model.

**Symptom.** With the host name as the name of both, 3 of 6 nodes were listed. Receipt commands failed, and a revocation got 200 while a gateway was paused.

**Cause.** The ledger keeps both roles in one map by name, and the last registration won. `GET /v1/cluster` merged the bidders in the same way.

**Fix.** The ledger refuses a name that is registered for the other role. A replica also does not take the name of another member that it has
reached. Both raise `DUPLICATE_NAME`. A bidder no longer hides another node in the list.

**Not chosen.** Keys of role and name. `node remove`, receipt copies and a restore's list of gateways all identify a node by its name.

**Tests.** `NodeNameTest` and `ReplicatedWalletTest.refusesNameOfAnotherMember`. The list of bidders has none.

**Cost.** A cluster with shared names must rename its replicas when it upgrades.
