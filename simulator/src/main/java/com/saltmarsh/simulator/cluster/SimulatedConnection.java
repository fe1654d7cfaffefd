package com.saltmarsh.simulator.cluster;

import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.PingTimer;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.MessageCodec;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import java.time.Duration;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** One end of a TCP connection. Packets arrive in order, wait out a partition, and are lost only as a suffix. */
public final class SimulatedConnection implements Connection {
    /** As in the real transport, whose pings are two checks apart. A partition starts just after one, the slowest case. */
    static final Duration LIVENESS_CHECK_INTERVAL = PingTimer.CHECK_INTERVAL;

    private static final int MAX_SILENT_CHECKS = 9;
    private static final int CHECKS_PER_TOKEN_RENEWAL = 2;
    private static final long MAX_RETRANSMISSION_DELAY_NANOS = 400_000_000;

    private final SimulatedCluster cluster;
    private final SimulatedNode localNode;
    private final SimulatedConnection peer;

    /** What each packet in flight does when it arrives. */
    private final ArrayDeque<Runnable> packets = new ArrayDeque<>();

    /** Null before the connection is accepted, and after this end is closed. */
    private @Nullable SimulatedProcess owner;

    /** Null until the first packet that passes a {@link PacketQueue}. */
    private @Nullable PacketFlow flow;

    boolean isClient;
    private long lastArrivalNanos;
    private int blockedPacketCount;
    private int silentCheckCount;
    private int checkCount;

    private SimulatedConnection(SimulatedProcess client, SimulatedNode server) {
        cluster = client.cluster;
        localNode = client.node;
        peer = new SimulatedConnection(cluster, server, this);
    }

    private SimulatedConnection(SimulatedCluster cluster, SimulatedNode localNode, SimulatedConnection peer) {
        this.cluster = cluster;
        this.localNode = localNode;
        this.peer = peer;
    }

    static SimulatedConnection dial(SimulatedProcess client, SimulatedNode server) {
        var connection = new SimulatedConnection(client, server);
        connection.owner = client;
        connection.isClient = true;
        client.connections.add(connection);
        client.queueOutput(connection, () -> connection.transmitPacket(connection.peer::acceptConnection));
        return connection;
    }

    public SimulatedConnection getRemoteEnd() {
        return peer;
    }

    public SimulatedNode getRemoteNode() {
        return peer.localNode;
    }

    @Override
    public void send(Message message) {
        SimulatedProcess sender = owner;
        if (sender != null) {
            cluster.observers.forEach(observer -> observer.onMessageSent(sender, message));
            cluster.observers.forEach(observer -> observer.onConnectionWrite(this, message));
            Message copy = cluster.transcodeValue(MessageCodec.INSTANCE, message);
            sender.queueOutput(this, () -> {
                if (owner != null) {
                    transmitPacket(() -> peer.receiveMessage(copy));
                }
            });
        }
    }

    @Override
    public long getOverdueNanos() {
        return Math.max(0, silentCheckCount - 2) * LIVENESS_CHECK_INTERVAL.toNanos();
    }

    @Override
    public void close() {
        if (owner != null) {
            owner.queueOutput(this, () -> abandon(true));
        }
    }

    /** Closes this end at once, as a reset does. The peer finds out only if {@code notifiesPeer}, or by a timeout. */
    public void abandon(boolean notifiesPeer) {
        SimulatedProcess process = owner;
        if (process == null) {
            return;
        }
        owner = null;
        process.connections.remove(this);
        if (notifiesPeer) {
            transmitPacket(() -> peer.abandon(false));
        } else {
            for (int lostCount = cluster.getScheduler().getRandom().nextInt(packets.size() + 1);
                    lostCount > 0;
                    lostCount--) {
                packets.removeLast();
            }
        }
        process.submitInput(() -> process.onClosed(this));
    }

