package com.saltmarsh.auction;

/** Ends the match of a request that has used all its steps. The index stays usable. */
public final class WorkLimitException extends RuntimeException {
    WorkLimitException() {
        super(
                "request: matching exceeds the work limit of one request; send fewer imps, deals or segments",
                null,
                /* enableSuppression= */ false,
                /* writableStackTrace= */ false);
    }
}
