package com.saltmarsh.campaign;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/**
 * Excluded values of one type, as sorted 64-bit hashes. A shared list is stored in this form, so that a bidder loads it
 * with one copy, and the hash function is part of the stored format. A collision can only exclude too much.
 */
public final class ExclusionSet {
    /** The start of FNV-1a. */
    public static final long INITIAL_HASH = 0xCBF29CE484222325L;

    private static final long FNV_PRIME = 0x100000001B3L;

    /** The order is part of the stored format. */
    public enum Type {
        DOMAINS,
        COUNTRIES,
        SEGMENTS;

        public String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }

        /** Returns the form in which values are compared. */
        public String normalizeValue(String value) {
            return switch (this) {
                case DOMAINS -> Domains.normalizeDomain(value);
                case COUNTRIES -> Countries.convertToAlpha3(value);
                case SEGMENTS -> value;
            };
        }
    }

    private final Type type;
    private final long[] sortedHashes;
    private final int hashCode;

    private ExclusionSet(Type type, long[] sortedHashes) {
        this.type = type;
        this.sortedHashes = sortedHashes;
        hashCode = 31 * Arrays.hashCode(sortedHashes) + type.ordinal();
    }

    public static ExclusionSet of(Type type, List<String> values) {
        long[] hashes = new long[values.size()];
        Arrays.setAll(hashes, index -> hashValue(type.normalizeValue(values.get(index))));
        Arrays.sort(hashes);
        return new ExclusionSet(type, hashes);
    }

    public static long hashValue(String normalizedValue) {
        byte[] bytes = normalizedValue.getBytes(StandardCharsets.UTF_8);
        return hashBytes(bytes, 0, bytes.length);
    }

    /** Hashes from the last byte to the first, so that one pass over a domain also hashes its parent domains. */
    public static long hashBytes(byte[] bytes, int start, int end) {
        long hash = INITIAL_HASH;
        for (int index = end - 1; index >= start; index--) {
            hash = prependByte(hash, bytes[index]);
        }
        return hash;
    }

    public static long prependByte(long hash, byte value) {
        return (hash ^ Byte.toUnsignedLong(value)) * FNV_PRIME;
    }

    public Type getType() {
        return type;
    }

    public int size() {
        return sortedHashes.length;
    }

    public long getHash(int index) {
        return sortedHashes[index];
    }

    public boolean containsHash(long hash) {
        return Arrays.binarySearch(sortedHashes, hash) >= 0;
    }

    void write(WireWriter writer) {
        var buffer = ByteBuffer.allocate(sortedHashes.length * Long.BYTES);
        buffer.asLongBuffer().put(sortedHashes);
        writer.writeEnum(type);
        writer.writeBytes(buffer.array());
    }

    static ExclusionSet read(WireReader reader) {
        Type type = reader.readEnum(Type.values());
        var buffer = ByteBuffer.wrap(reader.readBytes()).asLongBuffer();
        long[] hashes = new long[buffer.remaining()];
        buffer.get(hashes);
        return new ExclusionSet(type, hashes);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ExclusionSet set && type == set.type && Arrays.equals(sortedHashes, set.sortedHashes);
    }

    @Override
    public int hashCode() {
        return hashCode;
    }
}
