package com.saltmarsh.auction;

/** Ends the match of a request whose deadline has passed. The index stays usable. */
public final class MatchTimeoutException extends RuntimeException {
    MatchTimeoutException() {
        super(
                "the request's deadline has passed",
                null,
                /* enableSuppression= */ false,
                /* writableStackTrace= */ false);
    }
}
