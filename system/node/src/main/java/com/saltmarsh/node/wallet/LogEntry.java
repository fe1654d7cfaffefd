package com.saltmarsh.node.wallet;

import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandCodec;
import com.saltmarsh.wire.Codec;

/**
 * A command in the Raft log.
 *
 * @param formatVersion the version that the entry was written in, which selects the rules that apply it
 * @param proposalId a random number by which the proposing replica recognizes the entry; 0 for the leader's commands
 */
record LogEntry(int formatVersion, long proposalId, Command command) {
    static final Codec<LogEntry> CODEC = new Codec<>(
            (entry, output) -> {
                output.writeLong(entry.proposalId());
                CommandCodec.INSTANCE.write(entry.command(), output);
            },
            input -> new LogEntry(input.getFormatVersion(), input.readLong(), CommandCodec.INSTANCE.read(input)));
}
