# A wallet that had shrunk to one replica dropped the end of its log

**Found by** an independent test of [the fix for a damaged log end](bug-zeroed-log-tail.md), by a model.

**Symptom.** After a change to one member, a pause, a reboot and damage to the log's end, the campaign was active.

**Cause.** Only a replica that had started without peers wrote `last-log-index`.

**Fix.** A replica also starts the file when it appends the entry that makes it the only member.

**Test.** `StorageDamageTest.refusesTruncatedLogAfterGroupShrankToOneMember`.

**Cost.** The second sync per write starts at the change.

**Limit.** A later start with the old `--replicas` deletes the file.
