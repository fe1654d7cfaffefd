package com.saltmarsh.openrtb;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds a {@link Field} by the bytes of its name. A key is two words: up to 15 bytes, and the length. */
final class FieldTable {
    private static final int MAX_NAME_LENGTH = 15;
    private static final int SLOT_BITS = 9;
    private static final int SLOT_COUNT = 1 << SLOT_BITS;
    private static final long[] KEYS = new long[2 * SLOT_COUNT];
    private static final @Nullable Field[] FIELDS = new Field[SLOT_COUNT];

    static {
        for (Field field : Field.values()) {
            byte[] name = field.getJsonName().getBytes(US_ASCII);
            if (name.length > MAX_NAME_LENGTH) {
                throw new IllegalStateException("field=%s is longer than %d bytes".formatted(field, MAX_NAME_LENGTH));
            }
            byte[] paddedName = Arrays.copyOf(name, 2 * Long.BYTES);
            long lowKey = getLowKey(paddedName, 0, name.length);
            long highKey = getHighKey(paddedName, 0, name.length);
            int slot = findSlot(lowKey, highKey);
            KEYS[2 * slot] = lowKey;
            KEYS[2 * slot + 1] = highKey;
            FIELDS[slot] = field;
        }
    }

    private FieldTable() {}

    /** Requires 16 readable bytes from the start of {@code span}. */
    static @Nullable Field findField(byte[] text, long span) {
        int start = Spans.getStart(span);
        int length = Spans.getLength(span);
        return length > MAX_NAME_LENGTH
                ? null
                : FIELDS[findSlot(getLowKey(text, start, length), getHighKey(text, start, length))];
    }

    /** Returns the slot that has the key, or else the empty slot at which its probe sequence ends. */
    private static int findSlot(long lowKey, long highKey) {
        int slot = (int) (((lowKey ^ highKey) * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
        while (((KEYS[2 * slot] ^ lowKey) | (KEYS[2 * slot + 1] ^ highKey)) != 0 && KEYS[2 * slot] != 0) {
            slot = (slot + 1) & (SLOT_COUNT - 1);
        }
        return slot;
    }

    private static long getLowKey(byte[] text, int start, int length) {
        return Words.readPrefix(text, start, length);
    }

    private static long getHighKey(byte[] text, int start, int length) {
        long tail = length > Long.BYTES ? Words.readPrefix(text, start + Long.BYTES, length - Long.BYTES) : 0;
        return tail | ((long) length << 56);
    }
}
