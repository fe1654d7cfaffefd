package com.saltmarsh.cluster;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The kind of a node, in start order. */
public enum NodeRole {
    /** Listens on an HTTP port, a peer port and a Raft port. */
    WALLET(3),
    /** Listens on an HTTP port and a peer port. */
    GATEWAY(2),
    /** Listens on an HTTP port. */
    BIDDER(1);

    private final int portCount;

    NodeRole(int portCount) {
        this.portCount = portCount;
    }

    /** Returns the subcommand that runs a node of this role. */
    @JsonValue
    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }

    int getPortCount() {
        return portCount;
    }
}
