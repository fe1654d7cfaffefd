package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.receipt.replication.ArchiveRescan.OwnedKeys;
import com.saltmarsh.receipt.replication.StoreClients;
import com.saltmarsh.receipt.storage.Membership;
import java.time.Duration;
import java.util.List;

/** Finds which keys of a shared archive belong to a cluster. */
public final class ArchiveOwnership {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

    private ArchiveOwnership() {}

    /**
     * A restored ledger does not know what was archived after its backup, so it also owns what the stores' latest
     * membership of its cluster lists.
     *
     * @param clusterId that of {@code ledger}, or 0 if it has none
     */
    public static OwnedKeys fetchOwnedKeys(LedgerView ledger, long clusterId, StoreClients clients) {
        List<Extent> legacyExtents = ledger.getArchiveIndex().listOwnedLegacyExtents();
        if (!ledger.getPendingRestore().isPending()) {
            return new OwnedKeys(clusterId, legacyExtents);
        }
        Membership latest = RestorePlanner.collectEvidence(
                        ledger, clusterId, RestorePlanner.fetchLogs(ledger, clients, Long.MAX_VALUE, REQUEST_TIMEOUT))
                .getLatestMembership();
        return new OwnedKeys(
                clusterId != 0 ? clusterId : latest.history().clusterId(),
                Extent.mergeExtents(
                        legacyExtents, Extent.subtractExtents(latest.archivedExtents(), latest.scopedExtents())));
    }
}
