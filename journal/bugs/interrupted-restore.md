# An interrupted restore could not be repeated

**Found by** an independent test of storage, by a model.

**Symptom.** After SIGTERM, `wallet restore` said that the directory "already belongs to a cluster", and the replica did not start.

**Cause.** Nothing distinguished its partial Raft directory from one whose `cluster-id` is lost.

**Fix.** The restore locks the directory, writes the identity under a pending name first, and renames it last. A repetition deletes the Raft directory only
beside that pending file. By reading, JRaft did not sync the snapshot's metadata, so the restore now does.

**Test.** `RaftLogTest.repeatsInterruptedBootstrap`. The sync has none.

**Cost.** None.
