package com.saltmarsh.raft;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the applied entries of a term a prefix of those that its leader submitted.
 *
 * <p>JRaft can refuse one task and accept the next, when its disk queue is full or a leadership transfer fails. So
 * each entry starts with its sequence number in the term, and every replica ignores the entries after a gap.
 */
final class EntrySequence {
    private long term;
    private long expectedSequence;

    static ByteBuffer addPrefix(long sequence, byte[] data) {
        return ByteBuffer.allocate(Long.BYTES + data.length)
                .putLong(sequence)
                .put(data)
                .flip();
    }

    /** Returns the data of the next committed entry, or null if it follows a gap. */
    byte @Nullable [] acceptEntry(long entryTerm, ByteBuffer entry) {
        if (entryTerm != term) {
            term = entryTerm;
            expectedSequence = 0;
        }
        // Replicators share the buffer, so its position must not move.
        ByteBuffer buffer = entry.duplicate();
        if (buffer.getLong() != expectedSequence) {
            return null;
        }
        expectedSequence++;
        byte[] data = new byte[buffer.remaining()];
        buffer.get(data);
        return data;
    }

    EntrySequence copy() {
        var copy = new EntrySequence();
        copy.term = term;
        copy.expectedSequence = expectedSequence;
        return copy;
    }

    void write(WireWriter writer) {
        writer.writeLong(term);
        writer.writeLong(expectedSequence);
    }

    static EntrySequence read(WireReader reader) {
        var sequence = new EntrySequence();
        sequence.term = reader.readLong();
        sequence.expectedSequence = reader.readLong();
        return sequence;
    }
}
