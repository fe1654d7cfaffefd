package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.FundingSource;
import com.saltmarsh.protocol.model.Grant;
import com.saltmarsh.protocol.model.NoBidReason;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Funds an offer's best candidate from the bidder's slice, the cell's slice or an on-demand grant. */
final class OfferFunder {
    private static final int CANDIDATE_LIMIT = 3;
    /** The list must reach the campaigns that will win when the next refills arrive. */
    static final int CANDIDATE_LIMIT_AFTER_REFUSAL = 32;

    private static final long REFUSAL_WINDOW_NANOS = 200_000_000;
    final CandidateSuspender suspender;
    final CascadeDetector cascadeDetector;

    private final CellWallet wallet;
    private final CandidateSelector selector;
    private final UnusedGrants unusedGrants;
    private final SpendReporter reporter;
    private final Ticker ticker;
    private long refusalWindowEndNanos;

    OfferFunder(
            CellWallet wallet,
            CandidateSelector selector,
            UnusedGrants unusedGrants,
            SpendReporter reporter,
            Ticker ticker) {
        this.wallet = wallet;
        this.selector = selector;
        this.unusedGrants = unusedGrants;
        this.reporter = reporter;
        this.ticker = ticker;
        this.suspender = new CandidateSuspender(wallet, selector);
        this.cascadeDetector = new CascadeDetector(wallet, selector, ticker);
    }

    int getCandidateLimit() {
        return ticker.getRunningNanos() < refusalWindowEndNanos ? CANDIDATE_LIMIT_AFTER_REFUSAL : CANDIDATE_LIMIT;
    }

    /** Funds the offer, voids it, or leaves it in need of a grant. */
    void fundOffer(PendingOffer pending) {
        boolean fromBidder = collectDebit(pending);
        List<Candidate> candidates = pending.offer.candidates();
        if (cascadeDetector.detectBurst(candidates, fromBidder)) {
            extendRefusalWindow();
        }
        // A funded offer lists no runner-up, so it takes precedence over reserved fallbacks.
        int localIndex = fromBidder && selector.findCurrentAccount(candidates.getFirst()) != null
                ? 0
                : selector.findLocalCandidate(pending);
        suspender.reviewOffer(candidates, localIndex);
        if (needsGrant(pending, localIndex)) {
            selector.reserveFallback(pending);
        } else {
            fundLocally(pending, localIndex, fromBidder && localIndex == 0 ? FundingSource.BIDDER : FundingSource.CELL);
        }
        CellAccount winner = selector.findCurrentAccount(candidates.getFirst());
        if (winner != null) {
            wallet.recordDemand(
                    pending.stream.slices, winner, candidates.getFirst().priceMicros());
        }
    }

    /** Debits the cell's slice for a winner without runners-up. Returns null, and changes nothing, unless that is all it needs. */
    @Nullable
    CellAccount tryFundWinner(BidderSlices embedded, int campaignIndex, long revision, long priceMicros) {
        CellAccount account = wallet.findAccount(campaignIndex);
        if (account == null
                || account.revision != revision
                || priceMicros > Math.min(account.maxPriceMicros, account.heldMicros - account.reservedMicros)
                || account.unusedGrantMicros > 0) {
            return null;
        }
        cascadeDetector.countOffer(campaignIndex);
        wallet.debitForEmbeddedBidder(embedded, account, priceMicros);
        wallet.addDemand(account, priceMicros);
        return account;
    }

    private boolean needsGrant(PendingOffer pending, int localIndex) {
        // Paying for a candidate that the bidder has asked for leaves a grant unused, which the wallet counts as spent.
        boolean isRequested = wallet.canAwaitRecall && localIndex < pending.unansweredCount;
        // Waiting for a wallet that does not answer would only delay the runner-up's bid.
        return (isRequested || selector.hasBetterGrantableCandidate(pending, localIndex))
                && (localIndex == pending.offer.candidates().size() || reporter.isWalletResponsive());
    }

    /** Voids an offer that arrives when its request no longer needs it. */
    void discardOffer(PendingOffer pending) {
        collectDebit(pending);
        voidOffer(pending);
    }

    /** The cell may have confirmed a pause or a past end time while the offer's receipt was being stored. */
    boolean isStopped(PendingOffer pending) {
        return pending.funding != null && selector.isStopped(pending.funding);
    }

    void voidIfStopped(PendingOffer pending) {
        if (isStopped(pending)) {
            voidOffer(pending);
        }
    }

