package com.saltmarsh.simulator.cluster;

import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What outlives a process: its name, which is also its address, its host and its disk. */
public final class SimulatedNode {
    /** The entries of this interval share their packets. */
    private static final long RAFT_BATCH_INTERVAL_NANOS = 1_000_000;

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

    private long nextRaftBatchNanos;
    private long raftDelayNanos;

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

    /** The Raft packets of a leader with {@code followerCount} followers count against the limit. */
    public void limitPacketRate(int packetsPerSecond, int followerCount) {
        packetQueue = new PacketQueue(packetsPerSecond);
        raftFlows =
                Stream.generate(PacketQueue.Flow::new).limit(2L * followerCount).toList();
    }

    /** Adds the packets that replicate a log entry, and returns their delay in the node's queue. */
    long enqueueRaftPackets(long nowNanos) {
        if (raftFlows.isEmpty() || nowNanos < nextRaftBatchNanos) {
            return raftDelayNanos;
        }
        nextRaftBatchNanos = nowNanos + RAFT_BATCH_INTERVAL_NANOS;
        long departureNanos = nowNanos;
        for (PacketQueue.Flow flow : raftFlows) {
            departureNanos = Objects.requireNonNull(packetQueue).enqueueMessage(flow, nowNanos);
        }
        // The append and its acknowledgement pass the queue one after the other.
        raftDelayNanos = 2 * (departureNanos - nowNanos);
        return raftDelayNanos;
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
