package com.saltmarsh.verify;

import com.saltmarsh.campaign.Creative;
import com.saltmarsh.load.record.Bid;
import com.saltmarsh.load.record.Exchange;
import com.saltmarsh.load.record.RequestOutcome;
import com.saltmarsh.load.workload.Workload;
import com.saltmarsh.verify.CandidateIndex.Candidate;
import com.saltmarsh.verify.MissDetector.Entitlements;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Compares answers with the auction rule. */
final class AnswerChecker {
    private final Workload workload;
    private final List<CampaignHistory> campaigns;
    private final CandidateIndex allCampaigns;
    private final MissDetector missDetector;
    private final long clockSkewMicros;

    AnswerChecker(Workload workload, List<CampaignHistory> campaigns, long clockSkewMicros) {
        this.workload = workload;
        this.campaigns = campaigns;
        allCampaigns = new CandidateIndex(campaigns);
        missDetector = new MissDetector(campaigns, clockSkewMicros);
        this.clockSkewMicros = clockSkewMicros;
    }

    /** Must be called for one second after another. */
    List<CheckedAnswer> checkSecond(List<Exchange> exchanges, int second) {
        missDetector.advanceTime(second * 1_000_000L);
        return exchanges.parallelStream().map(this::checkExchange).toList();
    }

    Set<Candidate> findCandidates(Exchange exchange) {
        Set<Candidate> candidates = new HashSet<>();
        allCampaigns.forEachCandidate(exchange.request(), candidates::add);
        return candidates;
    }

    private CheckedAnswer checkExchange(Exchange exchange) {
        Bid bid = exchange.answer().bid();
        int winnerIndex = workload.findCampaignIndex(exchange.answer().getWinnerId());
        String error = bid == null ? findNoBidError(exchange) : findBidError(exchange, bid, winnerIndex);
        RequestOutcome outcome = exchange.answer().outcome();
        // A paced campaign that is skipped gives no-match, which is a miss if it has ample released money.
        if (error != null || (bid == null && outcome != RequestOutcome.BUDGET && outcome != RequestOutcome.NO_MATCH)) {
            return new CheckedAnswer(exchange, error, Entitlements.NONE, null);
        }
        Entitlements entitlements = missDetector.findEntitlements(exchange, winnerIndex);
        boolean isOutranked = entitlements.isMissed(MissDefinition.STRICT_AT_ANY_REMAINDER);
        return new CheckedAnswer(
                exchange, null, entitlements, isOutranked ? missDetector.findRefusedCampaign(exchange) : null);
    }

    private @Nullable String findNoBidError(Exchange exchange) {
        return switch (exchange.answer().outcome()) {
            case MALFORMED -> "the response is malformed";
            case NO_MATCH -> {
                Candidate eligible = allCampaigns.findBest(
                        exchange.request(),
                        CampaignHistory::isPaced,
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
                allCampaigns.findBest(exchange.request(), _ -> false, 0, _ -> true) == null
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
            return "the campaign is paused or has ended, or excludes the request";
        }
        if (!winner.mayBeInFlight(
                exchange.sentMicros() - clockSkewMicros - PacingChecker.MAX_TIME_LAG_MICROS,
                exchange.receivedMicros() + clockSkewMicros + PacingChecker.MAX_TIME_LEAD_MICROS)) {
            return "the time is outside the campaign's flight";
        }
        for (Creative creative : winner.campaign.creatives()) {
            if (creative.id().equals(bid.creativeId())
                    && Eligibility.acceptsCreative(exchange.request().placement(), bid.dealId(), creative)) {
                return bid.contentHash()
                                == Bid.hashContent(
                                        ExpectedContent.create(
                                                winner.campaign,
                                                creative,
                                                exchange.request().placement()),
                                        List.of(creative.advertiserDomain()))
                        ? null
                        : "adm, adomain or a notice URL differs from the creative's";
            }
        }
        return "the creative does not fit";
    }
}
