package com.saltmarsh.load.record;

import java.util.Locale;

/** How a request ended, as the caller saw it. Records store the ordinal. */
public enum RequestOutcome {
    BID,
    NO_MATCH,
    BUDGET,
    TIMEOUT,
    OVERLOAD,
    UNAVAILABLE,
    /** A status, no-bid reason or body that the interface does not allow for the request. */
    MALFORMED,
    /** The request was sent, and its connection ended or stayed silent. It may have been charged. */
    LOST,
    /** No connection became free in time. */
    NOT_SENT;

    public boolean isAnswered() {
        return this != LOST && this != NOT_SENT;
    }

    /** Returns the spelling of {@code X-No-Bid-Reason} and of reports. */
    public String getLabel() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
