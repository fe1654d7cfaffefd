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
import java.util.Objects;

/** The offers of one stream that the wallet has not been told about, and the point up to which the bidder may forget. */
final class UnreportedOffers {
    /** Offers below {@code sequence} are replicated once every backup reaches {@code logPosition}. */
    private record Checkpoint(long sequence, long logPosition) {}

    private static final long REPLICATION_TIMEOUT_NANOS = 500_000_000;

    private final long streamId;
    private final LeaseLog log;
    private final ArrayDeque<PendingOffer> offers = new ArrayDeque<>();
    private final ArrayDeque<Checkpoint> committedCheckpoints = new ArrayDeque<>();

    // The spend of the unreported offers below summedSequence. Summing early spares a collection from copying them.
    private Amounts sliceSpend = new Amounts();
    private Amounts grantSpend = new Amounts();
    private final List<Long> voidSequences = new ArrayList<>();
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
        summedSequence = firstSequence;
        releasedSequence = firstSequence;
    }

    void addOffer(PendingOffer pending) {
        if (pending.offer.sequence() != summedSequence + offers.size()) {
            throw new InvariantViolation("streamId=%d: sequence=%d, expected %d"
                    .formatted(streamId, pending.offer.sequence(), summedSequence + offers.size()));
        }
        offers.add(pending);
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
        boolean closed = streamEnded && offers.isEmpty() && summedPosition <= log.getBackedUpPosition();
        var range = new StreamRange(
                streamId,
                reportedSequence,
                summedSequence,
                sliceSpend,
                grantSpend,
                unsyncedBids,
                closed,
                quorumDurability ? summedSequence - findReplicatedSequence() : 0,
                quorumDurability ? List.copyOf(voidSequences) : List.of());
        voidSequences.clear();
        reportedSequence = summedSequence;
        reportedPosition = summedPosition;
        sliceSpend = new Amounts();
        grantSpend = new Amounts();
        return range;
    }

    private boolean isReplicationOverdue(long nowNanos) {
        PendingOffer oldest = offers.peekFirst();
        if (oldest == null || !oldest.decided || oldest.outcomePosition > log.getSyncedPosition()) {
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
        while (!offers.isEmpty() && offers.getFirst().decided) {
            PendingOffer pending = offers.getFirst();
            if (pending.funding != null && !isOutcomeReplicated(pending)) {
                sentBids.add(Objects.requireNonNull(pending.receipt));
            }
            sumOldestOffer();
        }
        return sentBids;
    }

    /** Returns a sequence below which the backup has every receipt and outcome. */
    private long findReplicatedSequence() {
        return summedPosition <= log.getBackedUpPosition() ? summedSequence : advanceReleasedSequence();
    }

    private void sumReplicatedOffers() {
        while (!offers.isEmpty() && isOutcomeReplicated(offers.getFirst())) {
            sumOldestOffer();
        }
    }

    /** The ledger must stay reconcilable with the receipts, so an outcome is reported only once two nodes have it. */
    private boolean isOutcomeReplicated(PendingOffer pending) {
        long storedPosition = summedSequence < acknowledgedSequence
                ? Math.max(log.getSyncedPosition(), log.getBackedUpPosition())
                : log.getBackedUpPosition();
        return pending.decided && pending.outcomePosition <= storedPosition;
    }

    private void sumOldestOffer() {
        PendingOffer pending = offers.remove();
        summedSequence++;
        summedPosition = Math.max(summedPosition, pending.outcomePosition);
        PendingOffer.Funding funding = pending.funding;
        if (funding != null) {
            (funding.source() == FundingSource.ON_DEMAND ? grantSpend : sliceSpend)
                    .addMerged(funding.account().campaignIndex, funding.priceMicros());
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
        return summedSequence + offers.size() - releasedSequence;
    }

    /** Remembers the bids that have been sent so far, for {@link #isBarrierReported}. */
    void setBarrier() {
        barrierSequence = sentSequence;
    }

    /** Returns the earliest time of an undecided offer's receipt, or {@link Long#MAX_VALUE}. */
    long findOldestUndecidedMillis() {
        long timeMillis = Long.MAX_VALUE;
        for (PendingOffer pending : offers) {
            if (!pending.decided && pending.receipt != null) {
                timeMillis = Math.min(timeMillis, pending.receipt.timeMillis());
            }
        }
        return timeMillis;
    }

    boolean isBarrierReported() {
        return reportedSequence >= barrierSequence;
    }

    /** Returns a synced log position that precedes every unreported receipt. */
    long findReplayPosition() {
        long position = log.getSyncedPosition();
        for (PendingOffer pending : offers) {
            if (pending.receiptPosition != 0) {
                position = Math.min(position, pending.receiptPosition - 1);
            }
        }
        return position;
    }

    void collectGrants(List<Grant> grants) {
        for (PendingOffer pending : offers) {
            PendingOffer.Funding funding = pending.funding;
            if (funding != null && funding.source() == FundingSource.ON_DEMAND) {
                grants.add(new Grant(
                        streamId, pending.offer.sequence(), funding.account().campaignIndex, funding.priceMicros()));
            }
        }
    }
}
