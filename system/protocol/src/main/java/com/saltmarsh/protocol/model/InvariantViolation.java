package com.saltmarsh.protocol.model;

/** A broken protocol invariant. The process must stop, because its state can no longer be trusted. */
public final class InvariantViolation extends Error {
    public InvariantViolation(String message) {
        super(message);
    }
}
