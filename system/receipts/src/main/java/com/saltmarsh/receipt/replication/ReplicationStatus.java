package com.saltmarsh.receipt.replication;

import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.model.Extent;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/** The number of receipt records that have too few copies on the reachable stores, and the archiving errors by node name. */
public record ReplicationStatus(
        long underReplicatedRecords,
        long unreachableRecords,
        long archivedRecords,
        Map<String, String> archiveFailures) {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

    /** Asks the stores. Records that the backups have not acknowledged yet are not counted: their bidders retain them. */
    public static ReplicationStatus fetchStatus(Ledger ledger, StoreClients clients) {
        Inventory inventory = clients.fetchInventory(ledger.getNodes(), REQUEST_TIMEOUT);
        long underReplicatedCount = 0;
        long unreachableCount = 0;
        for (Inventory.Part part : inventory.listParts(ledger)) {
            Extent extent = part.extent();
            CellLease lease = ledger.getLeaseTable().findOpenLease(extent.leaseId());
            boolean isRetained = lease != null
                    && extent.firstPosition() > lease.getProgress().backupPosition();
            if (part.holders().isEmpty()) {
                unreachableCount += extent.countRecords();
            } else if (!isRetained
                    && RepairPlanner.isUnderReplicated(
                            part, inventory.extentsByStore().keySet())) {
                underReplicatedCount += extent.countRecords();
            }
        }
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
                archiveFailures);
    }
}
