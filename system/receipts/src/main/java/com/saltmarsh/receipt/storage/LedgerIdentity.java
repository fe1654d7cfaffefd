package com.saltmarsh.receipt.storage;

import com.saltmarsh.protocol.ledger.ClusterHistory;
import com.saltmarsh.protocol.ledger.LedgerView;

/** Names the ledger on whose behalf a store is changed, because lease ids repeat between clusters. */
public record LedgerIdentity(long clusterId, boolean isHistoryComplete, long restoreId, long lastId) {
    public static LedgerIdentity of(LedgerView ledger) {
        ClusterHistory history = ledger.getClusterHistory();
        return new LedgerIdentity(
                history.clusterId(),
                history.isComplete(),
                ledger.getLeaseTable().getRestoreId(),
                // A pending restore will continue above every id.
                ledger.getPendingRestore().isPending()
                        ? Long.MAX_VALUE
                        : ledger.getLeaseTable().getLastId());
    }

    public static LedgerIdentity of(Membership membership) {
        ClusterHistory history = membership.history();
        return new LedgerIdentity(
                history.clusterId(), history.isComplete(), membership.restoreId(), membership.lastId());
    }

    /** A ledger of an earlier release can lack a cluster id, but cannot be that of a cluster which was created later. */
    public boolean isOfSameCluster(LedgerIdentity other) {
        return isHistoryComplete == other.isHistoryComplete
                && (clusterId == 0 || other.clusterId == 0 || clusterId == other.clusterId);
    }
}
