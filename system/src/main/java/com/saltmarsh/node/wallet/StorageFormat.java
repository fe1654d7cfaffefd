package com.saltmarsh.node.wallet;

import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.WireFormatException;

/** What the wallet stores through Raft. Every entry and snapshot starts with the format version. */
final class StorageFormat {
    static final Codec<LogEntry> ENTRY_CODEC = addVersion(LogEntry.CODEC);
    static final Codec<LedgerSnapshot> SNAPSHOT_CODEC = addVersion(LedgerSnapshot.CODEC);
    private static final int VERSION = LedgerSnapshot.FORMAT_VERSION;

    private StorageFormat() {}

    private static <T> Codec<T> addVersion(Codec<T> codec) {
        return new Codec<>(
                (value, output) -> {
                    output.writeInt(VERSION);
                    codec.write(value, output);
                },
                input -> {
                    int version = input.readInt();
                    if (version != VERSION) {
                        throw new WireFormatException(
                                "the ledger has formatVersion=%d, expected %d".formatted(version, VERSION));
                    }
                    return codec.read(input);
                });
    }
}
