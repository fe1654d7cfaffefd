package com.saltmarsh.protocol;

/** The time source of a node. Safety never depends on it. */
public interface Clock {
    /** Returns monotonic time from an arbitrary origin. */
    long getNanos();

    /** Returns ledger time on a {@link LedgerClock}, and otherwise the wall clock, which only a replica's timekeeper may trust. */
    long getEpochMillis();
}
