package com.saltmarsh.node.wallet;

import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.wire.Codec;

/** What the wallet stores through Raft. Every entry and snapshot starts with the format version. */
final class StorageFormat {
    static final Codec<LogEntry> ENTRY_CODEC = LogEntry.CODEC.withVersion(LedgerSnapshot.FORMAT_VERSION);
    static final Codec<LedgerSnapshot> SNAPSHOT_CODEC = LedgerSnapshot.CODEC.withVersion(LedgerSnapshot.FORMAT_VERSION);

    private StorageFormat() {}
}
