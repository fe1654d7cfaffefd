# The runbook promised a quarantine for damage that the replica repairs silently

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** After damage to RocksDB's write-ahead log, a replica with peers caught up without `raft.replaced/` or a line in its own log. Nothing was lost.

**Cause.** RocksDB drops the rest of that log, as it must after a [torn write](zeroed-log-tail.md), and reports it only in `raft/log/LOG`.

**Fix.** The runbook describes this case. The replica is unchanged, and no change of it was tried.