    void voidOffer(PendingOffer pending) {
        selector.releaseFallback(pending);
        PendingOffer.Funding funding = pending.funding;
        if (funding != null && funding.source() == FundingSource.ON_DEMAND) {
            unusedGrants.addGrant(pending, funding.account().campaignIndex, funding.priceMicros());
        } else if (funding != null) {
            wallet.creditAccount(funding.account(), funding.priceMicros());
        }
        pending.funding = null;
        pending.stream.recordOutcome(pending);
    }

    void keepUnusedGrant(PendingOffer pending, @Nullable Grant grant) {
        if (grant != null) {
            unusedGrants.addGrant(pending, grant.campaignIndex(), grant.priceMicros());
        }
    }

    private boolean collectDebit(PendingOffer pending) {
        return pending.offer.funded()
                && wallet.tryCollectDebit(
                        pending.stream.slices, pending.offer.candidates().getFirst());
    }

    void fundLocally(PendingOffer pending, int candidateIndex, FundingSource source) {
        selector.releaseFallback(pending);
        recordRefusals(pending.offer.candidates(), candidateIndex);
        if (candidateIndex > 0) {
            recordFallback(pending.offer.candidates(), candidateIndex);
        }
        if (candidateIndex == pending.offer.candidates().size()) {
            voidOffer(pending);
            return;
        }
        Candidate candidate = pending.offer.candidates().get(candidateIndex);
        CellAccount account = Objects.requireNonNull(selector.findCurrentAccount(candidate));
        boolean usesGrant = !pending.awaitingGrant && unusedGrants.tryDebit(account, candidate.priceMicros());
        if (!usesGrant) {
            wallet.debitAccount(account, candidate.priceMicros());
            wallet.refillIfThrottled(account);
        }
        pending.funding = new PendingOffer.Funding(
                account,
                selector.getEntry(account, candidate),
                candidateIndex,
                candidate.priceMicros(),
                usesGrant ? FundingSource.ON_DEMAND : source);
    }

    /** Counts the offer as demand for each candidate up to the one at {@code fundedIndex}. */
    private void recordFallback(List<Candidate> candidates, int fundedIndex) {
        for (int index = 0; index <= fundedIndex && index < candidates.size(); index++) {
            CellAccount account = selector.findCurrentAccount(candidates.get(index));
            if (account != null) {
                wallet.addDemand(account, candidates.get(index).priceMicros());
            }
        }
    }

    /** Fails if the campaign has changed, or if the cell can pay for a better candidate with unclaimed money. */
    boolean tryUseGrant(PendingOffer pending, Grant grant) {
        List<Candidate> candidates = pending.offer.candidates();
        int localIndex = selector.findLocalCandidate(pending);
        // An unused grant would hide the runner-up's money from other cells, while theirs wait for this cell's
        // remainder.
        boolean isClaimed =
                wallet.canAwaitRecall && localIndex < candidates.size() && !selector.isGrantable(pending, localIndex);
        for (int index = 0; (index <= localIndex || isClaimed) && index < candidates.size(); index++) {
            CellAccount account = selector.findCurrentAccount(candidates.get(index));
            if (account != null && account.campaignIndex == grant.campaignIndex()) {
                selector.releaseFallback(pending);
                recordRefusals(candidates, index);
                pending.funding = new PendingOffer.Funding(
                        account,
                        selector.getEntry(account, candidates.get(index)),
                        index,
                        grant.priceMicros(),
                        FundingSource.ON_DEMAND);
                return true;
            }
        }
        return false;
    }

    /** Throttled campaigns are refused all the time, so they lengthen the lists only if one has no other candidate. */
    private void recordRefusals(List<Candidate> candidates, int refusedCount) {
        for (int index = 0; index < refusedCount; index++) {
            CellAccount account = wallet.findAccount(candidates.get(index).campaignIndex());
            if (account == null || !account.isThrottled() || refusedCount == candidates.size()) {
                extendRefusalWindow();
                return;
            }
        }
    }

    /**
     * Returns the no-bid reason for void {@code offers}. If they list every match, and each is throttled, it is {@code no-match},
     * as from a bidder that had already learned so.
     */
    NoBidReason getRefusalReason(List<PendingOffer> offers) {
        for (PendingOffer pending : offers) {
            List<Candidate> candidates = pending.offer.candidates();
            if (pending.offer.funded() || candidates.size() >= CANDIDATE_LIMIT) {
                return NoBidReason.BUDGET;
            }
            for (Candidate candidate : candidates) {
                CellAccount account = selector.findCurrentAccount(candidate);
                if (account == null || !account.isThrottled()) {
                    return NoBidReason.BUDGET;
                }
            }
        }
        return offers.isEmpty() ? NoBidReason.BUDGET : NoBidReason.NO_MATCH;
    }

    void extendRefusalWindow() {
        refusalWindowEndNanos = ticker.getRunningNanos() + REFUSAL_WINDOW_NANOS;
    }
}
