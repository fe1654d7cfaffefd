package com.saltmarsh.protocol.model;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;
import java.util.function.IntFunction;

/**
 * The gateway's decision on an offer.
 *
 * @param candidateIndex the candidate whose bid was sent, or {@link #VOID}
 * @param timeMillis the time on the receipt of a sent bid
 */
public record Outcome(long sequence, int candidateIndex, long timeMillis) implements Writable {
    public static final int VOID = -1;

    private static final int TYPICAL_BYTE_COUNT = 12;

    /** Encodes {@code getOutcome} of each index from {@code fromIndex} up to {@code toIndex}, for {@link ByteRange#decodeValues}. */
    public static ByteRange encodeOutcomes(int fromIndex, int toIndex, IntFunction<Outcome> getOutcome) {
        var output = new WireWriter((toIndex - fromIndex + 1) * TYPICAL_BYTE_COUNT);
        for (int index = fromIndex; index < toIndex; index++) {
            getOutcome.apply(index).write(output);
        }
        return new ByteRange(output.array(), 0, output.size());
    }

    @Override
    public void write(WireWriter output) {
        output.writeLong(sequence);
        output.writeInt(candidateIndex + 1);
        output.writeLong(timeMillis);
    }

    public static Outcome read(WireReader input) {
        return new Outcome(input.readLong(), input.readInt() - 1, input.readLong());
    }
}
