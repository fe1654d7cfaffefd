package com.saltmarsh.protocol;

/** The time source of a node. Safety never depends on it. */
public interface Clock {
    /** Returns monotonic time from an arbitrary origin. */
    long getNanos();

    long getEpochMillis();
}
