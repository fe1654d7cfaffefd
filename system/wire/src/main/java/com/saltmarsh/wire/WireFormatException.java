package com.saltmarsh.wire;

/** Thrown when bytes do not follow the binary format that their reader expects. */
public final class WireFormatException extends RuntimeException {
    public WireFormatException(String message) {
        super(message);
    }
}
