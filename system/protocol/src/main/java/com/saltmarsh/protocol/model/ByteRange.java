package com.saltmarsh.protocol.model;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** A part of an array, compared by content. One that was read shares the array of its {@link WireReader}. */
@SuppressWarnings("ArrayRecordComponent") // equals and hashCode compare the content.
public record ByteRange(byte[] array, int offset, int length) implements Writable {
    public static final ByteRange EMPTY = wrap(new byte[0]);

    public static ByteRange wrap(byte[] array) {
        return new ByteRange(array, 0, array.length);
    }

    /** Decodes consecutive values up to the end of this range. */
    public <T> List<T> decodeValues(Function<WireReader, T> reader) {
        List<T> values = new ArrayList<>();
        for (var input = new WireReader(array, offset, length); input.hasRemaining(); ) {
            values.add(reader.apply(input));
        }
        return values;
    }

    /** Returns an equal range that shares no array with this one. */
    public ByteRange createCopy() {
        return wrap(Arrays.copyOfRange(array, offset, offset + length));
    }

    @Override
    public void write(WireWriter output) {
        output.writeInt(length);
        output.writeRaw(array, offset, length);
    }

    public static ByteRange read(WireReader input) {
        int length = input.skipString();
        return new ByteRange(input.array(), input.position() - length, length);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ByteRange range
                && Arrays.equals(
                        array, offset, offset + length, range.array, range.offset, range.offset + range.length);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(Arrays.copyOfRange(array, offset, offset + length));
    }

    @Override
    public String toString() {
        return "ByteRange[length=" + length + "]";
    }
}
