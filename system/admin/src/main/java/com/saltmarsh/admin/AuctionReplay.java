package com.saltmarsh.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.saltmarsh.auction.CampaignExplainer;
import com.saltmarsh.auction.CampaignExplainer.Decision;
import com.saltmarsh.auction.CampaignExplainer.Winner;
import com.saltmarsh.auction.CampaignIndex;
import com.saltmarsh.auction.MatchCursor;
import com.saltmarsh.auction.Rule;
import com.saltmarsh.auction.WorkLimitException;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.ExclusionSet;
import com.saltmarsh.campaign.Exclusions;
import com.saltmarsh.campaign.ListCodec;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.BidRequestParser;
import com.saltmarsh.openrtb.InvalidRequestException;
import com.saltmarsh.protocol.ledger.CampaignTable;
import com.saltmarsh.protocol.model.CampaignDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the auctions of sampled requests with the bidders' matching code, to count how one campaign fares in them.
 * That campaign takes part as if it were active, inside its dates and funded. A paced competitor wins only what its released
 * money pays for, because one released price would otherwise outbid the campaign in the whole sample.
 */
final class AuctionReplay {
    /**
     * The counts of one replay. Each matching impression is below the floor, outbid or winning; a tie is winning.
     *
     * @param lowestPriceMicros the campaign's lowest price on an impression whose floor it met
     * @param lowestFloorMicros the lowest floor that was above the campaign's maximum price
     * @param lowestWinningPriceMicros the lowest price that outbid the campaign
     * @param exclusions the impressions that do not match, by rule and in descending number
     */
    record Result(
            int requests,
            int impressions,
            int matching,
            int belowFloor,
            int outbid,
            int winning,
            @Nullable Long lowestPriceMicros,
            @Nullable Long lowestFloorMicros,
            @Nullable Long lowestWinningPriceMicros,
            List<Exclusion> exclusions) {}

    /** The number of impressions from which one rule, or one list of that rule, excluded the campaign. */
    record Exclusion(
            String rule,
            String description,
            int impressions,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String listId) {}

    private final CampaignTable campaigns;
    private final ReplayIndex replayIndex;
    private final long nowMillis;
    private final CampaignExplainer explainer;

    private final Map<Rule, Integer> exclusionCounts = new EnumMap<>(Rule.class);
    /** For each list, an explainer of the campaign with only that list. */
    private final Map<String, CampaignExplainer> listExplainers = new LinkedHashMap<>();

    private final Map<String, Integer> listCounts = new LinkedHashMap<>();
    private final Map<Integer, Campaign> decodedWinners = new HashMap<>();
    private final Map<Integer, Long> spentMicrosByCampaign = new HashMap<>();
    private @Nullable CampaignIndex catalogIndex;
    private int impressionCount;
    private int belowFloorCount;
    private int outbidCount;
    private int winningCount;
    private long lowestPriceMicros = Long.MAX_VALUE;
    private long lowestFloorMicros = Long.MAX_VALUE;
    private long lowestWinningPriceMicros = Long.MAX_VALUE;

    private AuctionReplay(CampaignTable campaigns, ReplayIndex replayIndex, Campaign campaign, long nowMillis) {
        this.replayIndex = replayIndex;

        this.campaigns = campaigns;
        this.nowMillis = nowMillis;
        Map<String, ExclusionSet> listsById = new HashMap<>();
        for (int index : campaigns.getCatalog().getListIndexes()) {
            CampaignDefinition definition = campaigns.getDefinition(index);
            listsById.compute(
                    ListCodec.toListId(definition.id()), (_, _) -> ListCodec.decodeSet(definition.matchingBytes()));
        }
        explainer = new CampaignExplainer(campaign, listsById);
        for (String listId : campaign.targeting().exclusions().listIds()) {
            Targeting targeting = campaign.targeting()
                    .withExclusions(new Exclusions(List.of(), List.of(), List.of(), List.of(listId)));
            listExplainers.put(listId, new CampaignExplainer(campaign.withTargeting(targeting), listsById));
        }
    }

