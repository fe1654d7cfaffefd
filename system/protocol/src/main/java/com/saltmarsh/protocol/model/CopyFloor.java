package com.saltmarsh.protocol.model;

/**
 * The least separation between a gateway and one further copy of its bid. It follows the registered nodes, so no failure or
 * delay lowers it. See journal/copy-floor.md.
 */
public enum CopyFloor {
    ONE_HOST,
    TWO_HOSTS,
    TWO_ZONES;

    /** Returns whether the copies on {@code gateway} and on {@code holder} together meet this floor. */
    public boolean isMetBy(NodeInfo gateway, NodeInfo holder) {
        return switch (this) {
            case ONE_HOST -> true;
            case TWO_HOSTS -> !gateway.hostId().equals(holder.hostId());
            case TWO_ZONES -> gateway.rankSharedFailure(holder) == 0;
        };
    }

    public int getHostCount() {
        return this == ONE_HOST ? 1 : 2;
    }

    public int getZoneCount() {
        return this == TWO_ZONES ? 2 : 1;
    }
}
