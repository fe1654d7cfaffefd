package com.saltmarsh.protocol.model;

/**
 * A value of the cluster's own time. Two values are comparable only if their correction counts are equal.
 *
 * @param correctionCount how often an operator has lowered ledger time
 * @param millis the time since the Unix epoch
 */
public record LedgerTime(long correctionCount, long millis) {
    /** The time of a ledger that no leader has stamped yet. */
    public static final LedgerTime UNKNOWN = new LedgerTime(0, 0);

    public boolean isKnown() {
        return !equals(UNKNOWN);
    }
}
