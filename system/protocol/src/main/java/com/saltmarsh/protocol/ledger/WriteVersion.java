package com.saltmarsh.protocol.ledger;

/**
 * The version that a conditional write names. Every write of a campaign gives it a new one.
 *
 * @param number the campaign's version in the audit log, or 0 if it does not exist
 * @param touchNumber that of its latest {@linkplain TouchTable touch}, or 0 if none has followed its latest change
 */
public record WriteVersion(long number, long touchNumber) {
    /** The version of an id that was never written. */
    public static final WriteVersion NONE = new WriteVersion(0, 0);

    /** Returns whether this version was written after the table had {@code listVersion}. */
    public boolean isAfter(WriteVersion listVersion) {
        return number > listVersion.number || touchNumber > listVersion.touchNumber;
    }
}
