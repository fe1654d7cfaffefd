package com.saltmarsh.node.wallet;

import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.wire.Codec;

/** What the wallet stores through Raft. Every entry and snapshot starts with the cluster version that was active. */
final class StorageFormat {
    static final Codec<LogEntry> ENTRY_CODEC = LogEntry.CODEC.withClusterVersion(LogEntry::formatVersion);
    static final Codec<LedgerSnapshot> SNAPSHOT_CODEC =
            LedgerSnapshot.CODEC.withClusterVersion(LedgerSnapshot::selectFormatVersion);

    private StorageFormat() {}
}
