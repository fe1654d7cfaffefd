package com.saltmarsh.receipt.replication;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.ArchiveIndex;
import com.saltmarsh.protocol.ledger.ArchiveLayout;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.storage.ArchiveEvidence;
import com.saltmarsh.receipt.storage.SegmentArchiver;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Lists the archive, and finds the change that makes the ledger's index agree with it. */
public final class ArchiveRescan {
    /** The keys that a rescan may add to the index: all with {@code clusterId}, and the legacy keys of {@code legacyExtents}. */
    public record OwnedKeys(long clusterId, List<Extent> legacyExtents) {}

    private record Contents(List<Extent> scopedExtents, List<Extent> legacyExtents) {}

    private final LedgerView ledger;
    private final OwnedKeys ownedKeys;
    private final StoreClients clients;
    private final Runnable cancellationCheck;

    /** {@code ledger} must be a private copy. {@code cancellationCheck} runs before each page, and throws to end the rescan. */
    public ArchiveRescan(LedgerView ledger, OwnedKeys ownedKeys, StoreClients clients, Runnable cancellationCheck) {
        this.ledger = ledger;
        this.ownedKeys = ownedKeys;
        this.clients = clients;
        this.cancellationCheck = cancellationCheck;
    }

    /**
     * Returns the change, or nothing if no node has an archive.
     *
     * @param allowEmpty accepts an archive without any trace of the indexed records
     * @param adoptLegacyKeys the operator states that every legacy key belongs to this cluster
     */
    public Optional<AdminCommand.UpdateArchive> findChange(boolean allowEmpty, boolean adoptLegacyKeys)
            throws IOException {
        Inventory inventory = clients.fetchInventory(ledger, ArchiveCoordinator.REQUEST_TIMEOUT);
        List<NodeInfo> stores = ArchiveCoordinator.sortByHealth(inventory);
        if (stores.isEmpty()) {
            return Optional.empty();
        }
        Set<Long> leaseIds = listLeaseIds(inventory);
        List<Extent> ownedLegacyExtents = adoptLegacyKeys
                ? leaseIds.stream()
                        .map(leaseId -> new Extent(leaseId, 1, Long.MAX_VALUE - 1))
                        .toList()
                : ownedKeys.legacyExtents();
        Contents found = listFirstNonEmptyArchive(
                allowEmpty ? stores : selectMountedStores(stores), leaseIds, ownedLegacyExtents);
        return Optional.of(createUpdate(found, inventory));
    }

    private AdminCommand.UpdateArchive createUpdate(Contents found, Inventory inventory) {
        ArchiveIndex index = ledger.getArchiveIndex();
        List<Extent> confirmed = Extent.mergeExtents(
                Extent.intersectExtents(index.scopedExtents(), found.scopedExtents()),
                Extent.intersectExtents(index.listLegacyExtents(), found.legacyExtents()));
        // A listed object can be a failed upload, so a node that has its records compares them first. A restore needs
        // the whole index.
        List<Extent> stored = ledger.getPendingRestore().isPending()
                ? List.of()
                : inventory.extentsByStore().values().stream()
                        .flatMap(extents -> extents.stored().stream())
                        .toList();
        List<Extent> added = Extent.subtractExtents(
                Extent.subtractExtents(Extent.mergeExtents(found.scopedExtents(), found.legacyExtents()), stored),
                Extent.mergeExtents(confirmed, ledger.getPrunedReceipts().listExtents()));
        return new AdminCommand.UpdateArchive(
                added,
                Extent.subtractExtents(index.extents(), Extent.mergeExtents(confirmed, added)),
                index.removalCount(),
                ownedKeys.clusterId(),
                // An owned legacy object was compared before it was indexed, unlike a scoped one that is only listed.
                Extent.subtractExtents(added, found.legacyExtents()));
    }

    private Set<Long> listLeaseIds(Inventory inventory) {
        Set<Long> leaseIds = new TreeSet<>(inventory.findLastPositions().keySet());
        ledger.getArchivedExtents().forEach(extent -> leaseIds.add(extent.leaseId()));
        ledger.getLeaseTable().getClosedStreams().forEach(stream -> leaseIds.add(stream.leaseId()));
        ledger.getLeaseTable()
                .getClosedStreamTable()
                .getArchive()
                .backupPositions()
                .forEach(log -> leaseIds.add(log.leaseId()));
        return leaseIds;
    }

    /** Returns the stores that find the latest objects, or else any indexed ones, or all if each finds the storage that has lost them. */
    private List<NodeInfo> selectMountedStores(List<NodeInfo> stores) throws IOException {
        var evidence = new ArchiveEvidence(ArchiveCoordinator.listUnprunedExtents(ledger), List.of(), "");
        if (evidence.equals(ArchiveEvidence.NONE)) {
            return stores;
        }
        var latestEvidence =
                new ArchiveEvidence(evidence.indexedExtents(), ArchiveCoordinator.listLatestExtents(ledger), "");
        ArchiveLayout layout = ArchiveLayout.of(ledger);
        for (StoreMessage.CheckArchive check : List.of(
                new StoreMessage.CheckArchive(layout, latestEvidence, false),
                new StoreMessage.CheckArchive(layout, evidence, false),
                new StoreMessage.CheckArchive(layout, evidence, true))) {
            cancellationCheck.run();
            Set<NodeInfo> mounted = ArchiveCoordinator.checkArchives(stores, clients, check);
            if (mounted.size() >= (check.allowLostObjects() ? stores.size() : 1)) {
                return List.copyOf(mounted);
            }
        }
        throw new IOException(
                "no node finds any of the archived records, and `saltmarsh receipts status` shows why; mount the archive, or if all of it is lost, run rescan-archive with allow_incomplete");
    }

    /** An empty listing can be that of a mount point, so it counts only if all {@code stores} agree. */
    private Contents listFirstNonEmptyArchive(
            List<NodeInfo> stores, Set<Long> leaseIds, List<Extent> ownedLegacyExtents) throws IOException {
        Set<Long> legacyLeaseIds =
                new TreeSet<>(ownedLegacyExtents.stream().map(Extent::leaseId).toList());
        for (NodeInfo store : stores) {
            List<Extent> scoped = listExtents(store, leaseIds, /* isLegacy= */ false);
            List<Extent> legacy = Extent.intersectExtents(
                    listExtents(store, legacyLeaseIds, /* isLegacy= */ true), ownedLegacyExtents);
            if (!scoped.isEmpty() || !legacy.isEmpty()) {
                return new Contents(scoped, legacy);
            }
        }
        return new Contents(List.of(), List.of());
    }

    private List<Extent> listExtents(NodeInfo store, Set<Long> leaseIds, boolean isLegacy) throws IOException {
        List<Extent> extents = new ArrayList<>();
        for (long leaseId : leaseIds) {
            String afterName = "";
            do {
                cancellationCheck.run();
                SegmentArchiver.Listing listing = clients.getClient(store)
                        .sendRequest(
                                new StoreMessage.ListArchive(ownedKeys.clusterId(), isLegacy, leaseId, afterName),
                                StoreMessage.ArchiveListing.class,
                                ArchiveCoordinator.TASK_TIMEOUT)
                        .listing();
                extents.addAll(listing.extents());
                afterName = listing.lastName();
            } while (!afterName.isEmpty());
        }
        return extents;
    }
}
