package com.saltmarsh.simulator.cluster;

import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What outlives a process: its name, which is also its address, its host and its disk. */
public final class SimulatedNode {
    private final Role role;
    private final String name;
    private final String hostId;
    private final SimulatedDisk disk = new SimulatedDisk();

    @Nullable
    SimulatedProcess process;

    /** Null if the node's packet rate is unlimited. */
    @Nullable
    PacketQueue packetQueue;

    long extraWalletDelayNanos;

    SimulatedNode(Role role, String name, String hostId) {
        this.role = role;
        this.name = name;
        this.hostId = hostId;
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

    public void limitPacketRate(int packetsPerSecond) {
        packetQueue = new PacketQueue(packetsPerSecond);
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

    NodeInfo createInfo(long incarnation) {
        return new NodeInfo(role, name, incarnation, hostId, "", role == Role.BIDDER ? "" : name, "");
    }

    @Override
    public String toString() {
        return name;
    }
}
