package com.saltmarsh.simulator.check;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.simulator.cluster.CheckFailure;
import com.saltmarsh.simulator.cluster.ClusterObserver;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import com.saltmarsh.simulator.cluster.SimulatedProcess;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** Derives the floors from the committed commands, independently of the ledger's own table. */
final class RegisteredFloors implements ClusterObserver {
    /** The numbers of hosts and zones that must have a copy. */
    record Floor(long hostCount, long zoneCount) {
        Floor selectLower(Floor other) {
            return new Floor(Math.min(hostCount, other.hostCount), Math.min(zoneCount, other.zoneCount));
        }

        /** A host without a zone counts as a zone of its own. */
        boolean isMetBy(Collection<NodeInfo> holders) {
            return countDistinct(holders, NodeInfo::hostId) >= hostCount
                    && countDistinct(holders, node -> node.zone().isEmpty() ? node.hostId() : node.zone()) >= zoneCount;
        }
    }

    record Floors(Floor bid, Floor store) {}

    private final SimulatedCluster cluster;
    private final Map<String, NodeInfo> nodesByName = new HashMap<>();
    private final Set<String> drainedNames = new HashSet<>();
    private final NavigableMap<Long, Floors> floorsByLogIndex = new TreeMap<>();

    RegisteredFloors(SimulatedCluster cluster) {
        this.cluster = cluster;
        floorsByLogIndex.put(0L, computeFloors());
    }

    @Override
    public void onDrainStart(SimulatedProcess process) {
        drainedNames.add(process.getInfo().name());
    }

    @Override
    public void onCommit(Command command, CommandResult result) {
        if (result instanceof CommandResult.Refused) {
            return;
        }
        switch (command) {
            case AdminCommand.RegisterNode register -> addNode(register.node());
            case LeaderCommand.OpenLease open -> addNode(open.terms().gateway());
            case LeaderCommand.OpenStream open -> addNode(open.bidder());
            case LeaderCommand.RegisterBidder register -> addNode(register.bidder());
            case LeaderCommand.DeregisterBidder deregister
            when !hasOtherIncarnation(deregister.bidder()) ->
                removeDrainedNode(deregister.bidder().name());
            // The next process of that name can open a lease while the drain is being confirmed.
            case LeaderCommand.DeregisterGateway deregister
            when !hasLease(deregister.name()) -> removeDrainedNode(deregister.name());
            case AdminCommand.RemoveNode remove -> nodesByName.remove(remove.name());
            case AdminCommand.ForgetLocation forget ->
                nodesByName.values().removeIf(node -> node.role() != Role.WALLET && forget.containsNode(node));
            default -> {
                return;
            }
        }
        floorsByLogIndex.put(cluster.getLedger().getAppliedIndex(), computeFloors());
    }

    private boolean hasLease(String gatewayName) {
        return cluster.getLedger().getLeaseTable().getLeases().stream()
                .anyMatch(lease -> lease.getTerms().gateway().name().equals(gatewayName));
    }

    private boolean hasOtherIncarnation(NodeInfo bidder) {
        return cluster.getLedger().getLeaseTable().getLeases().stream()
                .flatMap(lease -> lease.getStreams().stream())
                .anyMatch(stream -> stream.getBidder().name().equals(bidder.name())
                        && stream.getBidder().incarnation() != bidder.incarnation());
    }

    private void addNode(NodeInfo node) {
        nodesByName.put(node.name(), node);
    }

    private void removeDrainedNode(String name) {
        if (!drainedNames.contains(name)) {
            throw new CheckFailure("floor: %s was deregistered without a drain", name);
        }
        nodesByName.remove(name);
    }

    /** Returns the lowest floors that have been in force since the entry at {@code logIndex}. */
    Floors findLowestFloors(long logIndex) {
        return floorsByLogIndex.tailMap(floorsByLogIndex.floorKey(logIndex), true).values().stream()
                .reduce((first, second) -> new Floors(
                        first.bid().selectLower(second.bid()), first.store().selectLower(second.store())))
                .orElseThrow();
    }

    private Floors computeFloors() {
        boolean replicasSpanZones = spansThreeZones(listNodes(Role.WALLET));
        return new Floors(
                new Floor(
                        Math.min(2, countDistinct(listNodes(Role.GATEWAY, Role.BIDDER), NodeInfo::hostId)),
                        replicasSpanZones && spansThreeZones(listNodes(Role.BIDDER)) ? 2 : 1),
                new Floor(
                        Math.min(2, countDistinct(listNodes(Role.GATEWAY, Role.WALLET), NodeInfo::hostId)),
                        replicasSpanZones ? 2 : 1));
    }

    List<NodeInfo> listNodes(Role... roles) {
        return nodesByName.values().stream()
                .filter(node -> List.of(roles).contains(node.role()))
                .toList();
    }

    private static boolean spansThreeZones(List<NodeInfo> nodes) {
        return countDistinct(
                        nodes.stream().filter(node -> !node.zone().isEmpty()).toList(), NodeInfo::zone)
                >= 3;
    }

    private static long countDistinct(Collection<NodeInfo> nodes, Function<NodeInfo, String> getLocation) {
        return nodes.stream().map(getLocation).distinct().count();
    }
}
