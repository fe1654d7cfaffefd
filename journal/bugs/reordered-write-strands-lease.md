# A power loss that reordered a write left money in doubt

**Found** by an independent test of storage, by a model. An unsynced write lacked only a middle page. The lease needed a write-off, and exports then failed for a
record that was never synced.

**Cause.** Only a lost first sector or a lost suffix counted as a torn write.

**Fix.** A whole sector of zeros inside the last write counts too, unless the [synced position](zeroed-log-end.md) covers that write.
A write whose 20-byte block header spans two sectors, of which only one is lost while later ones survive, still counts as damage.

**Test.** `LogRecoveryTest.toleratesUnsyncedWriteThatLacksAnySectors`.

**Cost.** None.
