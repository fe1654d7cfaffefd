Superseded by [token-lease.md](../token-lease.md).

# A removed replica accepted a revoked token

**Found by** an independent test of the wallet, by a model.

**Symptom.** A paused replica was replaced, and a token was revoked with 200. After the replica resumed, the token removed a
member through it.

**Cause.** A non-member gets no log entries, and forwarded replica calls with the cluster's certificate.

**Fix.** A change of members and a transfer of leadership run a read barrier first. The override of the vote filter must work
without a quorum, so it first asks the other replicas for their revocations. A replica without a leader also does that every
second, which covers its metrics and its local reads. Refusing all calls on a non-member was rejected: it would hide the
replica's state from the operator.

**Test.** `TokenApiTest.changesReplicasOnlyAfterConfirmingTokenWithQuorum` and
`refusesVoteFilterOverrideWithTokenThatAnotherReplicaRevoked`.

**Cost.** A replica without a quorum answers a change or a transfer with 503, and opens a connection to each replica every
second. An override waits up to 5 s for a silent replica.

**Limit.** A removed replica that reaches none of the replicas that it knew keeps its old tokens for the calls that need no quorum
(`refusesRevokedTokenOnRemovedReplicaThatIsCutOff`, expected to fail). It can change nothing. No fix is possible: it receives exactly what a member
receives whose peers are down, and that member must serve `/metrics` and `allow_stale=local` without a time limit, since they need no quorum.
