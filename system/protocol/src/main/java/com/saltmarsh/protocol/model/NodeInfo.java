package com.saltmarsh.protocol.model;

import com.saltmarsh.wire.ClusterVersion;
import com.saltmarsh.wire.Since;

/**
 * The identity and location of a node.
 *
 * @param incarnation a random number drawn at each start of the process
 * @param zone empty if the deployment has no zones
 * @param peerAddress the {@code host:port} that other nodes connect to
 * @param newestVersion the newest cluster version that the node's release supports
 */
public record NodeInfo(
        Role role,
        String name,
        long incarnation,
        String hostId,
        String zone,
        String peerAddress,
        String httpUrl,
        @Since(4) int newestVersion) {
    /** Describes a node of this release. */
    public NodeInfo(
            Role role, String name, long incarnation, String hostId, String zone, String peerAddress, String httpUrl) {
        this(role, name, incarnation, hostId, zone, peerAddress, httpUrl, ClusterVersion.SUPPORTED.newest());
    }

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
