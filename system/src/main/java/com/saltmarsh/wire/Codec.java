package com.saltmarsh.wire;

import java.util.function.BiConsumer;
import java.util.function.Function;

/** The binary form of one type. */
public record Codec<T>(BiConsumer<T, WireWriter> writer, Function<WireReader, T> reader) {
    public void write(T value, WireWriter output) {
        writer.accept(value, output);
    }

    public T read(WireReader input) {
        return reader.apply(input);
    }

    public byte[] encode(T value) {
        var output = new WireWriter();
        write(value, output);
        return output.toByteArray();
    }

    public T decode(byte[] bytes) {
        return read(new WireReader(bytes));
    }
}
