package com.saltmarsh.simulator.cluster;

import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import java.util.Map;
import java.util.TreeMap;

/** Counts the messages that the nodes of one role receive, by type. */
public final class MessageCounter implements ClusterObserver {
    private final Role role;
    private final Map<String, Long> counts = new TreeMap<>();

    public MessageCounter(Role role) {
        this.role = role;
    }

    @Override
    public void onMessageReceived(SimulatedProcess receiver, Message message) {
        if (receiver.node.getRole() == role) {
            counts.merge(message.getClass().getSimpleName(), 1L, Long::sum);
        }
    }

    public Map<String, Long> getCounts() {
        return new TreeMap<>(counts);
    }
}
