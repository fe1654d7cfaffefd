package com.saltmarsh.protocol.bidder;

/** What became of an auction that was given to a pricer. */
public enum PricingResult {
    PRICED,
    /** The pricer threw. */
    FAILED,
    /** The deadline passed before or during the call. */
    LATE
}
