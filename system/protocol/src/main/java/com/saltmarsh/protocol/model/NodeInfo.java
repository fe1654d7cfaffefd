package com.saltmarsh.protocol.model;

/**
 * The identity and location of a node.
 *
 * @param incarnation a random number drawn at each start of the process
 * @param zone empty if the deployment has no zones
 * @param peerAddress the {@code host:port} that other nodes connect to
 */
public record NodeInfo(
        Role role, String name, long incarnation, String hostId, String zone, String peerAddress, String httpUrl) {
    /** The three levels of the system. */
    public enum Role {
        WALLET,
        GATEWAY,
        BIDDER
    }

    /** Returns whether this bidder of a stream runs inside its gateway, whose identity it then has. */
    public boolean isEmbedded() {
        return role == Role.GATEWAY;
    }

    /** Ranks how likely the two nodes are to fail together: 2 on one host, 1 in one zone, otherwise 0. */
    public int rankSharedFailure(NodeInfo other) {
        if (hostId.equals(other.hostId)) {
            return 2;
        }
        return !zone.isEmpty() && zone.equals(other.zone) ? 1 : 0;
    }
}
