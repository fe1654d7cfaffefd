package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.message.CellMessage.ReportReply;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.Message.ReplicaProbe;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Probes every wallet replica while the leader is silent. A reachable leader answers without a commit, which ends the
 * silence. Otherwise each follower learns for how long it has had contact with this gateway in both directions.
 */
final class ReplicaProber {
    private static final Duration INTERVAL = Duration.ofNanos(Timeouts.HEARTBEAT_NANOS);

    private final long incarnation;
    private final Ticker ticker;
    private final Map<Connection, Integer> answeredCounts = new LinkedHashMap<>();
    private final Set<Connection> answeringReplicas = new HashSet<>();
    private long roundStartNanos;
    private boolean isLeaderSilent;

    ReplicaProber(long incarnation, Clock clock) {
        this.incarnation = incarnation;
        this.ticker = new Ticker(clock);
    }

    void addReplica(Connection connection) {
        answeredCounts.putIfAbsent(connection, 0);
    }

    void onClosed(Connection connection) {
        answeredCounts.remove(connection);
    }

    void onProbeReply(Connection connection) {
        answeringReplicas.add(connection);
    }

    /** Only a reply ends the silence, because a leader that cannot hear this gateway may still send it notices. */
    void onLeaderMessage(Message message) {
        if (message instanceof ReportReply || message instanceof Message.ProbeReply) {
            roundStartNanos = ticker.getRunningNanos();
            isLeaderSilent = false;
        }
    }

    void sendProbesIfDue() {
        if (!ticker.tryTick() || !ticker.hasElapsed(roundStartNanos, INTERVAL)) {
            return;
        }
        answeredCounts.replaceAll(
                (replica, count) -> isLeaderSilent && answeringReplicas.contains(replica) ? count + 1 : 0);
        answeringReplicas.clear();
        roundStartNanos = ticker.getRunningNanos();
        isLeaderSilent = true;
        answeredCounts.forEach((replica, count) -> replica.send(new ReplicaProbe(incarnation, count)));
    }
}
