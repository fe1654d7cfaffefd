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

    /** Returns a codec that writes {@code currentVersion} first, and reads every version from 1 up to it. */
    public Codec<T> withVersion(int currentVersion) {
        return new Codec<>(
                (value, output) -> {
                    output.writeInt(currentVersion);
                    write(value, output);
                },
                input -> {
                    input.readFormatVersion(currentVersion);
                    return read(input);
                });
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
