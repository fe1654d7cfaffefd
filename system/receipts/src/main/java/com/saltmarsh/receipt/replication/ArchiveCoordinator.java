package com.saltmarsh.receipt.replication;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.ArchiveLayout;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.replication.Inventory.Part;
import com.saltmarsh.receipt.storage.ArchiveEvidence;
import com.saltmarsh.receipt.storage.LedgerIdentity;
import com.saltmarsh.receipt.storage.SegmentArchiver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * On the wallet leader, has one node upload each old record, and keeps the ledger's index of the archive. The segment
 * with a log's last record stays on the nodes, because recovery and restores need it as proof of the log's end.
 */
public final class ArchiveCoordinator {
    static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration TASK_DURATION = Duration.ofSeconds(20);
    static final Duration TASK_TIMEOUT = Duration.ofMinutes(1);
    private static final int MAX_EVIDENCE_EXTENT_COUNT = 16;

    /** Nodes delete one round late, so that a scan of a slightly older ledger still finds their segments. */
    private List<Extent> previousArchivedExtents = List.of();

    /** Pruned records of which the archive has nothing left. The index omits what interrupted uploads have stored. */
    private List<Extent> deletedExtents = List.of();

    /** Returns the change to commit, if any. {@code ledger} must be a private copy. */
    public Optional<AdminCommand.UpdateArchive> runRound(LedgerView ledger, StoreClients clients) {
        Inventory inventory = clients.fetchInventory(ledger, REQUEST_TIMEOUT);
        List<NodeInfo> stores = sortByHealth(inventory);
        if (stores.isEmpty()
                || ledger.getPendingRestore().isPending()
                || ArchiveLayout.of(ledger).clusterId() == 0) {
            return Optional.empty();
        }
        List<Extent> indexed = listUnprunedExtents(ledger);
        if (!indexed.isEmpty()
                || checkArchives(
                                        stores,
                                        clients,
                                        new StoreMessage.CheckArchive(ArchiveLayout.NONE, ArchiveEvidence.NONE, false))
                                .size()
                        == stores.size()) {
            return runTasks(
                    ledger,
                    inventory,
                    clients,
                    new ArchiveEvidence(
                            indexed.reversed().stream()
                                    .limit(MAX_EVIDENCE_EXTENT_COUNT)
                                    .toList(),
                            listLatestExtents(ledger),
                            ""));
        }
        return ArchiveProbe.createSharedProbe(ledger, inventory, clients).flatMap(probe -> {
            try (probe) {
                return runTasks(ledger, inventory, clients, probe.toEvidence());
            }
        });
    }

    /** Returns the stores that pass {@code check}. */
    static Set<NodeInfo> checkArchives(List<NodeInfo> stores, StoreClients clients, StoreMessage.CheckArchive check) {
        return clients.sendRequests(stores, _ -> check, StoreMessage.Done.class, TASK_TIMEOUT)
                .keySet();
    }

    static List<Extent> listUnprunedExtents(LedgerView ledger) {
        return Extent.subtractExtents(
                ledger.getArchivedExtents(), ledger.getPrunedReceipts().listExtents());
    }

    static List<Extent> listLatestExtents(LedgerView ledger) {
        return Extent.subtractExtents(
                        ledger.getArchiveIndex().latestExtents(),
                        ledger.getPrunedReceipts().listExtents())
                .reversed()
                .stream()
                .limit(MAX_EVIDENCE_EXTENT_COUNT)
                .toList();
    }

    private Optional<AdminCommand.UpdateArchive> runTasks(
            LedgerView ledger, Inventory inventory, StoreClients clients, ArchiveEvidence evidence) {
        List<NodeInfo> stores = sortByHealth(inventory);
        Map<NodeInfo, List<SegmentArchiver.Upload>> uploads = planUploads(ledger, inventory, stores);
        List<Extent> evictions = ledger.excludeOpeningRecords(previousArchivedExtents);
        previousArchivedExtents = ledger.getArchivedExtents();
        List<Extent> deletions = listPrunedExtents(ledger);
        ArchiveLayout layout = ArchiveLayout.of(ledger);
        Map<NodeInfo, StoreMessage.ArchiveResult> replies = clients.sendRequests(
                stores,
                store -> new StoreMessage.RunArchiveTask(
                        LedgerIdentity.of(ledger),
                        new SegmentArchiver.Task(
                                layout,
                                uploads.getOrDefault(store, List.of()),
                                evictions,
                                store.equals(stores.getFirst()) ? deletions : List.of(),
                                TASK_DURATION.toMillis(),
                                evidence)),
                StoreMessage.ArchiveResult.class,
                TASK_TIMEOUT);
        List<Extent> added = replies.values().stream()
                .flatMap(reply -> reply.result().archivedExtents().stream())
                .toList();
        List<Extent> removed = replies.values().stream()
                .flatMap(reply -> reply.result().deletedExtents().stream())
                .toList();
        deletedExtents = Extent.mergeExtents(deletedExtents, removed);

        return added.isEmpty() && removed.isEmpty()
                ? Optional.empty()
                : Optional.of(new AdminCommand.UpdateArchive(ledger, added, removed));
    }

    /** The order is stable, because two nodes' segments have different boundaries and would be archived with overlaps. */
    static List<NodeInfo> sortByHealth(Inventory inventory) {
        return inventory.listArchiveStores().stream()
                .sorted(Comparator.comparing((NodeInfo store) -> !Objects.requireNonNull(
                                        inventory.extentsByStore().get(store))
                                .archiveFailure()
                                .isEmpty())
                        .thenComparing(store -> store.role() == NodeInfo.Role.WALLET))
                .toList();
    }

    private static Map<NodeInfo, List<SegmentArchiver.Upload>> planUploads(
            LedgerView ledger, Inventory inventory, List<NodeInfo> stores) {
        Map<Long, Long> lastPositions = inventory.findLastPositions();
        Map<NodeInfo, List<SegmentArchiver.Upload>> uploads = new HashMap<>();
        for (Part part : inventory.listParts(ledger)) {
            long leaseId = part.extent().leaseId();
            long maxPosition = lastPositions.getOrDefault(leaseId, 0L) - 1;
            CellLease lease = ledger.getLeaseTable().findLease(leaseId);
            if (lease != null) {
                // Recovery and the backup read the later records from the gateway's disk.
                maxPosition = Math.min(
                        maxPosition,
                        Math.min(
                                lease.getProgress().replayPosition(),
                                lease.getProgress().backupPosition()));
            }
            Optional<NodeInfo> uploader =
                    stores.stream().filter(part.holders()::contains).findFirst();
            if (!part.isArchived()
                    && uploader.isPresent()
                    && leaseId <= ledger.getLeaseTable().getLastId()) {
                uploads.computeIfAbsent(uploader.get(), _ -> new ArrayList<>())
                        .add(new SegmentArchiver.Upload(part.extent(), maxPosition));
            }
        }
        return uploads;
    }

    /** Returns the pruned start of each log of which the archive can still have something. */
    private List<Extent> listPrunedExtents(LedgerView ledger) {
        Map<Long, Long> prunedPositions = ledger.getPrunedReceipts().mapPositionsByLease();
        return Extent.subtractExtents(
                        ledger.getPrunedReceipts().listExtents(),
                        Extent.subtractExtents(deletedExtents, ledger.getArchivedExtents()))
                .stream()
                .map(extent -> new Extent(extent.leaseId(), 1, prunedPositions.getOrDefault(extent.leaseId(), 0L)))
                .distinct()
                .toList();
    }
}
