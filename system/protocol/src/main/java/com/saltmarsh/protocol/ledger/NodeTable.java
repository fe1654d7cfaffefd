package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.ledger.CommandResult.Refused;
import com.saltmarsh.protocol.model.NodeInfo;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The registered wallet replicas and gateways, and the {@link ClusterHistory}. */
final class NodeTable {
    private final Map<String, NodeInfo> nodes = new TreeMap<>();
    private final Set<String> unadmittedNames = new TreeSet<>();
    private long clusterId;
    private long revision;
    private boolean hasRemovedGateway;
    private boolean isComplete;
    private List<ClusterHistory.Restore> restores = List.of();

    NodeTable(List<NodeInfo> nodes, ClusterHistory history) {
        nodes.forEach(node -> this.nodes.put(node.name(), node));
        setHistory(history);
    }

    Collection<NodeInfo> getNodes() {
        return Collections.unmodifiableCollection(nodes.values());
    }

    @Nullable
    NodeInfo findNode(String name) {
        return nodes.get(name);
    }

    /** Refuses {@code node} if its name is registered for another role. */
    @Nullable
    Refused checkName(NodeInfo node) {
        NodeInfo holder = nodes.get(node.name());
        return holder == null || holder.role() == node.role()
                ? null
                : new CommandResult.Refused(
                        CommandResult.Reason.WRONG_STATE,
                        "refused name=%s at %s, because it belongs to the node with role=%s at %s"
                                .formatted(node.name(), node.peerAddress(), holder.role(), holder.peerAddress()));
    }

    CommandResult registerReplica(AdminCommand.RegisterNode command, int formatVersion) {
        NodeInfo node = command.node();
        Refused refusal = formatVersion >= 3 ? checkName(node) : null;
        if (refusal == null) {
            refusal = checkIncarnation(nodes.getOrDefault(node.name(), node), command.expectedIncarnation());
        }
        if (refusal != null) {
            return refusal;
        }
        putNode(node, /* needsAdmission= */ false);
        return new CommandResult.Applied();
    }

    /** Refuses a removal that a restart of its node has overtaken. */
    @Nullable
    Refused checkRemoval(AdminCommand.RemoveNode command) {
        NodeInfo node = nodes.get(command.name());
        return node == null ? null : checkIncarnation(node, command.expectedIncarnation());
    }

    private static @Nullable Refused checkIncarnation(NodeInfo node, long expectedIncarnation) {
        return expectedIncarnation == 0 || expectedIncarnation == node.incarnation()
                ? null
                : new Refused(
                        CommandResult.Reason.VERSION_MISMATCH,
                        "node %s has registered again since its version was read, so nothing was changed"
                                .formatted(node.name()));
    }

    ClusterHistory getHistory() {
        return new ClusterHistory(
                clusterId, revision, List.copyOf(unadmittedNames), hasRemovedGateway, restores, isComplete);
    }

    void setHistory(ClusterHistory history) {
        clusterId = history.clusterId();
        revision = history.revision();
        unadmittedNames.clear();
        unadmittedNames.addAll(history.unadmittedNames());
        hasRemovedGateway = history.hasRemovedGateway();
        restores = history.restores();
        isComplete = history.isComplete();
    }

    void markHistoryIncomplete() {
        isComplete = false;
    }

    void putNode(NodeInfo node, boolean needsAdmission) {
        if (nodes.put(node.name(), node) == null && needsAdmission) {
            unadmittedNames.add(node.name());
        }
    }

    /** A cluster's first and only gateway does not count, because a restore never trusts its list. */
    boolean isLastOfSeveralGateways(String name) {
        return hasRemovedGateway
                && nodes.values().stream()
                        .filter(node -> node.role() == NodeInfo.Role.GATEWAY && !unadmittedNames.contains(node.name()))
                        .map(NodeInfo::name)
                        .toList()
                        .equals(List.of(name));
    }

    /** Returns whether the node was registered. */
    boolean removeNode(String name, boolean changesHistory) {
        NodeInfo node = nodes.remove(name);
        boolean wasAdmitted = !unadmittedNames.remove(name);
        if (node != null && node.role() == NodeInfo.Role.GATEWAY && changesHistory) {
            revision++;
            hasRemovedGateway |= wasAdmitted;
        }
        return node != null;
    }

    CommandResult admitGateways(AdminCommand.AdmitGateways command) {
        if (command.expectedRevision() != revision) {
            return new CommandResult.Refused(
                    CommandResult.Reason.SUPERSEDED,
                    "the gateways have revision=%d, not expectedRevision=%d"
                            .formatted(revision, command.expectedRevision()));
        }
        clusterId = clusterId == 0 ? command.clusterId() : clusterId;
        revision++;
        command.names().forEach(unadmittedNames::remove);
        return new CommandResult.Applied();
    }
}
