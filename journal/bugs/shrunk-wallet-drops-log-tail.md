# A wallet that had shrunk to one replica dropped the end of its log

**Found by** an independent test of [the fix for a damaged log end](zeroed-log-tail.md), by a model.

**Symptom.** After a change to one member, a pause, a reboot and damage to the log's end, the campaign was active.

**Cause.** `--replicas` decided whether a replica wrote, verified or deleted `last-log-index`.

**Failed attempt.** Also starting the file at the entry that leaves one member. A start with the old `--replicas` still deleted it,
although that start was refused, and the next start with the corrected option accepted the damaged log.

**Fix.** The log's configuration entries decide, and the file records whether the replica is the only member, because a log
without its end can show outdated members. No start deletes the file. When the group grows, the index stays at that change,
so a log that has lost the change cannot elect itself.

**Test.** `StorageDamageTest.refusesTruncatedLogAfterGroupShrankToOneMember` and `refusesDamagedLogOfOnlyMemberWhoseOptionsListRemovedPeers`.

**Cost.** A second sync per log write, from the change to one member until the group has grown again.
