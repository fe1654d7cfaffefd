package com.saltmarsh.simulator.cluster;

import java.util.ArrayDeque;

/** One thread that forwards every packet of a node, in both directions, as a user-space tunnel does. */
final class PacketQueue {
    private static final int CONGESTION_WINDOW_PACKETS = 4;

    /** One direction of a connection. The messages of one flush share a packet, as do those behind a full window. */
    static final class Flow {
        /** When each packet that waits in the queue leaves it. */
        private final ArrayDeque<Long> departureNanos = new ArrayDeque<>();

        private long lastFlushNanos;
    }

    /** Whether pings, token renewals and TCP acknowledgements pass this queue too. */
    final boolean countsOverhead;

    private final long serviceNanos;
    private long idleNanos;
    private long packetCount;

    PacketQueue(int packetsPerSecond, boolean countsOverhead) {
        this.countsOverhead = countsOverhead;
        serviceNanos = 1_000_000_000L / packetsPerSecond;
    }

    long getPacketCount() {
        return packetCount;
    }

    /** Adds a packet that shares nothing, and returns the time at which it is forwarded. */
    long enqueuePacket(long nowNanos) {
        packetCount++;
        idleNanos = Math.max(idleNanos, nowNanos) + serviceNanos;
        return idleNanos;
    }

    /** Adds a message, and returns the time at which it is forwarded. */
    long enqueueMessage(Flow flow, long nowNanos) {
        flow.departureNanos.removeIf(nanos -> nanos <= nowNanos);
        if (flow.departureNanos.isEmpty()
                || (nowNanos > flow.lastFlushNanos && flow.departureNanos.size() < CONGESTION_WINDOW_PACKETS)) {
            flow.departureNanos.add(enqueuePacket(nowNanos));
        }
        flow.lastFlushNanos = nowNanos;
        return flow.departureNanos.getLast();
    }
}
