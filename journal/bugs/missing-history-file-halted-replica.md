# A missing history file halted its replica

**Found by** an independent test of wallet replication and storage, by a model. A code review, by a model, found the second cause.

**Symptom.** After `audit-1` was deleted, the replica exited at its next snapshot.

**Cause.** Any failure to link a file into a snapshot was fatal. Also, `ChecksummedFile` threw an unchecked exception when a file changed between its two passes,
which would halt the scrubbing thread.

**Fix.** The snapshot links the previous snapshot's copy, or else keeps only the name. A missing file is repaired like a damaged one.
`ChecksummedFile` reads one descriptor twice, and throws only `IOException` for a failed read.

**Tests.** `SnapshotCopyTest.keepsDeletedFileInLaterSnapshots`, `AuditArchiveTest.reportsFileThatSnapshotLacks` and
`ChecksummedFileTest.throwsCheckedExceptionWhenFileChangesAfterVerification`.

**Cost.** None.
