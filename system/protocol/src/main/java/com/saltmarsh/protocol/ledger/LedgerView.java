package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.ClusterPricer;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.LedgerTime;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.TokenTable;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Read-only access to a {@link Ledger}. A caller that has only this changes the ledger through the replicated log. */
public interface LedgerView {
    /** Returns what a write-off of {@code lease} would charge now. */
    long computeWriteOffMicros(CellLease lease);

    long getAppliedIndex();

    CampaignTable getCampaigns();

    Topology getTopology();

    LeaseTable getLeaseTable();

    /** Returns the wallet replicas and every gateway that has had a lease, by name. All of them store receipts. */
    Collection<NodeInfo> getNodes();

    @Nullable
    NodeInfo findNode(String name);

    ClusterHistory getClusterHistory();

    List<RecoveredReceipt> getRecoveredReceipts();

    LateReceiptRules getLateReceiptRules();

    DailySpend getDailySpend();

    default List<Extent> getArchivedExtents() {
        return getArchiveIndex().extents();
    }

    ArchiveIndex getArchiveIndex();

    /** Returns the committed ledger time. It is {@link LedgerTime#UNKNOWN} until a leader of format version 4 has stamped it. */
    LedgerTime getTime();

    default long getTimeMillis() {
        return getTime().millis();
    }

    /** Removes from {@code extents} the opening record of each lease that is not closed, which its recovery needs. */
    default List<Extent> excludeOpeningRecords(List<Extent> extents) {
        return Extent.subtractExtents(
                extents,
                getLeaseTable().getLeases().stream()
                        .map(lease -> new Extent(lease.id, 1, 1))
                        .toList());
    }

    TokenTable getTokens();

    PrunedReceipts getPrunedReceipts();

    PendingRestore getPendingRestore();

    /** Captures the state without copying balances or campaigns, so it does not stall grants. */
    LedgerSnapshot captureSnapshot();

    /**
     * Captures a state that answers queries and cannot be stored. It omits most holdings: a busy ledger would copy all their
     * pages after each query.
     */
    LedgerSnapshot captureQuerySnapshot();

    ClusterPricer getPricer();

    /** Returns the active cluster version. Nothing of a later version may be stored or used. */
    int getClusterVersion();

    /** Returns a campaign's balance. {@code readStartMillis} is the time just before the read barrier began. */
    default SpendReport getSpendReport(int campaignIndex, long readStartMillis) {
        return getSpendReport(campaignIndex, readStartMillis, Map.of());
    }

    /**
     * Whatever the timestamps, the report is stale during a restore, and if an overdue lease could hold the campaign's money.
     *
     * @param overdueLeases by lease id, the time until which an overdue lease is known to have reported
     */
    SpendReport getSpendReport(int campaignIndex, long readStartMillis, Map<Long, Long> overdueLeases);

    /** Returns whether the requested budget binds, and every cell that could bid has the latest definition. */
    default boolean isChangeBound(int campaignIndex) {
        return isDefinitionBound(campaignIndex)
                && getCampaigns().getAccounts().getPendingDecreaseMicros(campaignIndex) == 0;
    }

    /** Returns whether every cell that could bid has the latest definition. */
    boolean isDefinitionBound(int campaignIndex);
}
