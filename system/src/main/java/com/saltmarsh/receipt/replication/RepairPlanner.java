package com.saltmarsh.receipt.replication;

import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.replication.Inventory.Part;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;

/** Decides which records need another copy, and which store makes it. */
final class RepairPlanner {
    private RepairPlanner() {}

    /** What one store fetches in one round. */
    record Transfer(NodeInfo source, List<Extent> extents) {}

    /** Returns whether one disk holds all copies of {@code part}, or one host or zone does although there are others. */
    static boolean isUnderReplicated(Part part, Collection<NodeInfo> stores) {
        List<NodeInfo> holders = part.holders();
        if (part.isArchived()) {
            return false;
        }
        return holders.size() == 1
                || (holders.size() > 1
                        && findLowestRank(holders.getFirst(), holders) > findLowestRank(holders.getFirst(), stores));
    }

    /**
     * Returns one round's transfers by target. A store is the source of at most one and the target of at most one, so
     * the rate limit of a transfer is also that of a node. {@code failedAddresses} are used only as a last resort.
     */
    static Map<NodeInfo, Transfer> planTransfers(
            List<Part> parts, Collection<NodeInfo> stores, Set<String> failedAddresses) {
        Map<NodeInfo, Transfer> transfers = new LinkedHashMap<>();
        Set<NodeInfo> busySources = new HashSet<>();
        for (Part part : parts) {
            NodeInfo source = part.holders().getFirst();
            int currentRank = findLowestRank(source, part.holders());
            boolean canLowerRank = findLowestRank(source, stores) < currentRank;
            Optional<NodeInfo> target = stores.stream()
                    .filter(store -> !part.holders().contains(store))
                    .filter(store -> !canLowerRank || source.rankSharedFailure(store) < currentRank)
                    .min(Comparator.comparing((NodeInfo store) -> failedAddresses.contains(store.peerAddress()))
                            .thenComparing(store -> store.role() == NodeInfo.Role.WALLET)
                            .thenComparingInt(source::rankSharedFailure)
                            // Rendezvous hashing spreads the sources, and keeps each one's target between rounds.
                            .thenComparingLong(store ->
                                    new SplittableRandom(Objects.hash(source.name(), store.name())).nextLong()));
            if (target.isEmpty()) {
                continue;
            }
            if (!transfers.containsKey(target.get()) && busySources.add(source)) {
                transfers.put(target.get(), new Transfer(source, new ArrayList<>()));
            }
            Transfer transfer = transfers.get(target.get());
            if (transfer != null && transfer.source().equals(source)) {
                transfer.extents().add(part.extent());
            }
        }
        return transfers;
    }

    private static int findLowestRank(NodeInfo source, Collection<NodeInfo> stores) {
        return stores.stream().mapToInt(source::rankSharedFailure).min().orElseThrow();
    }
}
