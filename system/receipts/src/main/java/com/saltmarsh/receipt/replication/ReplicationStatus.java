package com.saltmarsh.receipt.replication;

import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.NodeInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import org.apache.commons.io.function.IOFunction;

/** The number of receipt records that have too few copies on the reachable stores, the registered nodes that do not answer, and the archiving errors by node name. */
public record ReplicationStatus(
        long underReplicatedRecords,
        long unreachableRecords,
        long archivedRecords,
        long legacyArchivedRecords,
        List<String> unreachableNodes,
        Map<String, String> archiveFailures) {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration BACKUP_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** Asks the stores about the records that exist at the call, and waits briefly for the backups to get the newest. */
    public static ReplicationStatus fetchStatus(
            LedgerView ledger, StoreClients clients, IOFunction<Inventory, List<Extent>> missingExtentFinder)
            throws IOException {
        Inventory inventory = clients.fetchInventory(ledger, REQUEST_TIMEOUT);
        Map<Long, Long> lastPositions = inventory.findLastPositions();
        long deadlineNanos = System.nanoTime() + BACKUP_TIMEOUT.toNanos();
        List<Extent> underReplicated = listUnderReplicatedExtents(ledger, inventory, lastPositions);
        while (underReplicated.stream().anyMatch(extent -> isAwaitingBackup(ledger, extent))
                && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            inventory = clients.fetchInventory(inventory.extentsByStore().keySet(), REQUEST_TIMEOUT);
            underReplicated = listUnderReplicatedExtents(ledger, inventory, lastPositions);
        }
        long underReplicatedCount =
                underReplicated.stream().mapToLong(Extent::countRecords).sum();
        long unreachableCount = missingExtentFinder.apply(inventory).stream()
                .mapToLong(Extent::countRecords)
                .sum();
        Map<String, String> archiveFailures = new TreeMap<>();
        inventory
                .extentsByStore()
                .forEach((store, extents) -> archiveFailures.put(store.name(), extents.archiveFailure()));
        archiveFailures.values().removeIf(String::isEmpty);
        return new ReplicationStatus(
                underReplicatedCount,
                unreachableCount,
                ledger.getArchivedExtents().stream()
                        .mapToLong(Extent::countRecords)
                        .sum(),
                ledger.getArchiveIndex().listLegacyExtents().stream()
                        .mapToLong(Extent::countRecords)
                        .sum(),
                inventory.listUnreachableStores(ledger.getNodes()).stream()
                        .map(NodeInfo::name)
                        .toList(),
                archiveFailures);
    }

    private static List<Extent> listUnderReplicatedExtents(
            LedgerView ledger, Inventory inventory, Map<Long, Long> lastPositions) {
        int hostCount = RepairPlanner.computeHostCount(ledger);
        List<NodeInfo> stores = listRequiredStores(ledger, inventory);
        return inventory.listParts(ledger).stream()
                .filter(part -> RepairPlanner.isUnderReplicated(part, stores, hostCount))
                .map(Inventory.Part::extent)
                .filter(extent -> extent.firstPosition() <= lastPositions.getOrDefault(extent.leaseId(), 0L))
                .toList();
    }

    /**
     * Returns the stores whose hosts and zones determine the required copies, whether or not they answer. A gateway is
     * unregistered only after this status has passed without it, so one that is stopped, has no lease and is the only
     * unreachable node does not count.
     */
    private static List<NodeInfo> listRequiredStores(LedgerView ledger, Inventory inventory) {
        List<NodeInfo> stores = new ArrayList<>(inventory.extentsByStore().keySet());
        List<NodeInfo> unreachable = inventory.listUnreachableStores(ledger.getNodes());
        boolean isRemoval = unreachable.size() == 1
                && unreachable.getFirst().role() == NodeInfo.Role.GATEWAY
                && ledger.getLeaseTable().getLeases().stream()
                        .noneMatch(lease -> lease.getTerms()
                                .gateway()
                                .name()
                                .equals(unreachable.getFirst().name()));
        if (!isRemoval) {
            stores.addAll(unreachable);
        }
        return stores;
    }

    private static boolean isAwaitingBackup(LedgerView ledger, Extent extent) {
        CellLease lease = ledger.getLeaseTable().findOpenLease(extent.leaseId());
        return lease != null && extent.lastPosition() > lease.getProgress().backupPosition();
    }
}
