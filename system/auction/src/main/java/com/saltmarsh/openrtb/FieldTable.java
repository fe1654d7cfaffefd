package com.saltmarsh.openrtb;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Finds the ordinal of a {@link Field} by the bytes of its name, in a perfect hash table. A key is two words: up to 15
 * bytes, and the length. A longer name is compared in full after its key has matched.
 */
final class FieldTable {
    static final int UNKNOWN = -1;
    static final Field[] FIELDS = Field.values();

    private static final int MAX_KEY_LENGTH = 15;
    private static final int SLOT_BITS = 10;
    private static final long[] KEYS = new long[2 * FIELDS.length];
    private static final byte[][] NAMES = new byte[FIELDS.length][];

    /** An unused slot has ordinal 0, whose key does not match. */
    private static final byte[] ORDINALS_BY_SLOT = new byte[1 << SLOT_BITS];

    private static final long MULTIPLIER;

    static {
        for (int ordinal = 0; ordinal < FIELDS.length; ordinal++) {
            NAMES[ordinal] = FIELDS[ordinal].getJsonName().getBytes(US_ASCII);
            int length = NAMES[ordinal].length;
            byte[] paddedName = Arrays.copyOf(NAMES[ordinal], 2 * Long.BYTES);
            KEYS[2 * ordinal] = Words.readPrefix(paddedName, 0, length);
            KEYS[2 * ordinal + 1] = getHighKey(paddedName, 0, length);
        }
        var random = new SplittableRandom(1);
        long multiplier;
        do {
            multiplier = random.nextLong();
        } while (!tryAssignSlots(multiplier));
        MULTIPLIER = multiplier;
    }

    private FieldTable() {}

    /** Returns the ordinal, or {@link #UNKNOWN}. Requires 16 readable bytes from the start of {@code span}. */
    static int findOrdinal(byte[] text, long span) {
        int start = Spans.getStart(span);
        int length = Spans.getLength(span);
        int ordinal = findOrdinal(Words.readPrefix(text, start, length), getHighKey(text, start, length));
        return ordinal == UNKNOWN
                        || length <= MAX_KEY_LENGTH
                        || Arrays.equals(text, start, start + length, NAMES[ordinal], 0, NAMES[ordinal].length)
                ? ordinal
                : UNKNOWN;
    }

    /** Looks up a name of up to 15 bytes, given as two words in which every byte after the name is 0. */
    static int findOrdinal(long lowWord, long highWord, int length) {
        return findOrdinal(lowWord, highWord | ((long) length << 56));
    }

    private static int findOrdinal(long lowKey, long highKey) {
        int ordinal = ORDINALS_BY_SLOT[computeSlot(lowKey, highKey, MULTIPLIER)] & 0xFF;
        return ((KEYS[2 * ordinal] ^ lowKey) | (KEYS[2 * ordinal + 1] ^ highKey)) == 0 ? ordinal : UNKNOWN;
    }

    private static boolean tryAssignSlots(long multiplier) {
        boolean[] isUsed = new boolean[ORDINALS_BY_SLOT.length];
        Arrays.fill(ORDINALS_BY_SLOT, (byte) 0);
        for (int ordinal = 0; ordinal < FIELDS.length; ordinal++) {
            int slot = computeSlot(KEYS[2 * ordinal], KEYS[2 * ordinal + 1], multiplier);
            if (isUsed[slot]) {
                return false;
            }
            isUsed[slot] = true;
            ORDINALS_BY_SLOT[slot] = (byte) ordinal;
        }
        return true;
    }

    private static int computeSlot(long lowKey, long highKey, long multiplier) {
        return (int) (((lowKey + highKey) * multiplier) >>> (Long.SIZE - SLOT_BITS));
    }

    private static long getHighKey(byte[] text, int start, int length) {
        int tailLength = Math.min(length, MAX_KEY_LENGTH) - Long.BYTES;
        long tail = tailLength > 0 ? Words.readPrefix(text, start + Long.BYTES, tailLength) : 0;
        return tail | ((long) Math.min(length, MAX_KEY_LENGTH + 1) << 56);
    }
}
