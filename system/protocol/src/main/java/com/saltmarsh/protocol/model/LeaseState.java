package com.saltmarsh.protocol.model;

/**
 * OPEN to FENCED: the gateway is silent or has a successor. FENCED to IN_DOUBT: a stream stays open although both of its
 * ends were asked. Any state to CLOSED: every stream is closed. Only CLOSED releases the money that the cell holds.
 */
public enum LeaseState {
    OPEN,
    FENCED,
    IN_DOUBT,
    CLOSED
}