    /** Models the transport's pings, which the protocol relies on for wallet connections only. */
    void checkPing() {
        PacketFlow limitedFlow = findFlow();
        if (limitedFlow != null && limitedFlow.hasOverhead()) {
            scheduleBackgroundPackets(limitedFlow);
        }
        if (localNode.getRole() == Role.WALLET || peer.localNode.getRole() == Role.WALLET) {
            boolean received = peer.owner != null
                    && !peer.owner.isPaused()
                    && cluster.getNetwork().isReachable(peer.localNode, localNode);
            silentCheckCount = received ? 0 : silentCheckCount + 1;
            if (silentCheckCount > MAX_SILENT_CHECKS) {
                abandon(true);
            }
        }
    }

    private void acceptConnection() {
        SimulatedProcess server = localNode.process;
        if (server == null || !cluster.getNetwork().isReachable(localNode, peer.localNode)) {
            transmitPacket(() -> peer.abandon(false));
            return;
        }
        owner = server;
        server.connections.add(this);
        server.submitInput(() -> server.onAccepted(this));
    }

    private void receiveMessage(Message message) {
        SimulatedProcess receiver = owner;
        if (receiver != null) {
            receiver.submitInput(() -> {
                cluster.observers.forEach(observer -> observer.onMessageReceived(receiver, message));
                receiver.getProtocol().onMessage(this, message);
            });
        }
    }

    private void transmitPacket(Runnable arrival) {
        Scheduler scheduler = cluster.getScheduler();
        packets.add(arrival);
        lastArrivalNanos = Math.max(
                lastArrivalNanos,
                computeDepartureNanos(scheduler.getNanos())
                        + cluster.getNetwork().sampleDelayNanos(localNode, peer.localNode));
        scheduler.scheduleAfter(lastArrivalNanos - scheduler.getNanos(), () -> {
            if (blockedPacketCount++ == 0) {
                deliverPackets();
            }
        });
    }

    private long computeDepartureNanos(long nowNanos) {
        PacketFlow limitedFlow = findFlow();
        return limitedFlow == null ? nowNanos : limitedFlow.sendMessage();
    }

    private @Nullable PacketFlow findFlow() {
        PacketQueue queue = localNode.packetQueue == null ? peer.localNode.packetQueue : localNode.packetQueue;
        if (flow == null && queue != null) {
            flow = new PacketFlow(cluster.getScheduler(), queue);
            peer.flow = flow.getReverse();
        }
        return flow;
    }

    /** Adds the packets that the real node sends outside the protocol, at random times until the next liveness check. */
    private void scheduleBackgroundPackets(PacketFlow limitedFlow) {
        Scheduler scheduler = cluster.getScheduler();
        SimulatedProcess server = (localNode.packetQueue == null ? peer.localNode : localNode).process;
        int connectionCount = server == null ? 0 : server.connections.size();
        scheduler.scheduleAfter(
                scheduler.getRandom().nextLong(LIVENESS_CHECK_INTERVAL.toNanos()),
                () -> limitedFlow.sendPingIfDue(connectionCount));
        if (localNode.getRole() == Role.GATEWAY && ++checkCount % CHECKS_PER_TOKEN_RENEWAL == 0) {
            scheduler.scheduleAfter(scheduler.getRandom().nextLong(LIVENESS_CHECK_INTERVAL.toNanos()), () -> {
                limitedFlow.sendMessage();
                limitedFlow.getReverse().sendMessage();
            });
        }
    }

    private void deliverPackets() {
        if (!cluster.getNetwork().isReachable(localNode, peer.localNode)) {
            Scheduler scheduler = cluster.getScheduler();
            scheduler.scheduleAfter(
                    scheduler.getRandom().nextLong(MAX_RETRANSMISSION_DELAY_NANOS), this::deliverPackets);
            return;
        }
        for (; blockedPacketCount > 0 && !packets.isEmpty(); blockedPacketCount--) {
            packets.remove().run();
        }
    }
}
