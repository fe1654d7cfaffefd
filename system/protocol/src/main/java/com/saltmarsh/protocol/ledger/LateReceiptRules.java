package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.ledger.Accounts.Field;
import com.saltmarsh.protocol.ledger.PrunedReceipts.StreamBound;
import com.saltmarsh.protocol.model.OfferId;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Attributes presumed spend to the receipts that are found after their stream was closed. Spend does not change: each
 * receipt is offset by a negative adjustment, so a confirmed one converts presumed spend.
 *
 * <p>A receipt counts only if its charge was presumed: by a write-off of its stream, or by a presumed receipt of the same
 * offer and campaign.
 */
public final class LateReceiptRules {
    private record CandidateId(OfferId offerId, int campaignIndex) {
        CandidateId(Receipt receipt) {
            this(new OfferId(receipt), receipt.campaignIndex());
        }
    }

    private final CampaignTable campaigns;
    private final LeaseTable leases;
    private final PruneRules pruneRules;
    private final List<RecoveredReceipt> recoveredReceipts;
    private final AdjustmentIds adjustmentIds;

    LateReceiptRules(
            CampaignTable campaigns,
            LeaseTable leases,
            PruneRules pruneRules,
            List<RecoveredReceipt> recoveredReceipts,
            AdjustmentIds adjustmentIds) {
        this.campaigns = campaigns;
        this.leases = leases;
        this.pruneRules = pruneRules;
        this.recoveredReceipts = recoveredReceipts;
        this.adjustmentIds = adjustmentIds;
    }

    /** Returns the closed streams whose logs can change presumed spend: the written-off ones, and those with a presumed receipt. */
    public List<ClosedStream> listUnconfirmedStreams() {
        Set<Long> presumedStreamIds = recoveredReceipts.stream()
                .filter(recovered -> recovered.kind() == Kind.PRESUMED)
                .map(recovered -> recovered.receipt().streamId())
                .collect(Collectors.toSet());
        return leases.getClosedStreams().stream()
                .filter(stream -> stream.closer() == ClosedStream.Closer.OPERATOR
                        || presumedStreamIds.contains(stream.streamId()))
                .toList();
    }

    /** Returns those of {@code receipts} whose charge was presumed, and that add to what the ledger knows of their offer. */
    public List<RecoveredReceipt> selectNewReceipts(List<RecoveredReceipt> receipts) {
        return selectNewReceipts(receipts, LedgerSnapshot.FORMAT_VERSION);
    }

    private List<RecoveredReceipt> selectNewReceipts(List<RecoveredReceipt> receipts, int formatVersion) {
        List<RecoveredReceipt> candidates = receipts.stream()
                .filter(late -> isUnreported(late) && (formatVersion >= 4 || isWrittenOff(late)))
                .toList();
        if (candidates.isEmpty()) {
            return candidates;
        }
        Set<Long> streamIds = new HashSet<>();
        candidates.forEach(candidate -> streamIds.add(candidate.receipt().streamId()));
        Set<OfferId> confirmedOffers = new HashSet<>();
        Set<CandidateId> presumedCandidates = new HashSet<>();
        Predicate<RecoveredReceipt> registration = recovered -> recovered.kind() == Kind.CONFIRMED
                ? confirmedOffers.add(new OfferId(recovered.receipt()))
                : !confirmedOffers.contains(new OfferId(recovered.receipt()))
                        && presumedCandidates.add(new CandidateId(recovered.receipt()));
        // A prune has made an expired receipt final, and exports omit it.
        Predicate<Receipt> isExpired =
                formatVersion >= 4 ? pruneRules.getPrunedReceipts().createExpiryTest() : _ -> false;
        for (RecoveredReceipt recovered : recoveredReceipts) {
            if (streamIds.contains(recovered.receipt().streamId())
                    && !(recovered.kind() == Kind.PRESUMED && isExpired.test(recovered.receipt()))) {
                var _ = registration.test(recovered);
            }
        }
        List<StreamBound> prunedStreams = pruneRules.getPrunedReceipts().streams();
        return candidates.stream()
                .filter(late ->
                        !StreamBound.coversReceipt(prunedStreams, late.receipt()) && !isExpired.test(late.receipt()))
                .filter(late -> isWrittenOff(late) || presumedCandidates.contains(new CandidateId(late.receipt())))
                .filter(registration)
                .toList();
    }

