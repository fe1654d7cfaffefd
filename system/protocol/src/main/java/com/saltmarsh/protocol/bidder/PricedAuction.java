package com.saltmarsh.protocol.bidder;

import com.saltmarsh.auction.PodSelection;
import com.saltmarsh.pricing.Auction;
import com.saltmarsh.pricing.BidPricer;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.Ranking;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One request's ranking by the built-in prices, and the pricer's view of it. Only prices return from that view, and each
 * is checked against its limits, so a pricer can reorder and decline the eligible candidates but never add one.
 */
final class PricedAuction {
    private static final Comparator<Candidate> DESCENDING_PRICE =
            Comparator.comparingLong(Candidate::priceMicros).reversed();

    final Ranking ranking;

    /** Null if the pricer has nothing to do. Its impressions are those of {@link #ranking}, with their candidates stably sorted by descending price. */
    final @Nullable Auction view;

    final long deadlineNanos;
    private final @Nullable PodSelection podSelection;
    private PricingResult result = PricingResult.LATE;

    PricedAuction(Ranking ranking, @Nullable Auction view, @Nullable PodSelection podSelection, long deadlineNanos) {
        this.ranking = ranking;
        this.view = view;
        this.podSelection = podSelection;
        this.deadlineNanos = deadlineNanos;
    }

    /** Runs on the pricer's thread. */
    void callPricer(BidPricer pricer, Clock clock, Consumer<Throwable> failureListener) {
        try {
            pricer.priceAuction(Objects.requireNonNull(view));
            result = clock.getNanos() - deadlineNanos < 0 ? PricingResult.PRICED : PricingResult.LATE;
        } catch (Throwable failure) { // Third-party code can also throw errors and checked exceptions.
            result = PricingResult.FAILED;
            failureListener.accept(failure);
        }
    }

    PricingResult getResult() {
        return result;
    }

    /**
     * Ranks by the pricer's prices. Equal prices keep their built-in order.
     *
     * @param isPayable excludes the bids that the wallet has refused, which the match did only for built-in prices
     */
    Ranking applyPrices(Auction prices, Predicate<Candidate> isPayable, int candidateLimit, BidderCounters counters) {
        List<Ranking.Impression> impressions = new ArrayList<>();
        NoBidReason reason = ranking.noBidReason();
        for (int index = 0; index < ranking.impressions().size(); index++) {
            Ranking.Impression impression = ranking.impressions().get(index);
            List<Candidate> candidates =
                    readPrices(impression, prices.impressions().get(index), counters);
            if (candidates.removeIf(isPayable.negate())) {
                reason = NoBidReason.BUDGET;
            }
            candidates.sort(DESCENDING_PRICE);
            // The winners of a pod are reserved before any runner-up.
            while (!candidates.isEmpty() && !tryReserve(impression, candidates.getFirst())) {
                candidates.removeFirst();
            }
            if (!candidates.isEmpty()) {
                impressions.add(new Ranking.Impression(impression.id(), candidates, /* listsRunnersUp= */ true));
            }
        }
        for (int index = 0; index < impressions.size(); index++) {
            // Each unfunded offer can take the last bid of one campaign on the later lists.
            impressions.set(index, selectRunnersUp(impressions.get(index), candidateLimit + index));
        }
        return new Ranking(ranking.requestId(), ranking.tmaxMillis(), impressions, reason, null);
    }

    private Ranking.Impression selectRunnersUp(Ranking.Impression impression, int candidateLimit) {
        List<Candidate> candidates = new ArrayList<>(candidateLimit);
        for (Candidate candidate : impression.candidates()) {
            if (candidates.size() < candidateLimit && tryReserve(impression, candidate)) {
                candidates.add(candidate);
            }
        }
        return new Ranking.Impression(impression.id(), candidates, /* listsRunnersUp= */ true);
    }

    private boolean tryReserve(Ranking.Impression impression, Candidate candidate) {
        return podSelection == null || podSelection.tryReserve(impression.id(), candidate.campaignIndex());
    }

    private static List<Candidate> readPrices(
            Ranking.Impression impression, com.saltmarsh.pricing.Impression prices, BidderCounters counters) {
        List<Candidate> viewedCandidates = new ArrayList<>(impression.candidates());
        viewedCandidates.sort(DESCENDING_PRICE);
        List<Candidate> candidates = new ArrayList<>(viewedCandidates.size());
        for (int index = 0; index < viewedCandidates.size(); index++) {
            Candidate candidate = viewedCandidates.get(index);
            com.saltmarsh.pricing.Candidate priced = prices.candidates().get(index);
            // It is read once, because a thread that the pricer started may still write it.
            long priceMicros = priced.getPriceMicros();
            if (priced.getTerms().allowsPrice(priceMicros)) {
                candidates.add(new Candidate(
                        candidate.campaignIndex(),
                        candidate.revision(),
                        candidate.creativeIndex(),
                        priceMicros,
                        candidate.dealId()));
            } else if (priceMicros != com.saltmarsh.pricing.Candidate.DECLINED) {
                counters.recordInvalidPrice();
            }
        }
        return candidates;
    }
}
