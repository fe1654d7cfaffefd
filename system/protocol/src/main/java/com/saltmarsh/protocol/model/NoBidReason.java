package com.saltmarsh.protocol.model;

/** Why a request gets no bid. */
public enum NoBidReason {
    NO_MATCH("no-match"),
    BUDGET("budget"),
    TIMEOUT("timeout"),
    OVERLOAD("overload"),
    UNAVAILABLE("unavailable"),
    TEST("test");

    private final String headerValue;

    NoBidReason(String headerValue) {
        this.headerValue = headerValue;
    }

    public String getHeaderValue() {
        return headerValue;
    }
}
