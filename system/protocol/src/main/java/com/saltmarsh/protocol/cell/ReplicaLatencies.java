package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.WalletLink;
import com.saltmarsh.protocol.message.Message.LatencyProbe;
import com.saltmarsh.protocol.message.Message.LatencyReply;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Measures a gateway's round trip to every wallet replica, and tells each whether grants would be in time only if it led.
 * A transfer makes grants late until each cell has switched terms, so it pays only against a lasting delay. See journal/leader-transfers.md.
 */
final class ReplicaLatencies {
    /** A round in which a replica beats a slow leader adds one to its score, and any other subtracts the penalty. */
    private static final int MIN_SCORE = 8;

    private static final int MAX_SCORE = 12;
    private static final int PENALTY = 3;

    private static final class Replica {
        long roundTripNanos = LatencyProbe.INTERVAL.toNanos();
        boolean isBusy;
        int score;
    }

    private final Clock clock;
    private final WalletLink link;
    /** The auction and the receipt leave a grant about this time. */
    private final long lateRoundTripNanos;

    private final Map<Connection, Replica> replicas = new LinkedHashMap<>();
    private long roundStartNanos;
    private long scoredTerm;

    ReplicaLatencies(Clock clock, WalletLink link, Duration deadline) {
        this.clock = clock;
        this.link = link;
        this.lateRoundTripNanos = deadline.toNanos() * 2 / 5;
        this.roundStartNanos = clock.getNanos();
    }

    void addReplica(Connection connection) {
        replicas.putIfAbsent(connection, new Replica());
    }

    void onClosed(Connection connection) {
        replicas.remove(connection);
    }

    void onReply(Connection connection, LatencyReply reply) {
        Replica replica = replicas.get(connection);
        if (replica != null && reply.sentNanos() == roundStartNanos) {
            replica.roundTripNanos = clock.getNanos() - roundStartNanos;
            replica.isBusy = reply.isBusy();
        }
    }

    void sendProbesIfDue() {
        if (clock.getNanos() - roundStartNanos < LatencyProbe.INTERVAL.toNanos()) {
            return;
        }
        roundStartNanos = clock.getNanos();
        Replica leader = replicas.get(link.getLeader());
        // A delay that comes from the leader's load would move with the leadership.
        long limitNanos = leader != null && !leader.isBusy && leader.roundTripNanos >= lateRoundTripNanos
                ? leader.roundTripNanos / 2
                : 0;
        boolean isNewTerm = link.getTerm() != scoredTerm;
        scoredTerm = link.getTerm();
        replicas.forEach((connection, replica) -> {
            int change = replica.roundTripNanos < limitNanos ? 1 : -PENALTY;
            replica.score = isNewTerm ? 0 : Math.clamp(replica.score + change, 0, MAX_SCORE);
            replica.roundTripNanos = LatencyProbe.INTERVAL.toNanos();
            connection.send(new LatencyProbe(roundStartNanos, replica.score >= MIN_SCORE));
        });
    }
}
