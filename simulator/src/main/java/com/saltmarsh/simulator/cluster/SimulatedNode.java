package com.saltmarsh.simulator.cluster;

import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.NodeInfo.Role;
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
