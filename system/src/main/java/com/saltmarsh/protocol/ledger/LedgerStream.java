package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.Grant;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Receipt;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** An open stream as the ledger knows it. */
public final class LedgerStream {
    final long id;
    final CellLease lease;
    final NodeInfo bidder;
    /** The on-demand grants of unreported offers, by sequence. */
    final NavigableMap<Long, Grant> grants = new TreeMap<>();
    /** Under quorum durability, the receipts of unreported offers, by sequence. */
    final NavigableMap<Long, Receipt> pendingReceipts = new TreeMap<>();
    /** Every offer below it is charged or void. */
    long reportedSequence;

    LedgerStream(CellLease lease, LedgerSnapshot.Stream snapshot) {
        this.id = snapshot.id();
        this.lease = lease;
        this.bidder = snapshot.bidder();
        this.reportedSequence = snapshot.reportedSequence();
        snapshot.grants().forEach(grant -> grants.put(grant.sequence(), grant));
        snapshot.pendingReceipts().forEach(receipt -> pendingReceipts.put(receipt.sequence(), receipt));
    }

    public long getId() {
        return id;
    }

    public CellLease getLease() {
        return lease;
    }

    public NodeInfo getBidder() {
        return bidder;
    }

    public long getReportedSequence() {
        return reportedSequence;
    }

    LedgerSnapshot.Stream captureSnapshot() {
        return new LedgerSnapshot.Stream(
                id, bidder, reportedSequence, List.copyOf(grants.values()), List.copyOf(pendingReceipts.values()));
    }
}
