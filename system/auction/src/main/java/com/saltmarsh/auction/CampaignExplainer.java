package com.saltmarsh.auction;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.ExclusionSet;
import com.saltmarsh.openrtb.BidRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Applies the bidders' rules to one campaign, whatever its status, schedule and budget. */
public final class CampaignExplainer {
    /**
     * The result for one impression.
     *
     * @param violation null if the campaign may bid
     * @param priceMicros the price of the bid, the lowest floor for {@link Rule#FLOOR}, and otherwise 0
     */
    public record Decision(@Nullable Rule violation, long priceMicros) {}

    /** The best bid that any campaign can fund on one impression. */
    public record Winner(Campaign campaign, int creativeIndex, long priceMicros) {}

    private final Terms terms = new Terms(0);
    private final CampaignEncoder encoder = new CampaignEncoder(terms);
    private final Query query;
    private final Evaluator evaluator;
    private final IndexedCampaign campaign;

    /** Creates an explainer that finds no shared list. */
    public CampaignExplainer(Campaign campaign) {
        this(campaign, Map.of());
    }

    public CampaignExplainer(Campaign campaign, Map<String, ExclusionSet> listsById) {
        query = new Query(terms, listsById::get);
        evaluator = new Evaluator(query);
        this.campaign = encoder.encode(0, campaign);
    }

    /** Returns a decision for each impression, as if no other campaign took part. */
    public List<Decision> evaluateRequest(BidRequest request) {
        return evaluateRequest(request, Map.of());
    }

    /** Returns a decision for each impression, in pods whose slots go to the higher bids of {@code winnersByImpression}. */
    public List<Decision> evaluateRequest(BidRequest request, Map<Integer, Winner> winnersByImpression) {
        List<Decision> decisions = new ArrayList<>();
        query.loadRequest(request, WorkCounter.computeStepLimit(1));
        for (int index = 0; index < request.impressions().size(); index++) {
            query.selectImpression(index);
            Rule violation = evaluator.evaluate(campaign);
            Winner winner = winnersByImpression.get(index);
            if (violation == null && (winner == null || winner.priceMicros() <= evaluator.priceMicros())) {
                query.reserveCreative(campaign, evaluator.creativeIndex());
            } else if (winner != null) {
                IndexedCampaign winningCampaign = encoder.encode(0, winner.campaign());
                query.reserveCreative(winningCampaign, winner.creativeIndex());
                encoder.release(winningCampaign);
            }
            if (violation == null) {
                decisions.add(new Decision(null, evaluator.priceMicros()));
            } else {
                decisions.add(new Decision(violation, violation == Rule.FLOOR ? evaluator.lowestFloorMicros() : 0));
            }
        }
        return decisions;
    }
}
