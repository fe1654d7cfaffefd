# One short stall ended the addition of a replica

**Found by** an independent test of the admin API, by a model, under CPU contention and on a link that queued packets.

**Symptom.** `change-replicas --add` failed with "failed to catch up", although the new replica ran.

**Cause.** JRaft ends a change when the added replica has answered no heartbeat for one election timeout. A copy of a long history offers minutes for that.

**Fix.** The leader starts the change again while its term lasts and the added replicas answer one of five probes. To other requests it stays one running change.

**Tests.** `MemberChangeTest.continuesAdditionAfterCopyingReplicaMissesHeartbeats` and `abortsAdditionOfReplicaThatHasStopped`.

**Cost.** The addition of an unreachable replica fails about 5 s later.
