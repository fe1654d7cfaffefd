package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.Amounts;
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
    /** The on-demand grants of unreported offers. */
    final GrantQueue grants;
    /** Under quorum durability, the receipts of unreported offers and of sent bids without a backup, by sequence. */
    final NavigableMap<Long, Receipt> pendingReceipts = new TreeMap<>();

    final StagedReceipts stagedReceipts;
    final LedgerWitnesses witnesses;
    /** Every offer below it is charged or void. */
    long reportedSequence;

    LedgerStream(CellLease lease, LedgerSnapshot.Stream snapshot) {
        this.id = snapshot.id();
        this.lease = lease;
        this.bidder = snapshot.bidder();
        this.reportedSequence = snapshot.reportedSequence();
        this.grants = new GrantQueue(snapshot.grants());
        if (!grants.isEmpty()) {
            lease.streamsWithGrants.add(this);
        }
        this.stagedReceipts = new StagedReceipts(snapshot.stagedReceipts());
        this.witnesses = new LedgerWitnesses(lease.terms.getWitnessPolicy(bidder.isEmbedded()), snapshot.witnesses());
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

    public LedgerWitnesses getWitnesses() {
        return witnesses;
    }

    public long getReportedSequence() {
        return reportedSequence;
    }

    void addGrant(Grant grant) {
        grants.addGrant(grant);
        lease.streamsWithGrants.add(this);
    }

    /** Returns the prices of the removed grants. */
    Amounts removeGrantsBelow(long sequence) {
        if (!lease.streamsWithGrants.contains(this)) {
            return new Amounts();
        }
        Amounts prices = grants.removeGrantsBelow(sequence);
        if (grants.isEmpty()) {
            lease.streamsWithGrants.remove(this);
        }
        return prices;
    }

    LedgerSnapshot.Stream captureSnapshot() {
        return new LedgerSnapshot.Stream(
                id,
                bidder,
                reportedSequence,
                grants.listGrants(),
                List.copyOf(pendingReceipts.values()),
                stagedReceipts.listReceipts(),
                witnesses.captureSnapshot());
    }
}
