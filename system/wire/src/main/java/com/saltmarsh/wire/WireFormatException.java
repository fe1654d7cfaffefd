package com.saltmarsh.wire;

/** Thrown when bytes do not follow the binary format that their reader expects. */
public sealed class WireFormatException extends RuntimeException permits UnknownVersionException {
    public WireFormatException(String message) {
        super(message);
    }
}
