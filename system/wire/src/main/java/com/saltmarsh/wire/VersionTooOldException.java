package com.saltmarsh.wire;

/** Thrown instead of writing a value in a version that would lose a part of it. */
public final class VersionTooOldException extends RuntimeException {
    public VersionTooOldException(String subject, int requiredVersion, int formatVersion) {
        super("%s needs cluster version %d, but version %d is in use"
                .formatted(subject, requiredVersion, formatVersion));
    }
}