    static Result replayRequests(
            List<byte[]> bodies, CampaignTable campaigns, ReplayIndex replayIndex, Campaign campaign, long nowMillis) {
        var replay = new AuctionReplay(campaigns, replayIndex, campaign, nowMillis);
        var parser = new BidRequestParser();
        int requestCount = 0;
        for (byte[] body : bodies) {
            try {
                BidRequest request = parser.parse(body, 0, body.length);
                if (!request.test()) {
                    replay.replayRequest(request);
                    requestCount++;
                }
            } catch (InvalidRequestException | WorkLimitException _) {
                // The bidder refused this request too, so it had no auction.
            }
        }
        return new Result(
                requestCount,
                replay.impressionCount,
                replay.belowFloorCount + replay.outbidCount + replay.winningCount,
                replay.belowFloorCount,
                replay.outbidCount,
                replay.winningCount,
                replay.outbidCount + replay.winningCount == 0 ? null : replay.lowestPriceMicros,
                replay.belowFloorCount == 0 ? null : replay.lowestFloorMicros,
                replay.outbidCount == 0 ? null : replay.lowestWinningPriceMicros,
                replay.listExclusions());
    }

    private void replayRequest(BidRequest request) {
        // The match can exceed its work limit, so it precedes all counting.
        boolean canBid = explainer.evaluateRequest(request).stream().anyMatch(decision -> decision.violation() == null);
        Map<Integer, Winner> winners = canBid ? findWinners(request) : Map.of();
        List<Decision> decisions = explainer.evaluateRequest(request, winners);
        impressionCount += decisions.size();
        for (int impressionIndex = 0; impressionIndex < decisions.size(); impressionIndex++) {
            Decision decision = decisions.get(impressionIndex);
            if (decision.violation() == null) {
                Winner winner = winners.get(impressionIndex);
                countBid(decision.priceMicros(), winner == null ? 0 : winner.priceMicros());
            } else if (decision.violation() == Rule.FLOOR) {
                belowFloorCount++;
                lowestFloorMicros = Math.min(lowestFloorMicros, decision.priceMicros());
            } else if (decision.violation() == Rule.EXCLUDED_LIST_IDS) {
                listCounts.merge(findExcludingList(request, impressionIndex), 1, Integer::sum);
            } else {
                exclusionCounts.merge(decision.violation(), 1, Integer::sum);
            }
        }
    }

    private String findExcludingList(BidRequest request, int impressionIndex) {
        return listExplainers.entrySet().stream()
                .filter(entry -> entry.getValue()
                                .evaluateRequest(request)
                                .get(impressionIndex)
                                .violation()
                        == Rule.EXCLUDED_LIST_IDS)
                .map(Map.Entry::getKey)
                .findFirst()
                .orElseThrow();
    }

    private void countBid(long priceMicros, long winningPriceMicros) {
        lowestPriceMicros = Math.min(lowestPriceMicros, priceMicros);
        if (winningPriceMicros > priceMicros) {
            outbidCount++;
            lowestWinningPriceMicros = Math.min(lowestWinningPriceMicros, winningPriceMicros);
        } else {
            winningCount++;
        }
    }

    private List<Exclusion> listExclusions() {
        List<Exclusion> exclusions = new ArrayList<>();
        exclusionCounts.forEach(
                (rule, count) -> exclusions.add(new Exclusion(rule.getCode(), rule.getDescription(), count, null)));
        listCounts.forEach((listId, count) -> exclusions.add(new Exclusion(
                Rule.EXCLUDED_LIST_IDS.getCode(),
                "the list %s has the request's value, the request has none, or the list is deleted".formatted(listId),
                count,
                listId)));
        exclusions.sort(Comparator.comparingInt(Exclusion::impressions).reversed());
        return exclusions;
    }

    private CampaignIndex getCatalogIndex() {
        if (catalogIndex == null) {
            catalogIndex = replayIndex.update(campaigns);
        }
        return catalogIndex;
    }

    private Map<Integer, Winner> findWinners(BidRequest request) {
        Map<Integer, Winner> winnersByImpression = new HashMap<>();
        getCatalogIndex().loadRequest(request, nowMillis);
        for (int index = 0; index < request.impressions().size(); index++) {
            MatchCursor match = getCatalogIndex().match(index);
            if (match.next()) {
                Campaign campaign = decodedWinners.computeIfAbsent(match.campaignIndex(), campaigns::getCampaign);
                winnersByImpression.put(index, new Winner(campaign, match.creativeIndex(), match.priceMicros()));
                chargeWinner(match.campaignIndex(), match.priceMicros());
            }
        }
        return winnersByImpression;
    }

    private void chargeWinner(int campaignIndex, long priceMicros) {
        if (campaigns.getAccounts().isPaced(campaignIndex)) {
            replayIndex.updateMoney(
                    campaigns, campaignIndex, spentMicrosByCampaign.merge(campaignIndex, priceMicros, Long::sum));
        }
    }
}
