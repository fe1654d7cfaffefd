package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.WalletLink;
import com.saltmarsh.protocol.message.Message.LatencyProbe;
import com.saltmarsh.protocol.message.Message.LatencyReply;
import java.util.LinkedHashMap;
import java.util.Map;

/** Measures a gateway's round trip to every wallet replica, and tells each whether it is much faster than the leader. */
final class ReplicaLatencies {
    /** A grant that takes longer is late in any case, so one long stall weighs no more than this. */
    private static final long MAX_SAMPLE_NANOS = 10_000_000;

    private static final long MIN_GAIN_NANOS = 2_000_000;
    private static final int SAMPLE_COUNT = 4;

    private final Clock clock;
    private final WalletLink link;
    private final Map<Connection, Long> averageNanos = new LinkedHashMap<>();
    private long roundStartNanos;

    ReplicaLatencies(Clock clock, WalletLink link) {
        this.clock = clock;
        this.link = link;
        this.roundStartNanos = clock.getNanos();
    }

    /** A replica counts as slow until it has answered. */
    void addReplica(Connection connection) {
        averageNanos.putIfAbsent(connection, MAX_SAMPLE_NANOS);
    }

    void onClosed(Connection connection) {
        averageNanos.remove(connection);
    }

    void onReply(Connection connection, LatencyReply reply) {
        long sampleNanos = Math.min(clock.getNanos() - reply.sentNanos(), MAX_SAMPLE_NANOS);
        averageNanos.computeIfPresent(connection, (_, average) -> average + (sampleNanos - average) / SAMPLE_COUNT);
    }

    void sendProbesIfDue() {
        if (clock.getNanos() - roundStartNanos < LatencyProbe.INTERVAL.toNanos()) {
            return;
        }
        roundStartNanos = clock.getNanos();
        long leaderNanos = averageNanos.entrySet().stream()
                .filter(entry -> link.isLeader(entry.getKey()))
                .mapToLong(Map.Entry::getValue)
                .sum();
        long limitNanos = Math.min(leaderNanos / 2, leaderNanos - MIN_GAIN_NANOS);
        averageNanos.forEach((replica, nanos) -> replica.send(new LatencyProbe(roundStartNanos, nanos < limitNanos)));
    }
}