    /** Returns the adjustments of written-off leases. The stream id of each is the id of its lease. */
    public List<Receipt> listAdjustments() {
        Set<Long> leaseIds = leases.getClosedStreams().stream()
                .filter(stream -> stream.closer() == ClosedStream.Closer.OPERATOR)
                .map(ClosedStream::leaseId)
                .collect(Collectors.toSet());
        return recoveredReceipts.stream()
                .map(RecoveredReceipt::receipt)
                .filter(receipt -> leaseIds.contains(receipt.streamId()))
                .toList();
    }

    private boolean isUnreported(RecoveredReceipt recovered) {
        Receipt receipt = recovered.receipt();
        ClosedStream stream = leases.findClosedStream(receipt.streamId());
        return stream != null
                && receipt.sequence() >= stream.reportedSequence()
                && recovered.kind() != Kind.ADJUSTMENT
                && receipt.campaignIndex() < campaigns.size();
    }

    private boolean isWrittenOff(RecoveredReceipt recovered) {
        return leases.findWrittenOffStream(recovered.receipt().streamId()) != null;
    }

    /** Is idempotent, and ignores the receipts whose charge was not presumed. */
    CommandResult recordReceipts(List<RecoveredReceipt> receipts, int formatVersion) {
        List<RecoveredReceipt> newReceipts = selectNewReceipts(receipts, formatVersion);
        if (!newReceipts.isEmpty()) {
            newReceipts.forEach(this::recordReceipt);
            removeConfirmedCandidates(newReceipts);
        }
        return new CommandResult.Applied();
    }

    private void recordReceipt(RecoveredReceipt recovered) {
        Receipt receipt = recovered.receipt();
        recoveredReceipts.add(recovered);
        long offsetMicros = receipt.priceMicros();
        if (recovered.kind() == Kind.CONFIRMED) {
            // Presumed spend covers every sent bid. If it did not, reconciliation must report that, not halt the
            // replicas.
            offsetMicros = Math.min(offsetMicros, campaigns.getAccounts().get(receipt.campaignIndex(), Field.PRESUMED));
            campaigns.getAccounts().add(receipt.campaignIndex(), Field.PRESUMED, -offsetMicros);
        }
        recoveredReceipts.add(createAdjustment(receipt, -offsetMicros));
    }

    /** Replaces each presumed receipt of an offer that is now confirmed by an adjustment of its amount, because spend never decreases. */
    private void removeConfirmedCandidates(List<RecoveredReceipt> newReceipts) {
        Set<OfferId> confirmedOffers = newReceipts.stream()
                .filter(recovered -> recovered.kind() == Kind.CONFIRMED)
                .map(recovered -> new OfferId(recovered.receipt()))
                .collect(Collectors.toSet());
        for (int index = 0; index < recoveredReceipts.size(); index++) {
            Receipt receipt = recoveredReceipts.get(index).receipt();
            if (recoveredReceipts.get(index).kind() == Kind.PRESUMED
                    && confirmedOffers.contains(new OfferId(receipt))) {
                recoveredReceipts.set(index, createAdjustment(receipt, receipt.priceMicros()));
            }
        }
    }

    private RecoveredReceipt createAdjustment(Receipt receipt, long micros) {
        long leaseId = Objects.requireNonNull(leases.findClosedStream(receipt.streamId()))
                .leaseId();
        return new RecoveredReceipt(
                Kind.ADJUSTMENT,
                new Receipt(
                        leaseId,
                        adjustmentIds.allocateId(),
                        receipt.campaignIndex(),
                        micros,
                        receipt.timeMillis(),
                        "",
                        ""));
    }
}
