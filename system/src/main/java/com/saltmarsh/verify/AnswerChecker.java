package com.saltmarsh.verify;

import com.saltmarsh.campaign.Creative;
import com.saltmarsh.load.record.Bid;
import com.saltmarsh.load.record.Exchange;
import com.saltmarsh.load.record.RequestOutcome;
import com.saltmarsh.load.workload.Workload;
import com.saltmarsh.verify.CandidateIndex.Candidate;
import com.saltmarsh.verify.Judgement.Entitlement;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compares answers with the auction rule. A campaign's remainder is read at the time of the response: when the request
 * was sent, the bids of a flash crowd that exhaust it may already have been in flight.
 */
final class AnswerChecker {
    private final Workload workload;
    private final List<CampaignHistory> campaigns;
    private final long clockSkewMicros;
    private final CandidateIndex allCampaigns;
    private final CandidateIndex undepletedCampaigns;

    AnswerChecker(Workload workload, List<CampaignHistory> campaigns, long clockSkewMicros) {
        this.workload = workload;
        this.campaigns = campaigns;
        this.clockSkewMicros = clockSkewMicros;
        allCampaigns = new CandidateIndex(campaigns);
        undepletedCampaigns = new CandidateIndex(campaigns);
    }

    /** Must be called for one second after another. */
    List<Judgement> judgeSecond(List<Exchange> exchanges, int second) {
        undepletedCampaigns.removeDepletedCampaigns(second * 1_000_000L);
        return exchanges.parallelStream().map(this::judgeExchange).toList();
    }

    Set<Candidate> findCandidates(Exchange exchange) {
        Set<Candidate> candidates = new HashSet<>();
        allCampaigns.forEachCandidate(exchange.request(), candidates::add);
        return candidates;
    }

    private Judgement judgeExchange(Exchange exchange) {
        Bid bid = exchange.answer().bid();
        int winnerIndex = workload.findCampaignIndex(exchange.answer().getWinnerId());
        String error = bid == null ? findNoBidError(exchange) : findBidError(exchange, bid, winnerIndex);
        if (error != null || (bid == null && exchange.answer().outcome() != RequestOutcome.BUDGET)) {
            return new Judgement(exchange, error, null, null, null, null);
        }
        long priceMicros = bid == null ? 0 : bid.priceMicros();
        if (findOutrankingCampaign(exchange, priceMicros, Remainder.ANY) == null) {
            Entitlement win = findWin(exchange, winnerIndex, Remainder.FIVE_PERCENT_STRICT);
            return new Judgement(
                    exchange, null, win, win, findWin(exchange, winnerIndex, Remainder.ONE_PERCENT_LINEARIZED), null);
        }
        Candidate refused = undepletedCampaigns.findBest(
                exchange.request(),
                exchange.receivedMicros(),
                priceMicros,
                candidate -> hasRemainder(
                        candidate.campaign(),
                        exchange,
                        candidate.campaign().campaign.maxBidPriceMicros() + 1,
                        0,
                        /* includesBidsInFlight= */ false));
        return new Judgement(
                exchange,
                null,
                findEntitlement(exchange, winnerIndex, priceMicros, Remainder.FIVE_PERCENT_LINEARIZED),
                findEntitlement(exchange, winnerIndex, priceMicros, Remainder.FIVE_PERCENT_STRICT),
                findEntitlement(exchange, winnerIndex, priceMicros, Remainder.ONE_PERCENT_LINEARIZED),
                refused == null ? null : refused.campaign());
    }

    private @Nullable Entitlement findEntitlement(
            Exchange exchange, int winnerIndex, long priceMicros, Remainder remainder) {
        Candidate missed = findOutrankingCampaign(exchange, priceMicros, remainder);
        return missed == null
                ? findWin(exchange, winnerIndex, remainder)
                : new Entitlement(missed.campaign().index, true);
    }

    private @Nullable Entitlement findWin(Exchange exchange, int winnerIndex, Remainder remainder) {
        return winnerIndex >= 0
                        && hasRemainder(
                                campaigns.get(winnerIndex),
                                exchange,
                                1,
                                remainder.percent,
                                /* includesBidsInFlight= */ false)
                ? new Entitlement(winnerIndex, false)
                : null;
    }

    private @Nullable Candidate findOutrankingCampaign(Exchange exchange, long priceMicros, Remainder remainder) {
        return undepletedCampaigns.findBest(
                exchange.request(),
                exchange.receivedMicros(),
                priceMicros,
                candidate -> hasRemainder(
                        candidate.campaign(),
                        exchange,
                        candidate.priceMicros(),
                        remainder.percent,
                        remainder.includesBidsInFlight));
    }

    /** Whether the campaign was active, and had at least {@code minimumMicros} and {@code percent} of its budget. */
    private boolean hasRemainder(
            CampaignHistory campaign,
            Exchange exchange,
            long minimumMicros,
            int percent,
            boolean includesBidsInFlight) {
        long budgetMicros = campaign.getCertainBudgetMicros(exchange.sentMicros(), exchange.receivedMicros());
        long limitMicros = budgetMicros - Math.max(minimumMicros, Math.ceilDiv(budgetMicros, 100) * percent);
        return campaign.isChargedAtMost(limitMicros, exchange.receivedMicros() + clockSkewMicros, includesBidsInFlight);
    }

    private @Nullable String findNoBidError(Exchange exchange) {
        return switch (exchange.answer().outcome()) {
            case MALFORMED -> "the response is malformed";
            case NO_MATCH -> {
                Candidate eligible = allCampaigns.findBest(
                        exchange.request(),
                        CandidateIndex.BEFORE_RUN,
                        0,
                        candidate -> candidate
                                        .campaign()
                                        .getCertainBudgetMicros(exchange.sentMicros(), exchange.receivedMicros())
                                > 0);
                yield eligible == null
                        ? null
                        : "the reason is no-match, but %s is eligible"
                                .formatted(eligible.campaign().campaign.id());
            }
            case BUDGET ->
                allCampaigns.findBest(exchange.request(), CandidateIndex.BEFORE_RUN, 0, _ -> true) == null
                        ? "the reason is budget, but no campaign is eligible"
                        : null;
            default -> null;
        };
    }

    private @Nullable String findBidError(Exchange exchange, Bid bid, int winnerIndex) {
        if (winnerIndex < 0) {
            return "the campaign is not in the workload";
        }
        CampaignHistory winner = campaigns.get(winnerIndex);
        long expectedMicros = Eligibility.computePriceMicros(winner.campaign, exchange.request(), bid.dealId());
        if (expectedMicros == Eligibility.INELIGIBLE) {
            return "the campaign is not eligible";
        }
        if (bid.priceMicros() != expectedMicros) {
            return "the price must be %d micros".formatted(expectedMicros);
        }
        if (!winner.mayBeActive(exchange.sentMicros(), exchange.receivedMicros())) {
            return "the campaign is paused or has ended";
        }
        for (Creative creative : winner.campaign.creatives()) {
            if (creative.id().equals(bid.creativeId())
                    && Eligibility.acceptsCreative(exchange.request().placement(), bid.dealId(), creative)) {
                return bid.contentHash() == Bid.hashContent(creative.markup(), List.of(creative.advertiserDomain()))
                        ? null
                        : "adm or adomain differs from the creative's";
            }
        }
        return "the creative does not fit";
    }
}
