package com.saltmarsh.os;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** The directory into which Netty, RocksDB and Zstandard extract their native libraries. */
public final class TemporaryDirectory {
    private static final String MESSAGE = "cannot load native libraries, because java.io.tmpdir=%s %s; "
            + "choose another directory with SALTMARSH_JVM_OPTIONS=-Djava.io.tmpdir=DIR";

    private TemporaryDirectory() {}

    public static void requireExecutable() throws IOException {
        String directory = System.getProperty("java.io.tmpdir");
        Path file;
        try {
            file = Files.createTempFile(
                    "saltmarsh-",
                    ".tmp",
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        } catch (IOException exception) {
            throw new IOException(MESSAGE.formatted(directory, "is not writable"), exception);
        }
        boolean isExecutable = Files.isExecutable(file);
        Files.delete(file);
        if (!isExecutable) {
            throw new IOException(MESSAGE.formatted(directory, "is mounted noexec"));
        }
    }
}
