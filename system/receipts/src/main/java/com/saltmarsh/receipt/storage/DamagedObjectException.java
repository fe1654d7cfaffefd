package com.saltmarsh.receipt.storage;

import java.io.IOException;

/** The archive returned an object, and its content is invalid. */
final class DamagedObjectException extends IOException {
    private static final long serialVersionUID = 1;

    DamagedObjectException(long leaseId, SegmentName name) {
        super("archive object=%s/%s is damaged"
                .formatted(ArchiveReader.formatDirectory(leaseId), name.formatObjectName()));
    }
}
