package com.saltmarsh.protocol.model;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;

/**
 * The gateway's decision on an offer.
 *
 * @param candidateIndex the candidate whose bid was sent, or {@link #VOID}
 * @param timeMillis the time on the receipt of a sent bid
 */
public record Outcome(long sequence, int candidateIndex, long timeMillis) implements Writable {
    public static final int VOID = -1;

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
