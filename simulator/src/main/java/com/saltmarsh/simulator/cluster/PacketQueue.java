package com.saltmarsh.simulator.cluster;

/** One thread that forwards every packet of a node, in both directions, as a user-space tunnel does. */
final class PacketQueue {
    private final long serviceNanos;
    private long idleNanos;

    PacketQueue(int packetsPerSecond) {
        serviceNanos = 1_000_000_000L / packetsPerSecond;
    }

    /** Adds a packet, and returns the delay until it is forwarded. */
    long enqueuePacket(long nowNanos) {
        idleNanos = Math.max(idleNanos, nowNanos) + serviceNanos;
        return idleNanos - nowNanos;
    }
}
