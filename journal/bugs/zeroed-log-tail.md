# A single replica dropped acknowledged writes with the end of its log

**Found by** an independent test of the core, by a model. It was a regression of [the fix for torn writes](torn-write-stopped-single-replica.md).

**Symptom.** With zeros in the last page of its log, the replica became ready without about 16 entries, and a paused campaign was active.

**Cause.** The log's bytes cannot distinguish such damage from a torn, unacknowledged write. The restart record proved the loss,
but its only effect was a wait for peers.

**Fix.** A replica without peers syncs its last log index to `last-log-index` after each log write, and before the acknowledgement.
It refuses to start if its log ends before that index or the restart record's. This also covers a truncated log, a damaged record
length and a missing `raft/`. The check runs before RocksDB opens the log for writing, so a refusal keeps the evidence.

**Not chosen.** The restart record alone, which a reboot erases.

**Limit.** After a reboot no evidence remains if the index file is damaged too, or the whole directory is an old copy.

**Test.** `StorageDamageTest.refusesLogWithoutAcknowledgedLastWrite`. The test of torn writes had damaged an acknowledged write,
and now recreates the state before the acknowledgement.

**Cost.** A second sync per log write in a wallet of one replica. Its latency was not measured.
