package com.saltmarsh.os;

import java.lang.foreign.Arena;
import java.nio.file.FileSystems;
import java.nio.file.Path;

/** Exchanges the names of two files atomically. */
public final class FileExchange {
    private static final long AT_FDCWD = -100;
    private static final long RENAME_EXCHANGE = 2;

    private FileExchange() {}

    /** Returns false, and changes nothing, if the call fails or the platform or file system lacks it, as NFS does. */
    public static boolean tryExchangeFiles(Path firstFile, Path secondFile) {
        if (!firstFile.getFileSystem().equals(FileSystems.getDefault())) {
            return false;
        }
        try (Arena arena = Arena.ofConfined()) {
            long firstAddress = arena.allocateFrom(firstFile.toString()).address();
            long secondAddress = arena.allocateFrom(secondFile.toString()).address();
            return SystemCall.RENAMEAT2.invoke(AT_FDCWD, firstAddress, AT_FDCWD, secondAddress, RENAME_EXCHANGE)
                    != SystemCall.FAILURE;
        }
    }
}
