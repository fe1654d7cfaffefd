package com.saltmarsh.raft;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the applied entries of a term a prefix of those that its leader submitted.
 *
 * <p>JRaft can refuse one task and accept the next, when its disk queue is full or a leadership transfer fails. So
 * each entry starts with its sequence number in the term, and every replica ignores the entries after a gap.
 *
 * <p>An entry also has the number of entries that its leader had accepted by then. A replica that has accepted fewer
 * has a gap of its own. Entries of releases before 0.3.0 lack that count; a complemented sequence number marks it.
 */
final class EntrySequence {
    static final int PREFIX_BYTES = 2 * Long.BYTES;
    private static final Logger LOG = LoggerFactory.getLogger(EntrySequence.class);

    private long term;
    private long expectedSequence;
    private long lastGapTerm;

    static ByteBuffer addPrefix(long sequence, long acceptedCount, byte[] data) {
        return ByteBuffer.allocate(PREFIX_BYTES + data.length)
                .putLong(~sequence)
                .putLong(acceptedCount)
                .put(data)
                .flip();
    }

    /** Returns the data of the next committed entry, or null if it follows a gap. Throws if this replica has diverged. */
    byte @Nullable [] acceptEntry(long entryTerm, ByteBuffer entry) {
        if (entryTerm != term) {
            term = entryTerm;
            expectedSequence = 0;
        }
        // Replicators share the buffer, so its position must not move.
        ByteBuffer buffer = entry.duplicate();
        long sequence = buffer.getLong();
        if (sequence < 0) {
            sequence = ~sequence;
            long acceptedCount = buffer.getLong();
            if (expectedSequence < acceptedCount || expectedSequence > sequence) {
                throw new IllegalStateException(
                        "this replica has diverged: it applied %d entries of term=%d, expected between %d and %d"
                                .formatted(expectedSequence, term, acceptedCount, sequence));
            }
        }
        if (sequence != expectedSequence) {
            if (lastGapTerm != term) {
                lastGapTerm = term;
                LOG.warn(
                        "Ignoring the rest of term={}: an entry has sequence={}, expected {}",
                        term,
                        sequence,
                        expectedSequence);
            }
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
