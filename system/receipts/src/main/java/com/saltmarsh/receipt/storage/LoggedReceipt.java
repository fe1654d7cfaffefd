package com.saltmarsh.receipt.storage;

import com.saltmarsh.protocol.model.Receipt;

/** A receipt, the position of its record, and what the log says about its bid. */
public record LoggedReceipt(Receipt receipt, long position, Delivery delivery) {
    /** A delivery is unknown until its outcome record has been read. */
    public enum Delivery {
        SENT,
        VOID,
        UNKNOWN
    }
}
