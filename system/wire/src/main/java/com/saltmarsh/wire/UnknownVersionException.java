package com.saltmarsh.wire;

/** Thrown for input in a later version than this release reads. Where a checksum has passed, that input is not damaged. */
public final class UnknownVersionException extends WireFormatException {
    UnknownVersionException(int formatVersion, int newestVersion) {
        super(
                "formatVersion=%d is unknown: this release reads versions 1 to %d; install the later release that wrote it"
                        .formatted(formatVersion, newestVersion));
    }
}
