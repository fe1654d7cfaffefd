# Two intact members of three elected no leader

**Found by** an independent test of wallet replication and storage, by a model.

**Symptom.** One replica missed a replacement. With the third member down, it and the new member stayed followers for 46 s.

**Cause.** JRaft ignores a pre-vote from a replica that its own, older configuration lacks. Its own log was too short to win.

**Fix.** `CorrectedNode` decides a pre-vote by term, lease and log alone, as JRaft already does for a vote. The cluster id is checked before.

**Test.** `MemberChangeTest.electsLeaderWithVoteOfReplicaThatMissedChange`.

**Cost.** None.
