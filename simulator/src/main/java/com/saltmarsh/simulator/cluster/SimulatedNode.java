package com.saltmarsh.simulator.cluster;

import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.wallet.ReplicatedLog;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What outlives a process: its name, which is also its address, its host and its disk. */
public final class SimulatedNode {

    private final Role role;
    private final String name;
    private final String hostId;
    private final String zone;
    private final SimulatedDisk disk = new SimulatedDisk();

    @Nullable
    SimulatedProcess process;

    /** Null if the node's packet rate is unlimited. */
    @Nullable
    PacketQueue packetQueue;

    /** An append and its acknowledgement for each follower that the simulation omits. */
    private List<PacketQueue.Flow> raftFlows = List.of();

    /** The start of the latest round of replication, which is in the future while it waits for more entries. */
    private long raftRoundNanos;

    private long raftQueueNanos;

    long extraWalletDelayNanos;

    /** The error of the machine's wall clock, which outlasts a process. */
    long wallOffsetMillis;

    SimulatedNode(Role role, String name, String hostId, String zone) {
        this.role = role;
        this.name = name;
        this.hostId = hostId;
        this.zone = zone;
    }

    public Role getRole() {
        return role;
    }

    public String getName() {
        return name;
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    /** Only the packets of protocol messages count against the limit. */
    public void limitMessageRate(int packetsPerSecond) {
        packetQueue = new PacketQueue(packetsPerSecond, /* countsOverhead= */ false);
    }

    /** Every packet of a leader with {@code followerCount} followers counts against the limit. */
    public void limitPacketRate(int packetsPerSecond, int followerCount) {
        packetQueue = new PacketQueue(packetsPerSecond, /* countsOverhead= */ true);
        raftFlows =
                Stream.generate(PacketQueue.Flow::new).limit(2L * followerCount).toList();
    }

    /** Returns the packets that the node has sent and received since {@link #limitPacketRate}. */
    public long getPacketCount() {
        return packetQueue == null ? 0 : packetQueue.getPacketCount();
    }

    /** Starts or schedules the round of replication of the entries that follow, as the real node does. */
    void flushAppends(Scheduler scheduler, boolean isUrgent) {
        long nowNanos = scheduler.getNanos();
        if (raftFlows.isEmpty() || raftRoundNanos == nowNanos || (raftRoundNanos > nowNanos && !isUrgent)) {
            return;
        }
        long startNanos = isUrgent ? nowNanos : Math.max(nowNanos, raftRoundNanos + ReplicatedLog.GROUP_INTERVAL_NANOS);
        raftRoundNanos = startNanos;
        scheduler.scheduleAfter(startNanos - nowNanos, () -> {
            if (raftRoundNanos == startNanos) {
                enqueueRaftPackets(startNanos);
            }
        });
    }

    /** Returns how long an entry waits for its round of replication, and for that round's packets. */
    long getRaftDelayNanos(long nowNanos) {
        return Math.max(0, raftRoundNanos - nowNanos) + raftQueueNanos;
    }

    private void enqueueRaftPackets(long nowNanos) {
        long departureNanos = nowNanos;
        for (PacketQueue.Flow flow : raftFlows) {
            departureNanos = Objects.requireNonNull(packetQueue).enqueueMessage(flow, nowNanos);
        }
        // The append and its acknowledgement pass the queue one after the other.
        raftQueueNanos = 2 * (departureNanos - nowNanos);
    }

    /** Adds {@code delay} to each packet between this node and a wallet replica. */
    public void setExtraWalletDelay(Duration delay) {
        extraWalletDelayNanos = delay.toNanos();
    }

    public boolean isUp() {
        return process != null;
    }

    /** Returns the running process; the node must be up. */
    public SimulatedProcess getProcess() {
        return Objects.requireNonNull(process, name);
    }

    boolean isResponsive() {
        return process != null && !process.isPaused();
    }

    /** Describes the node without an incarnation, whether or not it is up. */
    public NodeInfo getLocation() {
        return createInfo(0);
    }

    NodeInfo createInfo(long incarnation) {
        return new NodeInfo(role, name, incarnation, hostId, zone, name, "");
    }

    @Override
    public String toString() {
        return name;
    }

    public void setWallOffsetMillis(long offsetMillis) {
        wallOffsetMillis = offsetMillis;
    }
}
