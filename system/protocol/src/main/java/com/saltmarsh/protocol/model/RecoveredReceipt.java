package com.saltmarsh.protocol.model;

/** A receipt that reached the ledger through recovery instead of a gateway's spend report. */
public record RecoveredReceipt(Kind kind, Receipt receipt) {
    /** A campaign's PRESUMED and ADJUSTMENT receipts add up to its presumed spend. */
    public enum Kind {
        /** The bid was sent. */
        CONFIRMED,
        /** The bid may have been sent. An offer has one such receipt for each of its candidates. */
        PRESUMED,
        /** Not a bid: a write-off (positive), or presumed spend that was capped or converted (negative). */
        ADJUSTMENT
    }
}
