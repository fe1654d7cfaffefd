package com.saltmarsh.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link WireWriter} wrote. Malformed input throws {@link WireFormatException}, and a length is checked
 * against the remaining input before anything is allocated for it.
 */
public final class WireReader {
    /** Fills part of a buffer, and returns the byte count, which is below {@code length} only at the end. */
    public interface Source {
        int readBytes(byte[] bytes, int offset, int length);
    }

    private static final VarHandle LITTLE_ENDIAN_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long CONTINUATION_BITS = 0x8080_8080_8080_8080L;

    private final @Nullable Source source;
    private byte[] buffer;
    private int limit;
    private int position;
    private int formatVersion = Integer.MAX_VALUE;

    public WireReader(byte[] buffer) {
        this(buffer, 0, buffer.length);
    }

    public WireReader(byte[] buffer, int offset, int length) {
        this.buffer = buffer;
        this.position = offset;
        this.limit = offset + length;
        this.source = null;
    }

    /** Reads a trusted source, whose remaining length is unknown. {@link #position} is then relative to a buffer. */
    public WireReader(Source source) {
        this.source = source;
        this.buffer = new byte[WireWriter.STREAM_BUFFER_BYTES];
    }

    /** Reads the format version of the remaining input, which must be from 1 to {@code currentVersion}. */
    public void readFormatVersion(int currentVersion) {
        formatVersion = readInt();
        if (formatVersion < 1) {
            throw new WireFormatException("formatVersion=%d must be positive".formatted(formatVersion));
        }
        if (formatVersion > currentVersion) {
            throw new UnknownVersionException(formatVersion, currentVersion);
        }
    }

    /** Sets the version of input that is nested in another reader's. */
    public void setFormatVersion(int version) {
        formatVersion = version;
    }

    /** Returns the version that {@link #readFormatVersion} read. Input without one is newer than every version. */
    public int getFormatVersion() {
        return formatVersion;
    }

    /** Decodes up to eight bytes without a branch on their count, which is unpredictable in reports and receipts. */
    public long readLong() {
        long word = limit - position >= Long.BYTES ? (long) LITTLE_ENDIAN_VIEW.get(buffer, position) : -1;
        long stopBits = ~word & CONTINUATION_BITS;
        if (stopBits == 0) {
            return readLongBytewise();
        }
        position += (Long.numberOfTrailingZeros(stopBits) + 1) >>> 3;
        long value = word & (stopBits ^ (stopBits - 1));
        value = (value & 0x007F_007F_007F_007FL) | (value & 0x7F00_7F00_7F00_7F00L) >>> 1;
        value = (value & 0x0000_3FFF_0000_3FFFL) | (value & 0x3FFF_0000_3FFF_0000L) >>> 2;
        return (value & 0x0FFF_FFFFL) | (value >>> 32) << 28;
    }

    private long readLongBytewise() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            requireBytes(1);
            byte next = buffer[position++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new WireFormatException("integer before position=%d is longer than 64 bits".formatted(position));
    }

    public int readInt() {
        long value = readLong();
        if (value >>> Integer.SIZE != 0) {
            throw new WireFormatException(
                    "value=%d before position=%d is longer than 32 bits".formatted(value, position));
        }
        return (int) value;
    }

    public long readFixedLong() {
        requireBytes(Long.BYTES);
        long value = (long) WireWriter.LONG_VIEW.get(buffer, position);
        position += Long.BYTES;
        return value;
    }

    public boolean readBoolean() {
        return readLong() != 0;
    }

    public <E extends Enum<?>> E readEnum(E[] constants) {
        int ordinal = readInt();
        if (ordinal < 0 || ordinal >= constants.length) {
            throw new WireFormatException(
                    "ordinal=%d must be below constantCount=%d".formatted(ordinal, constants.length));
        }
        return constants[ordinal];
    }

    /** Reads the size of a sequence whose elements take at least one byte each. */
    public int readCount() {
        int count = readInt();
        requireBytes(count);
        return count;
    }

    public byte[] readBytes() {
        int length = readCount();
        position += length;
        return Arrays.copyOfRange(buffer, position - length, position);
    }

    public String readString() {
        int length = readCount();
        position += length;
        return new String(buffer, position - length, length, StandardCharsets.UTF_8);
    }

    /** Skips a string or a byte array, and returns its length. */
    public int skipString() {
        int length = readCount();
        position += length;
        return length;
    }

    public <T> List<T> readList(Function<WireReader, T> elementReader) {
        int count = readCount();
        if (count <= 1) {
            return count == 0 ? List.of() : List.of(elementReader.apply(this));
        }
        List<T> elements = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            elements.add(elementReader.apply(this));
        }
        return List.copyOf(elements);
    }

    public boolean hasRemaining() {
        return position < limit;
    }

    /** Returns the backing array, in which {@link #position} is an index. */
    public byte[] array() {
        return buffer;
    }

    public int position() {
        return position;
    }

    private void requireBytes(int byteCount) {
        if (byteCount < 0 || (byteCount > limit - position && !tryFillBuffer(byteCount))) {
            throw new WireFormatException(
                    "byteCount=%d at position=%d exceeds limit=%d".formatted(byteCount, position, limit));
        }
    }

    private boolean tryFillBuffer(int byteCount) {
        if (source == null) {
            return false;
        }
        byte[] target = byteCount > buffer.length ? new byte[byteCount] : buffer;
        limit -= position;
        System.arraycopy(buffer, position, target, 0, limit);
        buffer = target;
        position = 0;
        limit += source.readBytes(buffer, limit, buffer.length - limit);
        return byteCount <= limit;
    }
}
