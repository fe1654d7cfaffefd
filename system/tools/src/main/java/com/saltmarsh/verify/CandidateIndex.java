package com.saltmarsh.verify;

import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.load.workload.AdPlacement;
import com.saltmarsh.load.workload.GeneratedRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Narrows the campaigns that {@link Eligibility} must test. Queries may run concurrently. */
final class CandidateIndex {
    private static final String UNTARGETED = "";

    /** An eligible campaign with its price. */
    record Candidate(CampaignHistory campaign, long priceMicros) {}

    /** By deal id, then by targeted domain or else segment, in order of falling bid price. */
    private final Map<String, Map<String, List<CampaignHistory>>> campaignsByDeal = new HashMap<>();

    CandidateIndex(List<CampaignHistory> campaigns) {
        campaigns.stream()
                .sorted(Comparator.comparingLong(entry -> -entry.campaign.bidPriceMicros()))
                .forEachOrdered(this::addCampaign);
    }

    /**
     * Returns the highest-priced candidate above {@code priceToBeatMicros} that {@code filter} accepts.
     *
     * @param isSkipped a cheap test that precedes the test of eligibility
     */
    @Nullable
    Candidate findBest(
            GeneratedRequest request,
            Predicate<CampaignHistory> isSkipped,
            long priceToBeatMicros,
            Predicate<Candidate> filter) {
        Search search = new Search(request, isSkipped, priceToBeatMicros, filter);
        search.scanDeal(Eligibility.OPEN_AUCTION);
        for (AdPlacement.Deal deal : request.placement().deals()) {
            search.scanDeal(deal.id());
        }
        return search.best;
    }

    /** May visit a campaign once for each of the request's segments that it targets. */
    void forEachCandidate(GeneratedRequest request, Consumer<Candidate> visitor) {
        findBest(request, _ -> false, 0, candidate -> {
            visitor.accept(candidate);
            return false;
        });
    }

    /** Keeps searches short in a cascade, where thousands of depleted campaigns outrank the winner. */
    void removeDepletedCampaigns(long timeMicros) {
        campaignsByDeal.values().parallelStream()
                .flatMap(lists -> lists.values().stream())
                .forEach(list -> list.removeIf(campaign -> campaign.isDepleted(timeMicros)));
    }

    private void addCampaign(CampaignHistory entry) {
        Targeting targeting = entry.campaign.targeting();
        List<String> keys = targeting.domains().isEmpty() ? targeting.segments() : targeting.domains();
        for (String dealId : targeting.dealIds().isEmpty() ? List.of(Eligibility.OPEN_AUCTION) : targeting.dealIds()) {
            for (String key : keys.isEmpty() ? List.of(UNTARGETED) : keys) {
                campaignsByDeal
                        .computeIfAbsent(dealId, _ -> new HashMap<>())
                        .computeIfAbsent(key, _ -> new ArrayList<>())
                        .add(entry);
            }
        }
    }

    private final class Search {
        private final GeneratedRequest request;
        private final Predicate<CampaignHistory> isSkipped;
        private final Predicate<Candidate> filter;
        private long priceToBeatMicros;
        private @Nullable Candidate best;

        Search(
                GeneratedRequest request,
                Predicate<CampaignHistory> isSkipped,
                long priceToBeatMicros,
                Predicate<Candidate> filter) {
            this.request = request;
            this.isSkipped = isSkipped;
            this.priceToBeatMicros = priceToBeatMicros;
            this.filter = filter;
        }

        void scanDeal(String dealId) {
            Map<String, List<CampaignHistory>> lists = campaignsByDeal.get(dealId);
            AdPlacement.Deal deal = Eligibility.findDeal(request.placement(), dealId);
            if (lists == null || deal == null) {
                return;
            }
            scanList(lists.getOrDefault(request.placement().domain(), List.of()), deal);
            scanList(lists.getOrDefault(UNTARGETED, List.of()), deal);
            for (String segment : request.segments()) {
                scanList(lists.getOrDefault(segment, List.of()), deal);
            }
        }

        private void scanList(List<CampaignHistory> entries, AdPlacement.Deal deal) {
            for (CampaignHistory entry : entries) {
                if (Eligibility.computeDealPriceMicros(entry.campaign, request.placement(), deal)
                        <= priceToBeatMicros) {
                    return;
                }
                if (isSkipped.test(entry)) {
                    continue;
                }
                Candidate candidate =
                        new Candidate(entry, Eligibility.computePriceMicros(entry.campaign, request, deal.id()));
                if (candidate.priceMicros() > priceToBeatMicros && filter.test(candidate)) {
                    best = candidate;
                    priceToBeatMicros = candidate.priceMicros();
                }
            }
        }
    }
}
