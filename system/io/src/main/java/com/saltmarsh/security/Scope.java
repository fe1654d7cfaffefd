package com.saltmarsh.security;

import java.util.Locale;

/** What a bearer token may do. */
public enum Scope {
    /** Send bid requests. */
    BID,
    /** Read campaigns, spend and cluster state. */
    READ_ONLY,
    /** Read and change everything in the admin API. It cannot bid. */
    ADMIN;

    public boolean includes(Scope requiredScope) {
        return this == requiredScope || (this == ADMIN && requiredScope == READ_ONLY);
    }

    /** Returns the spelling used in the token file and on the command line. */
    public String getLabel() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public static Scope parse(String label) {
        for (Scope scope : values()) {
            if (scope.getLabel().equalsIgnoreCase(label)) {
                return scope;
            }
        }
        throw new IllegalArgumentException("scope=%s must be bid, read-only or admin".formatted(label));
    }
}
