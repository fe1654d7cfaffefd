package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.CatalogEntry;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the candidates of an offer that the cell can pay for, and those that the wallet may fund. */
final class CandidateSelector {
    private final CellWallet wallet;
    private final SupersededEntries supersededEntries;

    CandidateSelector(CellWallet wallet, SupersededEntries supersededEntries) {
        this.wallet = wallet;
        this.supersededEntries = supersededEntries;
    }

    boolean canAwaitRecall() {
        return wallet.canAwaitRecall;
    }

    /** Returns null if the revision that the candidate matched may no longer be funded. */
    @Nullable
    CellAccount findCurrentAccount(Candidate candidate) {
        CellAccount account = wallet.findAccount(candidate.campaignIndex());
        return account != null && candidate.priceMicros() <= getMaxPriceMicros(account, candidate) ? account : null;
    }

    private long getMaxPriceMicros(CellAccount account, Candidate candidate) {
        if (account.revision == candidate.revision()) {
            return account.maxPriceMicros;
        }
        CatalogEntry entry = supersededEntries.findEntry(account, candidate.revision());
        return entry == null ? 0 : entry.definition().maxPriceMicros();
    }

    @SuppressWarnings("ReferenceEquality") // The current entry is not stopped, and reading it would miss the cache.
    boolean isStopped(PendingOffer.Funding funding) {
        return funding.campaign() != funding.account().entry
                && supersededEntries.isStopped(
                        funding.account(), funding.campaign().revision());
    }

    /** Returns the entry that {@code candidate} matched. {@code account} must come from {@link #findCurrentAccount}. */
    CatalogEntry getEntry(CellAccount account, Candidate candidate) {
        return Objects.requireNonNull(supersededEntries.findEntry(account, candidate.revision()));
    }

    /** Returns the index of the first candidate that the cell can pay for, or the number of candidates. */
    int findLocalCandidate(PendingOffer pending) {
        return findPayableCandidate(pending, /* usesUnusedGrants= */ !pending.awaitingGrant);
    }

    private int findPayableCandidate(PendingOffer pending, boolean usesUnusedGrants) {
        List<Candidate> candidates = pending.offer.candidates();
        for (int index = 0; index < candidates.size(); index++) {
            CellAccount account = findCurrentAccount(candidates.get(index));
            long priceMicros = candidates.get(index).priceMicros();
            if (account != null
                    && (account.heldMicros - (index == pending.fallbackIndex ? 0 : account.reservedMicros)
                                    >= priceMicros
                            || (usesUnusedGrants && account.unusedGrantMicros >= priceMicros))) {
                return index;
            }
        }
        return candidates.size();
    }

    /**
     * Reserves the price of the best candidate that a slice can pay for. The wallet is then asked only for better ones,
     * so it keeps its part of each runner-up's budget until the cell has spent its own.
     */
    void reserveFallback(PendingOffer pending) {
        releaseFallback(pending);
        int index = findPayableCandidate(pending, /* usesUnusedGrants= */ false);
        if (index < pending.offer.candidates().size()) {
            pending.fallbackIndex = index;
            changeReservation(pending, 1);
        }
    }

    void releaseFallback(PendingOffer pending) {
        if (pending.fallbackIndex >= 0) {
            changeReservation(pending, -1);
            pending.fallbackIndex = -1;
        }
    }

    private void changeReservation(PendingOffer pending, int sign) {
        Candidate fallback = pending.offer.candidates().get(pending.fallbackIndex);
        wallet.getAccount(fallback.campaignIndex()).reservedMicros += sign * fallback.priceMicros();
    }

    /** Returns the index of the candidate that an offer which needs a grant will probably bid for. */
    int predictCandidate(PendingOffer pending) {
        return findGrantableCandidate(pending, pending.offer.candidates().size() - 1);
    }

    boolean hasBetterGrantableCandidate(PendingOffer pending, int candidateIndex) {
        return findGrantableCandidate(pending, candidateIndex) < candidateIndex;
    }

    Amounts listGrantablePrices(PendingOffer pending) {
        var prices = new Amounts();
        List<Candidate> candidates = pending.listRequestedCandidates();
        for (int index = 0; index < candidates.size(); index++) {
            if (isGrantable(pending, index)) {
                Candidate candidate = candidates.get(index);
                prices.add(candidate.campaignIndex(), candidate.priceMicros());
            }
        }
        return prices;
    }

    /** Returns the index of the first candidate that the wallet may fund, or {@code maxIndex} if that is lower. */
    private int findGrantableCandidate(PendingOffer pending, int maxIndex) {
        int index = 0;
        while (index < maxIndex && !isGrantable(pending, index)) {
            index++;
        }
        return index;
    }

    /** The exhaustion that the offer's own grant causes can be announced before the offer arrives. */
    boolean isGrantable(PendingOffer pending, int index) {
        Candidate candidate = pending.offer.candidates().get(index);
        CellAccount account = findCurrentAccount(candidate);
        return account != null && (index < pending.unansweredCount || account.canWalletGrant(candidate.priceMicros()));
    }
}
