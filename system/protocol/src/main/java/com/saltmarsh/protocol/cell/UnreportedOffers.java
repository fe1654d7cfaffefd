package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.message.CellMessage.StreamRange;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.FundingSource;
import com.saltmarsh.protocol.model.Grant;
import com.saltmarsh.protocol.model.InvariantViolation;
import com.saltmarsh.protocol.model.Receipt;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The offers of one stream that the wallet has not been told about, and the point up to which the bidder may forget. */
final class UnreportedOffers {
    /** Offers below {@code sequence} are replicated once every backup reaches {@code logPosition}. */
    private record Checkpoint(long sequence, long logPosition) {}

    private static final long REPLICATION_TIMEOUT_NANOS = 500_000_000;

    private final long streamId;
    private final LeaseLog log;
    private final ArrayDeque<UnreportedEntry> entries = new ArrayDeque<>();
    private final ArrayDeque<Checkpoint> committedCheckpoints = new ArrayDeque<>();

    // The spend of the unreported offers below summedSequence. Summing early spares a collection from copying them.
    private final SpendSums sliceSpend = new SpendSums();
    private Amounts grantSpend = new Amounts();
    private final List<Long> voidSequences = new ArrayList<>();
    private long nextSequence;
    private long summedSequence;
    private long summedPosition;

    private long reportedSequence;
    private long reportedPosition;
    private long committedSequence;
    private long releasedSequence;
    /** The bidder has the outcome of every offer below it. */
    private long acknowledgedSequence;
    /** No offer at or above it has been sent. */
    private long sentSequence;

    private long barrierSequence;
    /** The synced outcome of this offer has waited for a second node since {@link #blockedNanos}. */
    private long blockedSequence = -1;

    private long blockedNanos;

    UnreportedOffers(long streamId, LeaseLog log) {
        this.streamId = streamId;
        this.log = log;
    }

    /** Starts a successor stream. The ledger sees the sequences of its predecessors as void offers. */
    void skipOffers(long firstSequence) {
        nextSequence = firstSequence;
        summedSequence = firstSequence;
        releasedSequence = firstSequence;
    }

    long getNextSequence() {
        return nextSequence;
    }

    void addOffer(PendingOffer pending) {
        addEntry(pending, pending.offer.sequence(), 1);
    }

    void addBatch(FundedBatch batch) {
        addEntry(batch, batch.firstSequence, batch.size());
    }

    private void addEntry(UnreportedEntry entry, long sequence, int offerCount) {
        if (sequence != nextSequence) {
            throw new InvariantViolation(
                    "streamId=%d: sequence=%d, expected %d".formatted(streamId, sequence, nextSequence));
        }
        nextSequence += offerCount;
        entries.add(entry);
    }

    /** Returns the oldest entry, after replacing a split batch by its offers; null if there is none. */
    private @Nullable UnreportedEntry peekEntry() {
        if (entries.peekFirst() instanceof FundedBatch batch && batch.splitOffers != null) {
            entries.remove();
            batch.splitOffers.reversed().forEach(entries::addFirst);
        }
        return entries.peekFirst();
    }

    void onSent(long sequence) {
        sentSequence = Math.max(sentSequence, sequence + 1);
    }

    void onAcknowledged(long decidedSequence) {
        acknowledgedSequence = decidedSequence;
        sumReplicatedOffers();
    }

    boolean isReported(long sequence) {
        return sequence < reportedSequence;
    }

    /** Removes the longest reportable prefix, and returns its spend. */
    StreamRange takeRange(boolean streamEnded, boolean quorumDurability, long nowNanos) {
        sumReplicatedOffers();
        List<Receipt> unsyncedBids = log.isStalled() || isReplicationOverdue(nowNanos) ? sumDecidedOffers() : List.of();
        boolean closed = streamEnded && entries.isEmpty() && summedPosition <= log.getBackedUpPosition();
        var range = new StreamRange(
                streamId,
                reportedSequence,
                summedSequence,
                sliceSpend.takeAmounts(),
                grantSpend,
                unsyncedBids,
                closed,
                quorumDurability ? summedSequence - findReplicatedSequence() : 0,
                quorumDurability ? List.copyOf(voidSequences) : List.of());
        voidSequences.clear();
        reportedSequence = summedSequence;
        reportedPosition = summedPosition;
        grantSpend = new Amounts();
        return range;
    }

    private boolean isReplicationOverdue(long nowNanos) {
        UnreportedEntry oldest = peekEntry();
        if (oldest == null || !oldest.isDecided() || oldest.getOutcomePosition() > log.getSyncedPosition()) {
            return false;
        }
        if (blockedSequence != summedSequence) {
            blockedSequence = summedSequence;
            blockedNanos = nowNanos;
        }
        return nowNanos - blockedNanos >= REPLICATION_TIMEOUT_NANOS;
    }

