# A damaged history file spread to every replica

**Found by** an independent test of wallet replication and storage, by a model.

**Symptom.** One byte of the leader's `audit-1` changed, and the followers' disks were replaced in turn. Then no replica could read 8,192 audit entries or write a backup.

**Cause.** Nothing verified the files of a downloaded snapshot.

**Fix.** `VerifyingSnapshotStorage` verifies each file before the snapshot replaces the last one. It takes a damaged history
file from another peer, and that request also makes the leader verify and repair its own. A damaged state file is
refused, and the leader writes another snapshot.

**Not chosen.** Refusing the snapshot when no reachable replica has an intact history file. One lost audit file would then prevent every replacement of a disk.
The file is reported as damaged, and asked for again each second.

**Test.** `SnapshotCopyTest`.

**Cost.** One more request type on the Raft port. A download that a crash interrupts starts again from its beginning.
In return the list of files is written once, and not after each file, which was quadratic in their number.
