package com.saltmarsh.protocol.model;

import com.saltmarsh.wire.WireFormatException;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A list of (campaign index, micros) pairs. It must not change once it is part of a message. */
public final class Amounts implements Writable {
    private static final long[] NO_PAIRS = {};

    private long[] pairs;
    private int size;

    /** Receives one pair. */
    public interface Visitor {
        void visit(int campaignIndex, long micros);
    }

    public Amounts() {
        this(0);
    }

    public Amounts(int capacity) {
        pairs = capacity == 0 ? NO_PAIRS : new long[2 * capacity];
    }

    public void add(int campaignIndex, long micros) {
        if (2 * size == pairs.length) {
            pairs = Arrays.copyOf(pairs, Math.max(8, 4 * size));
        }
        pairs[2 * size] = campaignIndex;
        pairs[2 * size + 1] = micros;
        size++;
    }

    /** Adds {@code micros} to the last pair if it has the same campaign, and otherwise adds a pair. */
    public void addMerged(int campaignIndex, long micros) {
        if (size > 0 && getCampaignIndex(size - 1) == campaignIndex) {
            addMicros(size - 1, micros);
        } else {
            add(campaignIndex, micros);
        }
    }

    /** Adds {@code micros} to the pair at {@code index}. */
    public void addMicros(int index, long micros) {
        pairs[2 * index + 1] = Math.addExact(pairs[2 * index + 1], micros);
    }

    public int getCampaignIndex(int index) {
        return (int) pairs[2 * index];
    }

    public long getMicros(int index) {
        return pairs[2 * index + 1];
    }

    public int size() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    public void forEach(Visitor visitor) {
        for (int index = 0; index < size; index++) {
            visitor.visit(getCampaignIndex(index), getMicros(index));
        }
    }

    @Override
    public void write(WireWriter output) {
        output.writeInt(size);
        for (int index = 0; index < 2 * size; index++) {
            output.writeLong(pairs[index]);
        }
    }

    public static Amounts read(WireReader input) {
        int count = input.readCount();
        var amounts = new Amounts(count);
        for (int remaining = count; remaining > 0; remaining--) {
            int campaignIndex = input.readInt();
            if (campaignIndex < 0) {
                throw new WireFormatException("campaignIndex=%d is negative".formatted(campaignIndex));
            }
            amounts.add(campaignIndex, input.readLong());
        }
        return amounts;
    }

    @Override
    public String toString() {
        List<String> entries = new ArrayList<>();
        forEach((campaignIndex, micros) -> entries.add(campaignIndex + "=" + micros));
        return entries.toString();
    }
}
