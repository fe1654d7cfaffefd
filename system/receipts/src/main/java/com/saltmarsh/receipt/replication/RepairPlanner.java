package com.saltmarsh.receipt.replication;

import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.CopyPlacement;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.replication.Inventory.Part;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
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
public final class RepairPlanner {
    private RepairPlanner() {}

    /** What one store fetches in one round. */
    record Transfer(NodeInfo source, List<Extent> extents) {}

    /** The ledger keeps no terms of closed leases, so all records follow the most demanding of the others. */
    public static int computeHostCount(LedgerView ledger) {
        return ledger.getLeaseTable().getLeases().stream()
                .mapToInt(
                        lease -> CopyPlacement.computeHostCount(lease.getTerms().witnesses()))
                .max()
                .orElse(CopyPlacement.HOST_COUNT);
    }

    /** Returns whether {@code part} has one copy, or {@link CopyPlacement} calls for a further one on {@code stores}. */
    static boolean isUnderReplicated(Part part, Collection<NodeInfo> stores, int hostCount) {
        List<NodeInfo> holders = part.holders();
        if (part.isArchived() || holders.isEmpty()) {
            return false;
        }
        return holders.size() == 1
                || CopyPlacement.selectNextStore(holders, stores, hostCount).isPresent();
    }

    /**
     * Returns one round's transfers by target. A store is the source of at most one and the target of at most one, so
     * the rate limit of a transfer is also that of a node. {@code failedAddresses} are used only as a last resort.
     * The parts on the fewest hosts come first. A part's source is its holder with the fewest failed transfers.
     */
    static Map<NodeInfo, Transfer> planTransfers(
            List<Part> parts,
            Collection<NodeInfo> stores,
            int hostCount,
            Set<String> failedAddresses,
            Map<String, Integer> failureCountsBySource) {
        Map<NodeInfo, Transfer> transfers = new LinkedHashMap<>();
        Set<NodeInfo> busySources = new HashSet<>();
        for (Part part : parts.stream()
                .sorted(Comparator.comparingInt(each -> CopyPlacement.countHosts(each.holders())))
                .toList()) {
            NodeInfo source = Collections.min(
                    part.holders(),
                    Comparator.comparingInt(holder -> failureCountsBySource.getOrDefault(holder.peerAddress(), 0)));
            // Rendezvous hashing spreads the sources, and keeps each one's target between rounds.
            List<NodeInfo> candidates = stores.stream()
                    .sorted(Comparator.comparingLong(
                            store -> new SplittableRandom(Objects.hash(source.name(), store.name())).nextLong()))
                    .toList();
            List<NodeInfo> workingCandidates = candidates.stream()
                    .filter(store -> !failedAddresses.contains(store.peerAddress()))
                    .toList();
            Optional<NodeInfo> target = CopyPlacement.selectNextStore(part.holders(), workingCandidates, hostCount)
                    .or(() -> CopyPlacement.selectNextStore(part.holders(), candidates, hostCount));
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
}
