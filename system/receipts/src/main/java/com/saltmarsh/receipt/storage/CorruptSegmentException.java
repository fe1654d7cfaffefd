package com.saltmarsh.receipt.storage;

import java.io.IOException;
import java.nio.file.Path;

/** A segment file does not contain what was synced to it. */
final class CorruptSegmentException extends IOException {
    private static final long serialVersionUID = 1;

    CorruptSegmentException(Path file, long offset, String detail) {
        super("receipt segment file=%s is corrupt at offset=%d: %s".formatted(file, offset, detail));
    }

    CorruptSegmentException(Path file, String detail) {
        super("receipt segment file=%s is corrupt: %s".formatted(file, detail));
    }
}
