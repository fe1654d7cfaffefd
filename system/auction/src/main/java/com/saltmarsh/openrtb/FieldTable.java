package com.saltmarsh.openrtb;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds a {@link Field} by the bytes of its name. A key is two words: up to 15 bytes, and the length. A longer name is
 * compared in full after its key has matched.
 */
final class FieldTable {
    private static final int MAX_KEY_LENGTH = 15;
    private static final int MAX_NAME_LENGTH = 18;
    private static final int SLOT_BITS = 9;
    private static final int SLOT_COUNT = 1 << SLOT_BITS;
    private static final long[] KEYS = new long[2 * SLOT_COUNT];
    private static final @Nullable Field[] FIELDS = new Field[SLOT_COUNT];
    private static final byte[][] NAMES = new byte[SLOT_COUNT][];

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
            NAMES[slot] = name;
        }
    }

    private FieldTable() {}

    /** Requires 16 readable bytes from the start of {@code span}. */
    static @Nullable Field findField(byte[] text, long span) {
        int start = Spans.getStart(span);
        int length = Spans.getLength(span);
        if (length > MAX_NAME_LENGTH) {
            return null;
        }
        int slot = findSlot(getLowKey(text, start, length), getHighKey(text, start, length));
        Field field = FIELDS[slot];
        return field == null
                        || length <= MAX_KEY_LENGTH
                        || Arrays.equals(text, start, start + length, NAMES[slot], 0, length)
                ? field
                : null;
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
        int tailLength = Math.min(length, MAX_KEY_LENGTH) - Long.BYTES;
        long tail = tailLength > 0 ? Words.readPrefix(text, start + Long.BYTES, tailLength) : 0;
        return tail | ((long) length << 56);
    }
}