    /**
     * Makes the ledger the second node for outcomes that would otherwise stop spend reports, or be presumed by a fence.
     * Returns the sent bids among them, whose receipts are synced already. A reported offer with no sent outcome is void.
     */
    private List<Receipt> sumDecidedOffers() {
        List<Receipt> sentBids = new ArrayList<>();
        for (UnreportedEntry entry; (entry = peekEntry()) != null && entry.isDecided(); ) {
            if (!isOutcomeReplicated(entry)) {
                entry.collectSentBids(sentBids);
            }
            sumOldestEntry();
        }
        return sentBids;
    }

    /** Returns a sequence below which the backup has every receipt and outcome. */
    private long findReplicatedSequence() {
        return summedPosition <= log.getBackedUpPosition() ? summedSequence : advanceReleasedSequence();
    }

    private void sumReplicatedOffers() {
        for (UnreportedEntry entry; (entry = peekEntry()) != null && isOutcomeReplicated(entry); ) {
            sumOldestEntry();
        }
    }

    /** The ledger must stay reconcilable with the receipts, so an outcome is reported only once two nodes have it. */
    private boolean isOutcomeReplicated(UnreportedEntry oldest) {
        long storedPosition = summedSequence + oldest.size() <= acknowledgedSequence
                ? Math.max(log.getSyncedPosition(), log.getBackedUpPosition())
                : log.getBackedUpPosition();
        return oldest.isDecided() && oldest.getOutcomePosition() <= storedPosition;
    }

    private void sumOldestEntry() {
        UnreportedEntry entry = entries.remove();
        summedSequence += entry.size();
        summedPosition = Math.max(summedPosition, entry.getOutcomePosition());
        switch (entry) {
            case FundedBatch batch -> batch.addSpend(sliceSpend);
            case PendingOffer pending -> sumOffer(pending);
        }
    }

    private void sumOffer(PendingOffer pending) {
        PendingOffer.Funding funding = pending.funding;
        if (funding != null && funding.source() == FundingSource.ON_DEMAND) {
            grantSpend.addMerged(funding.account().campaignIndex, funding.priceMicros());
        } else if (funding != null) {
            sliceSpend.appendSpend(funding.account().campaignIndex, funding.priceMicros());
        } else if (pending.receiptPosition != 0) {
            voidSequences.add(pending.offer.sequence());
        }
    }

    void onReportCommitted() {
        if (reportedSequence > committedSequence) {
            committedSequence = reportedSequence;
            committedCheckpoints.add(new Checkpoint(reportedSequence, reportedPosition));
        }
    }

    /** Returns the sequence below which offers are both charged and on every backup. */
    long advanceReleasedSequence() {
        while (!committedCheckpoints.isEmpty()
                && committedCheckpoints.getFirst().logPosition() <= log.getBackedUpPosition()) {
            releasedSequence = committedCheckpoints.remove().sequence();
        }
        return releasedSequence;
    }

    long countRetainedOffers() {
        return nextSequence - releasedSequence;
    }

    /** Remembers the bids that have been sent so far, for {@link #isBarrierReported}. */
    void setBarrier() {
        barrierSequence = sentSequence;
    }

    /** Returns the earliest time of an undecided offer's receipt, or {@link Long#MAX_VALUE}. */
    long findOldestUndecidedMillis() {
        long timeMillis = Long.MAX_VALUE;
        for (UnreportedEntry entry : entries) {
            timeMillis = Math.min(timeMillis, entry.findOldestUndecidedMillis());
        }
        return timeMillis;
    }

    boolean isBarrierReported() {
        return reportedSequence >= barrierSequence;
    }

    /** Returns a synced log position that precedes every unreported receipt. */
    long findReplayPosition() {
        long position = log.getSyncedPosition();
        for (UnreportedEntry entry : entries) {
            if (entry.getFirstReceiptPosition() != 0) {
                position = Math.min(position, entry.getFirstReceiptPosition() - 1);
            }
        }
        return position;
    }

    void collectGrants(List<Grant> grants) {
        for (UnreportedEntry entry : entries) {
            // No offer of a batch uses a grant.
            if (!(entry instanceof PendingOffer pending)) {
                continue;
            }
            PendingOffer.Funding funding = pending.funding;
            if (funding != null && funding.source() == FundingSource.ON_DEMAND) {
                grants.add(new Grant(
                        streamId, pending.offer.sequence(), funding.account().campaignIndex, funding.priceMicros()));
            }
        }
    }
}
