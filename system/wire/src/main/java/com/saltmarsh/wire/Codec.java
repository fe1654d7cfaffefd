package com.saltmarsh.wire;

import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;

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
        return withVersion(_ -> currentVersion, currentVersion);
    }

    /** Returns a codec that writes each value in the cluster version that {@code versionSelector} returns for it. */
    public Codec<T> withClusterVersion(ToIntFunction<T> versionSelector) {
        return withVersion(versionSelector, ClusterVersion.SUPPORTED.newest());
    }

    /**
     * Returns a codec that writes each value in the oldest supported cluster version that holds all of it, for writers that
     * do not know the active one. A value has newer parts only once those are activated.
     */
    public Codec<T> withClusterVersion() {
        return withClusterVersion(value -> findOldestVersion(value, ClusterVersion.SUPPORTED));
    }

    int findOldestVersion(T value, VersionRange versions) {
        for (int version = versions.oldest(); version < versions.newest(); version++) {
            var trial = new WireWriter();
            trial.setFormatVersion(version);
            try {
                write(value, trial);
                return version;
            } catch (VersionTooOldException _) {
                // The next version may hold the value.
            }
        }
        return versions.newest();
    }

    private Codec<T> withVersion(ToIntFunction<T> versionSelector, int newestVersion) {
        return new Codec<>(
                (value, output) -> {
                    output.writeFormatVersion(versionSelector.applyAsInt(value));
                    write(value, output);
                },
                input -> {
                    input.readFormatVersion(newestVersion);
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
