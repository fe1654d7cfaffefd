package com.saltmarsh.receipt.storage;

import java.io.IOException;

/** The archive returned an object, and its content is invalid. */
final class DamagedObjectException extends IOException {
    private static final long serialVersionUID = 1;

    DamagedObjectException(String directory, SegmentName name) {
        super("archive object=%s/%s is damaged".formatted(directory, name.formatObjectName()));
    }
}
