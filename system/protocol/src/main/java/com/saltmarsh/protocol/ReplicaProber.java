package com.saltmarsh.protocol;

import com.saltmarsh.protocol.message.CellMessage.ReportReply;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.Message.ReplicaProbe;
import com.saltmarsh.protocol.model.NodeInfo;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Probes every wallet replica while the leader is silent. A reachable leader answers without a commit, which ends the
 * silence. Otherwise each follower learns for how long it has had contact with this node in both directions.
 */
public final class ReplicaProber {
    private static final Duration GATEWAY_INTERVAL = Duration.ofNanos(Timeouts.HEARTBEAT_NANOS);

    private static final Duration BIDDER_INTERVAL = GATEWAY_INTERVAL.multipliedBy(2);

    private final NodeInfo node;
    private final Ticker ticker;
    private final Map<Connection, Integer> answeredCounts = new LinkedHashMap<>();
    private final Set<Connection> answeringReplicas = new HashSet<>();
    private long roundStartNanos;
    private boolean isLeaderSilent;

    public ReplicaProber(NodeInfo node, Clock clock) {
        this.node = node;
        this.ticker = node.role() == NodeInfo.Role.GATEWAY
                ? new Ticker(clock)
                : new Ticker(clock, Ticker.IDLE_INTERVAL_NANOS);
    }

    public static Duration getInterval(NodeInfo.Role role) {
        return role == NodeInfo.Role.GATEWAY ? GATEWAY_INTERVAL : BIDDER_INTERVAL;
    }

    /** A gateway identifies itself, so that a follower knows which gateways it could serve. */
    public void addReplica(Connection connection) {
        if (answeredCounts.putIfAbsent(connection, 0) == null && node.role() == NodeInfo.Role.GATEWAY) {
            sendProbe(connection, 0);
        }
    }

    public void onClosed(Connection connection) {
        answeredCounts.remove(connection);
    }

    public void onProbeReply(Connection connection) {
        answeringReplicas.add(connection);
    }

    /** Only a reply ends the silence, because a leader that cannot hear this gateway may still send it notices. */
    public void onLeaderMessage(Message message) {
        if (message instanceof ReportReply || message instanceof Message.ProbeReply) {
            endSilence();
        }
    }

    public void endSilence() {
        roundStartNanos = ticker.getRunningNanos();
        isLeaderSilent = false;
    }

    public void sendProbesIfDue() {
        if (!ticker.tryTick() || !ticker.hasElapsed(roundStartNanos, getInterval(node.role()))) {
            return;
        }
        answeredCounts.replaceAll(
                (replica, count) -> isLeaderSilent && answeringReplicas.contains(replica) ? count + 1 : 0);
        answeringReplicas.clear();
        roundStartNanos = ticker.getRunningNanos();
        isLeaderSilent = true;
        answeredCounts.forEach(this::sendProbe);
    }

    private void sendProbe(Connection replica, int answeredCount) {
        replica.send(new ReplicaProbe(node.role(), node.incarnation(), answeredCount));
    }
}
