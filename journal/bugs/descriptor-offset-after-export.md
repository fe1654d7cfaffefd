# A later write to a descriptor overwrote the export

**Found by** an independent test of the command line, by a model.

**Symptom.** After `{ saltmarsh campaign export /dev/fd/3; echo END >&3; } 3>FILE`, `END` had replaced the export's first bytes.

**Cause.** `OutputPaths.openStream` reopens the descriptor's file, so the offset that the shell shares did not advance.

**Fix.** Closing the stream moves the descriptor's offset to the end of the file.

**Test.** `CommandInputIT.advancesOffsetOfDescriptorWithoutAppendMode`.

**Unchanged.** `--json` selects NDJSON only for `-`, and an export to `/dev/stdout` needs `--format ndjson`, as in 0.2.0.
