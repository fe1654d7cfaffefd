# A damaged snapshot or history file needed an operator

**Found by** a comparison of the runbook with the promises, by a model. A code review, by a model, found the undone repair.

**Symptom.** A replica with a corrupt snapshot did not start until its directory was emptied. A damaged history file stayed so until it was overwritten, and
a restart undid a repair by `mv` or `rsync`.

**Cause.** There was no repair, and a start replaced each history file by the snapshot's link.

**Fix.** A replica with peers moves a damaged Raft directory aside and copies the leader's state. A damaged history file is copied from the last snapshot or a peer.
A start keeps the existing file if the snapshot's is damaged.

**Not chosen.** Treating the replica as one with an empty disk. Two damaged replicas would then elect a third that lacks commits, with no
operator involved. `StorageQuarantine` keeps it out of elections until a linearizable read has succeeded on it.

**Tests.** `StorageDamageTest.copiesStateFromLeaderAfterDamageToSnapshotIndex` and `electsNoLeaderWhenEveryCopyOfCommitIsDamaged`;
`AuditArchiveTest.keepsRepairedFileWhenStartingFromSnapshotWithDamagedCopy`.

**Cost.** The last damaged directory stays on the disk. A damaged `cluster-id` still stops the start.
