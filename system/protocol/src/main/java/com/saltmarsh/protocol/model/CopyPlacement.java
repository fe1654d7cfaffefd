package com.saltmarsh.protocol.model;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Where the copies of a receipt belong: on at least {@link #HOST_COUNT} hosts and in two zones, as far as the stores allow, and on
 * two stores even if there is only one host. One copy is on a gateway, because a restore follows the loss of the replicas'
 * disks. A gateway's backups and the leader's repair both follow this rule.
 */
public final class CopyPlacement {
    /** One copy survives the loss of any two hosts. */
    public static final int HOST_COUNT = 3;

    private CopyPlacement() {}

    /** Returns on how many hosts a receipt must be to survive the losses that {@code witnesses} cover. */
    public static int computeHostCount(WitnessPolicy witnesses) {
        return Math.max(HOST_COUNT, witnesses.ackCount() + 2);
    }

    /**
     * Returns the candidate whose copy protects most against the failures of {@code holders}, or nothing if none adds
     * protection. Among equals, a gateway precedes a wallet replica, whose disk serves the Raft log; then a further zone
     * counts, and then the order of {@code candidates}.
     */
    public static Optional<NodeInfo> selectNextStore(
            List<NodeInfo> holders, Collection<NodeInfo> candidates, int hostCount) {
        int currentScore = scoreProtection(holders, hostCount);
        return candidates.stream()
                .filter(store -> holders.stream()
                        .noneMatch(holder -> holder.peerAddress().equals(store.peerAddress())))
                .filter(store -> scoreProtection(holders, store, hostCount) > currentScore)
                .min(Comparator.comparingInt((NodeInfo store) -> -scoreProtection(holders, store, hostCount))
                        .thenComparing(store -> store.role() == NodeInfo.Role.WALLET)
                        .thenComparingInt(store -> holders.stream()
                                .mapToInt(store::rankSharedFailure)
                                .sum()));
    }

    public static int countHosts(Collection<NodeInfo> nodes) {
        return (int) nodes.stream().map(NodeInfo::hostId).distinct().count();
    }

    private static int scoreProtection(List<NodeInfo> holders, NodeInfo addedStore, int hostCount) {
        List<NodeInfo> stores = new ArrayList<>(holders);
        stores.add(addedStore);
        return scoreProtection(stores, hostCount);
    }

    private static int scoreProtection(List<NodeInfo> holders, int hostCount) {
        boolean spansZones = holders.stream().anyMatch(store -> store.rankSharedFailure(holders.getFirst()) == 0);
        boolean hasGateway = holders.stream().anyMatch(store -> store.role() == NodeInfo.Role.GATEWAY);
        return (hasGateway ? 1 : 0)
                + Math.min(2, holders.size())
                + Math.min(hostCount, countHosts(holders))
                + (spansZones ? 1 : 0);
    }
}
