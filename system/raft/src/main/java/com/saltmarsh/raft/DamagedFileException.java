package com.saltmarsh.raft;

import java.io.IOException;
import java.nio.file.Path;

/** A file's content is not what was written. An intact file of an unknown version is not damaged. */
final class DamagedFileException extends IOException {
    DamagedFileException(Path file, String reason) {
        super("file=%s is corrupt: %s".formatted(file, reason));
    }

    DamagedFileException(Path file, Exception cause) {
        super("file=%s is corrupt: %s".formatted(file, cause), cause);
    }
}
