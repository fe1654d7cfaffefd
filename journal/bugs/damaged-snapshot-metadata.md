# One damaged bit in snapshot metadata overspent a budget

**Found by** an independent test of wallet replication and storage, by a model.

**Symptom.** A follower with a changed `last_included_index` became ready without later commits. After it led, 1,000,000 micros were
sent on a budget of 500,000.

**Cause.** JRaft's metadata file has no checksum. The replica skipped an entry, and `EntrySequence` took that for a task that the
leader had refused, so it ignored the rest of the term without a log line.

**Fix.**

- The checksummed state file repeats the index, term, members and file names.
- `StorageVerifier` runs before JRaft opens anything. It also verifies RocksDB's tables, because JRaft does not check its iterators' status. Without
  peers, it refuses a damaged write-ahead log, which RocksDB would truncate. With peers the vote filter covers a lost end of the log.
- The term and vote have a checksum. A lost vote restarts at the log's last term, behind the vote filter.
- Each entry has the count of entries that its leader had applied in that term. A replica that has applied fewer, or sees an entry twice,
  halts. Every other gap is logged.

**Not chosen.** Halting at every gap. JRaft leaves a real one when it refuses a task, and every replica would halt on it.

**Limits.** A snapshot of an earlier release has only its index, term and file names checked, against its directory, the log and the vote. Its
members, and an earlier release's vote, cannot be verified. The vote is converted at the first start, and the next snapshot replaces the old one.

**Tests.** `StorageDamageTest`, which flips every bit of the metadata, and `TermAppenderTest.failsReplicaThatSkippedOrRepeatedAnAcceptedEntry`. `UpgradeIT` opens both releases' data.

**Cost.** Snapshot format 2, a new vote file, and 8 more bytes per entry. A start reads the snapshot and the log once more.
