package com.saltmarsh.receipt.replication;

import com.saltmarsh.protocol.ledger.ArchiveLayout;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.ClosedStream;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.CopyPlacement;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.NodeInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What each reachable receipt store held when it was asked. */
public record Inventory(Map<NodeInfo, StoreMessage.Extents> extentsByStore) {
    /** An extent, and the stores that can read all of it from their disk or the archive. No other can read any of it. */
    public record Part(Extent extent, List<NodeInfo> holders, boolean isArchived, ArchiveLayout archiveLayout) {
        /** Creates a part that is never read from the archive. */
        public Part(Extent extent, List<NodeInfo> holders, boolean isArchived) {
            this(extent, holders, isArchived, ArchiveLayout.NONE);
        }
    }

    private record StoredExtent(Extent extent, List<NodeInfo> stores, boolean isArchived) {}

    /** Returns the stores that were started with an archive. */
    public List<NodeInfo> listArchiveStores() {
        return extentsByStore.entrySet().stream()
                .filter(entry -> entry.getValue().hasArchive())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns the highest position of each log, by lease id. */
    public NavigableMap<Long, Long> findLastPositions() {
        NavigableMap<Long, Long> positions = new TreeMap<>();
        extentsByStore.values().stream()
                .flatMap(extents -> extents.stored().stream())
                .forEach(extent -> positions.merge(extent.leaseId(), extent.lastPosition(), Math::max));
        return positions;
    }

    /**
     * Splits all unpruned records into parts, ordered by lease and position. A part without holders is a gap in a log,
     * or a missing end, that {@code ledger} relies on and has not accepted as lost.
     * The ledger must have been read before this inventory.
     */
    public List<Part> listParts(LedgerView ledger) {
        Map<Long, List<StoredExtent>> storedByLease = new HashMap<>();
        extentsByStore.forEach((store, extents) -> {
            for (Extent extent : extents.stored()) {
                storedByLease
                        .computeIfAbsent(extent.leaseId(), _ -> new ArrayList<>())
                        .add(new StoredExtent(extent, List.of(store), false));
            }
        });
        Map<Long, Long> lastPositions = new TreeMap<>();
        List<NodeInfo> archiveStores = listArchiveStores();
        for (Extent extent : ledger.getArchivedExtents()) {
            storedByLease
                    .computeIfAbsent(extent.leaseId(), _ -> new ArrayList<>())
                    .add(new StoredExtent(extent, archiveStores, true));
            lastPositions.merge(extent.leaseId(), extent.lastPosition(), Math::max);
        }
        Set<Long> neededLeaseIds = new HashSet<>();
        for (CellLease lease : ledger.getLeaseTable().getLeases()) {
            lastPositions.merge(lease.getId(), lease.getProgress().logPosition(), Math::max);
            if (!lease.isOpen()) {
                neededLeaseIds.add(lease.getId());
            }
        }
        ledger.getLeaseTable()
                .getClosedStreamTable()
                .getArchive()
                .backupPositions()
                .forEach(log -> lastPositions.merge(log.leaseId(), log.position(), Math::max));
        for (ClosedStream stream : ledger.getLeaseTable().getClosedStreams()) {
            // The ledger has whatever the backup had not acknowledged, from the bidder or as pending receipts.
            if (stream.replicated() || stream.closer() == ClosedStream.Closer.QUORUM_FENCE) {
                lastPositions.merge(stream.leaseId(), stream.backupPosition(), Math::max);
            } else {
                lastPositions.merge(stream.leaseId(), stream.logPosition(), Math::max);
                // A log that settled its lease was whole, whatever a damaged copy suggests.
                if (stream.closer() != ClosedStream.Closer.LOG) {
                    neededLeaseIds.add(stream.leaseId());
                }
            }
        }
        extentsByStore.values().stream()
                .flatMap(extents -> extents.damagedLogs().stream())
                .filter(log -> neededLeaseIds.contains(log.leaseId()))
                .forEach(log -> lastPositions.merge(log.leaseId(), log.lastPosition(), Math::max));
        Map<Long, Long> requiredPositions = new HashMap<>(lastPositions);
        requiredPositions.keySet().retainAll(findRecoveredLeaseIds(ledger));
        findLastPositions().forEach((leaseId, position) -> lastPositions.merge(leaseId, position, Math::max));
        Map<Long, Long> prunedPositions = ledger.getPrunedReceipts().mapPositionsByLease();
        List<Part> parts = new ArrayList<>();
        ArchiveLayout archiveLayout = ArchiveLayout.of(ledger);
        lastPositions.forEach((leaseId, lastPosition) -> {
            var log = new Extent(leaseId, prunedPositions.getOrDefault(leaseId, 0L) + 1, lastPosition);
            splitLog(log, storedByLease.getOrDefault(leaseId, List.of()), archiveLayout, parts);
        });
        if (reachesBackupOfEveryRecord(ledger)) {
            parts.removeIf(part -> part.holders().isEmpty()
                    && part.extent().firstPosition()
                            > requiredPositions.getOrDefault(part.extent().leaseId(), Long.MAX_VALUE));
        }
        return omitAcceptedLoss(parts, ledger.getDailySpend().acceptedLoss().extents());
    }

    /** As in {@link #splitLog}, an opening record alone is no gap. */
    private static List<Part> omitAcceptedLoss(List<Part> parts, List<Extent> lostExtents) {
        return parts.stream()
                .flatMap(part -> !part.holders().isEmpty() || part.isArchived()
                        ? Stream.of(part)
                        : Extent.subtractExtents(List.of(part.extent()), lostExtents).stream()
                                .filter(extent -> extent.lastPosition() > 1)
                                .map(extent -> new Part(extent, List.of(), false)))
                .toList();
    }

    /** Returns those of {@code stores} that did not answer. */
    public List<NodeInfo> listUnreachableStores(Collection<NodeInfo> stores) {
        Set<String> names = extentsByStore.keySet().stream().map(NodeInfo::name).collect(Collectors.toSet());
        return stores.stream().filter(store -> !names.contains(store.name())).toList();
    }

    /** The ledger's backupPosition lags, so the backups can hold later records that bidders have released. */
    public boolean reachesBackupOfEveryRecord(LedgerView ledger) {
        List<NodeInfo> unreachableStores = ledger.getNodes().stream()
                .filter(store -> !extentsByStore.containsKey(store))
                .toList();
        int backupHostCount = Math.min(CopyPlacement.HOST_COUNT, CopyPlacement.countHosts(ledger.getNodes())) - 1;
        return unreachableStores.isEmpty() || CopyPlacement.countHosts(unreachableStores) < backupHostCount;
    }

    /** Returns the closed leases for which the ledger received every receipt that the backup had not acknowledged. */
    private static Set<Long> findRecoveredLeaseIds(LedgerView ledger) {
        Set<Long> recoveredIds = new HashSet<>();
        Set<Long> excludedIds = new HashSet<>();
        for (ClosedStream stream : ledger.getLeaseTable().getClosedStreams()) {
            switch (stream.closer()) {
                case BIDDER, WITNESSES, QUORUM_FENCE -> recoveredIds.add(stream.leaseId());
                case LOG, OPERATOR -> excludedIds.add(stream.leaseId());
                case GATEWAY, UNUSED -> {}
            }
        }
        ledger.getLeaseTable().getLeases().forEach(lease -> excludedIds.add(lease.getId()));
        ledger.getPendingRestore().leases().forEach(lease -> excludedIds.add(lease.id()));
        recoveredIds.removeAll(excludedIds);
        return recoveredIds;
    }

    private static void splitLog(
            Extent log, List<StoredExtent> storedExtents, ArchiveLayout archiveLayout, List<Part> parts) {
        long position = log.firstPosition();
        while (position <= log.lastPosition()) {
            long lastPosition = log.lastPosition();
            Set<NodeInfo> holders = new LinkedHashSet<>();
            boolean isArchived = false;
            for (StoredExtent stored : storedExtents) {
                if (stored.extent().containsPosition(log.leaseId(), position)) {
                    holders.addAll(stored.stores());
                    isArchived |= stored.isArchived();
                    lastPosition = Math.min(lastPosition, stored.extent().lastPosition());
                } else if (stored.extent().firstPosition() > position) {
                    lastPosition = Math.min(lastPosition, stored.extent().firstPosition() - 1);
                }
            }
            // An opening record alone holds no bid, so its loss is no gap.
            if (!holders.isEmpty() || lastPosition > 1) {
                parts.add(new Part(
                        new Extent(log.leaseId(), position, lastPosition),
                        List.copyOf(holders),
                        isArchived,
                        archiveLayout));
            }
            position = lastPosition + 1;
        }
    }
}
