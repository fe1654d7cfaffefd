package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;

/** Like a {@link LongColumn}, and with its stored form, but in half the memory while almost all values fit in 32 bits. */
final class NarrowColumn {
    /** Stands for a value in {@link #wideValues}. */
    private static final int WIDE = Integer.MIN_VALUE;

    /** The value at an even index is in the low half. */
    private final LongColumn pairs;

    private final LongColumn wideValues;

    /** No value from this index on was ever set. */
    private int size;

    NarrowColumn() {
        this(LongColumn.createWithLargePages(), new LongColumn(), 0);
    }

    private NarrowColumn(LongColumn pairs, LongColumn wideValues, int size) {
        this.pairs = pairs;
        this.wideValues = wideValues;
        this.size = size;
    }

    long get(int index) {
        int value = (int) (pairs.get(index >> 1) >> getShift(index));
        return value == WIDE ? wideValues.get(index) : value;
    }

    /** Returns the new value. */
    long add(int index, long delta) {
        long value = Math.addExact(get(index), delta);
        int narrowValue = (int) value == value ? (int) value : WIDE;
        if (narrowValue == WIDE) {
            wideValues.set(index, value);
        }
        int shift = getShift(index);
        long otherHalf = pairs.get(index >> 1) & ~(0xFFFF_FFFFL << shift);
        pairs.set(index >> 1, otherHalf | (Integer.toUnsignedLong(narrowValue) << shift));
        size = Math.max(size, index + 1);
        return value;
    }

    private static int getShift(int index) {
        return (index & 1) * Integer.SIZE;
    }

    /** Loads the values at the first {@code count} of {@code indexes} into the cache. It overwrites both arrays. */
    void prefetchValues(int[] indexes, int count, long[] scratch) {
        for (int position = 0; position < count; position++) {
            indexes[position] >>= 1;
        }
        pairs.gatherValues(indexes, count, 1, 0, scratch);
    }

    void forEachNonZero(Amounts.Visitor visitor) {
        for (int index = 0; index < size; index++) {
            if (get(index) != 0) {
                visitor.visit(index, get(index));
            }
        }
    }

    NarrowColumn copy() {
        return new NarrowColumn(pairs.copy(), wideValues.copy(), size);
    }

    void write(WireWriter output) {
        int count = size;
        while (count > 0 && get(count - 1) == 0) {
            count--;
        }
        output.writeInt(count);
        for (int index = 0; index < count; index++) {
            output.writeLong(get(index));
        }
    }

    static NarrowColumn read(WireReader input) {
        var column = new NarrowColumn();
        int count = input.readCount();
        for (int index = 0; index < count; index++) {
            long value = input.readLong();
            if (value != 0) {
                column.add(index, value);
            }
        }
        return column;
    }
}
