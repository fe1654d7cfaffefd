# A cut-off leader answered stale reads during a change of members

**Found by** an independent test of wallet replication and storage, by a model.

**Symptom.** A cut-off leader received a change that removed both followers. It then returned a budget that the others had already changed, in 6 of 6 rounds.

**Cause.** JRaft confirms a read with a majority of only the new members, and always counts the leader. For the same reason, a
restart during that change took the whole log for committed, and the replica then applied nothing until the new log was longer.

**Fix.** `CorrectedNode` refuses reads on a leader until its configuration is final, committed and contains it. It also resets the commit index after such a restart.

**Tests.** `MemberChangeTest.confirmsNoReadDuringUncommittedChangeToOneMember` and `appliesCommitsAfterRestartDuringUncommittedChangeToOneMember`.

**Cost.** A read during the two commits of a change is repeated after 50 ms.
