# A read error on the leader halted the follower

**Found by** an independent test of wallet replication and storage, by a model.

**Symptom.** While the leader could not read `audit-1`, a follower that needed a snapshot exited at 4 of 4 starts.

**Cause.** JRaft passes the leader's `EIO` to the follower's copier, which takes it for a local failure.

**Fix.** `JRaftRpcClient` ends the file at a remote read error. The truncated file fails its verification, and is
[handled like any damaged download](damaged-history-file-spread.md).

**Test.** `SnapshotCopyTest.takesFileThatLeaderCannotReadFromFollower`.

**Cost.** None.
