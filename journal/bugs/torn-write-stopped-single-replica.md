# A power loss stopped a wallet of one replica for good

**Found by** an independent test of [the verification of storage](damaged-snapshot-metadata.md), by a model. No release had it.

**Symptom.** With a page of zeros in the last, unacknowledged log write, every start failed with "checksum mismatch".

**Cause.** The verification used RocksDB's `TolerateCorruptedTailRecords`, which accepts only a truncated last record.

**Fix.** `WriteAheadLogVerifier` accepts an invalid record that is truncated or has a sector of zeros, unless a later write follows it.

**Not chosen.** RocksDB's default, which drops acknowledged entries after a damaged record in silence.

**Regression.** This also accepted [a damaged end of the synced log](zeroed-log-tail.md).

**Test.** `StorageDamageTest.acceptsSectorOfZerosOnlyInUnacknowledgedLastWrite`.

**Cost.** The code depends on the record format of RocksDB's write-ahead log.
