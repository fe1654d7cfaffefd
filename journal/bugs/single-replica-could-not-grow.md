# A wallet of one replica could not grow

**Found by** an independent test of wallet replication and storage, by a model.

**Symptom.** Growing from one replica, or replacing two of three, got 409 "would have no majority" while every replica ran.

**Cause.** The leader did not probe the added replicas.

**Fix.** It probes them. A grown wallet then has a log whose first configurations have one member, and JRaft lets such a member
elect itself without any request, past the vote filter. So the first replica, on an empty disk, starts with its configured replicas
as the members, and a replica's vote for itself must pass the filter too. An only member whose restart record proves its disk may
restart with further addresses in `--replicas`.

**Tests.** In `MemberChangeTest`: `growsFromOneReplicaWhichThenRecoversFromEmptyDisk`, `electsNoReplicaThatHasReplayedOnlyItsSoleMembership`
and `restartsReplacementOfOnlyMemberWithItsFirstOptions`.

**Cost.** None.
