package com.saltmarsh.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A growable buffer that writes the primitives of every binary format. {@link WireReader} reads them back. */
public final class WireWriter {
    static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int MAX_VARINT_BYTES = 10;

    /** Its length takes one byte. A longer string is encoded faster by the JDK, despite the temporary array. */
    private static final int MAX_SHORT_STRING_LENGTH = 48;

    static final int STREAM_BUFFER_BYTES = 128 << 10;

    /** Consumes the first {@code length} bytes of a buffer. */
    public interface Sink {
        void writeBytes(byte[] bytes, int length);
    }

    private final @Nullable Sink sink;
    private byte[] buffer;
    private int size;
    private int formatVersion = Integer.MAX_VALUE;

    public WireWriter() {
        this(256);
    }

    public WireWriter(int initialCapacity) {
        sink = null;
        buffer = new byte[initialCapacity];
    }

    /** Creates a writer that passes each full buffer to {@code sink}. Call {@link #flush} at the end. */
    public WireWriter(Sink sink) {
        this.sink = sink;
        buffer = new byte[STREAM_BUFFER_BYTES];
    }

    /** Writes {@code version}, and then writes the remaining output in it. */
    public void writeFormatVersion(int version) {
        writeInt(version);
        formatVersion = version;
    }

    /** Sets the version of output that is nested in another writer's. */
    public void setFormatVersion(int version) {
        formatVersion = version;
    }

    /** Output without a version is newer than every version. */
    public int getFormatVersion() {
        return formatVersion;
    }

    /** Throws {@link VersionTooOldException}, which names {@code subject}, if the output's version is below {@code firstVersion}. */
    public void requireVersion(int firstVersion, String subject) {
        if (formatVersion < firstVersion) {
            throw new VersionTooOldException(subject, firstVersion, formatVersion);
        }
    }

    /** Writes an unsigned LEB128 integer. A negative value takes ten bytes. */
    public void writeLong(long value) {
        ensureCapacity(MAX_VARINT_BYTES);
        byte[] bytes = buffer;
        int position = size;
        long remaining = value;
        while ((remaining & ~0x7FL) != 0) {
            bytes[position++] = (byte) (remaining | 0x80);
            remaining >>>= 7;
        }
        bytes[position] = (byte) remaining;
        size = position + 1;
    }

    public void writeInt(int value) {
        writeLong(Integer.toUnsignedLong(value));
    }

    /** Writes eight bytes, which is shorter than {@link #writeLong} for random identifiers. */
    public void writeFixedLong(long value) {
        ensureCapacity(Long.BYTES);
        LONG_VIEW.set(buffer, size, value);
        size += Long.BYTES;
    }

    public void writeBoolean(boolean value) {
        writeLong(value ? 1 : 0);
    }

    /** Writes the ordinal, so new constants of a stored enum go at its end. */
    public void writeEnum(Enum<?> value) {
        writeInt(value.ordinal());
    }

    /** Writes the length and then the bytes. */
    public void writeBytes(byte[] bytes) {
        writeInt(bytes.length);
        writeRaw(bytes, 0, bytes.length);
    }

    /** Writes bytes with no length. */
    public void writeRaw(byte[] bytes, int offset, int length) {
        ensureCapacity(length);
        System.arraycopy(bytes, offset, buffer, size, length);
        size += length;
    }

    public void writeString(String value) {
        if (value.length() > MAX_SHORT_STRING_LENGTH || !tryWriteAscii(value)) {
            writeBytes(value.getBytes(StandardCharsets.UTF_8));
        }
    }

    /** Allocates nothing. It returns false, and has written nothing, if {@code value} has another character. */
    private boolean tryWriteAscii(String value) {
        int length = value.length();
        ensureCapacity(1 + length);
        byte[] bytes = buffer;
        int start = size + 1;
        int allBits = 0;
        for (int index = 0; index < length; index++) {
            char character = value.charAt(index);
            allBits |= character;
            bytes[start + index] = (byte) character;
        }
        if (allBits >= 0x80) {
            return false;
        }
        bytes[size] = (byte) length;
        size = start + length;
        return true;
    }

    public <T> void writeList(Collection<T> elements, BiConsumer<T, WireWriter> elementWriter) {
        writeInt(elements.size());
        for (T element : elements) {
            elementWriter.accept(element, this);
        }
    }

    public int size() {
        return size;
    }

    /** Returns the backing array, whose first {@link #size} bytes are valid until the next write. */
    public byte[] array() {
        return buffer;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(buffer, size);
    }

    public void clear() {
        size = 0;
    }

    /** Moves the buffered bytes to the sink, if this writer has one. */
    public void flush() {
        if (sink != null) {
            sink.writeBytes(buffer, size);
            size = 0;
        }
    }

    private void ensureCapacity(int byteCount) {
        if (buffer.length - size < byteCount) {
            flushOrGrow(byteCount);
        }
    }

    private void flushOrGrow(int byteCount) {
        flush();
        if (buffer.length - size < byteCount) {
            buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(size, byteCount), buffer.length * 2));
        }
    }
}
