package com.saltmarsh.load;

import com.saltmarsh.auction.CampaignIndex;
import com.saltmarsh.auction.MatchCursor;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.ExclusionList;
import com.saltmarsh.campaign.ExclusionSet;
import com.saltmarsh.load.record.RequestOutcome;
import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.BidRequestParser;
import com.saltmarsh.openrtb.InvalidRequestException;
import java.util.function.IntToLongFunction;

/** The production parser and matcher with one exact counter for each campaign. */
public final class ReferenceAuction {
    public record Result(
            String requestId,
            RequestOutcome outcome,
            Campaign campaign,
            int creativeIndex,
            long priceMicros,
            String dealId) {}

    public final Campaign[] campaigns;
    public final long[] spentMicros;
    private final BidRequestParser parser = new BidRequestParser();
    private final CampaignIndex index = new CampaignIndex(1);

    public ReferenceAuction(int campaignCount) {
        campaigns = new Campaign[campaignCount];
        spentMicros = new long[campaignCount];
    }

    public void putCampaign(int campaignIndex, Campaign campaign) {
        campaigns[campaignIndex] = campaign;
        index.put(campaignIndex, campaign);
    }

    public void putList(ExclusionList list) {
        index.putList(list.id(), ExclusionSet.of(list.type(), list.values()));
    }

    public Result runAuction(byte[] json, long epochMillis, IntToLongFunction withheldMicros)
            throws InvalidRequestException {
        BidRequest request = parser.parse(json, 0, json.length);
        index.loadRequest(request, epochMillis);
        MatchCursor cursor = index.match(0);
        RequestOutcome outcome = RequestOutcome.NO_MATCH;
        while (cursor.next()) {
            int candidate = cursor.campaignIndex();
            outcome = RequestOutcome.BUDGET;
            if (spentMicros[candidate] + cursor.priceMicros() + withheldMicros.applyAsLong(candidate)
                    <= campaigns[candidate].budgetMicros()) {
                spentMicros[candidate] += cursor.priceMicros();
                return new Result(
                        request.id(),
                        RequestOutcome.BID,
                        campaigns[candidate],
                        cursor.creativeIndex(),
                        cursor.priceMicros(),
                        cursor.dealId());
            }
        }
        return new Result(request.id(), outcome, null, 0, 0, "");
    }
}
