package com.saltmarsh.admin;

import com.saltmarsh.auction.CampaignIndex;
import com.saltmarsh.auction.MatchCursor;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignValidator;
import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.BidRequestParser;
import com.saltmarsh.openrtb.InvalidRequestException;
import com.saltmarsh.protocol.ledger.Accounts;
import com.saltmarsh.protocol.ledger.CampaignTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the auctions of sampled requests with the bidders' matching code, to count how one campaign fares in them.
 * That campaign takes part as if it were active, inside its dates and funded.
 */
final class AuctionReplay {
    /**
     * The counts of one replay. Each matching impression is below the floor, outbid or winning; a tie is winning.
     *
     * @param lowestPriceMicros the campaign's lowest price on an impression whose floor it met
     * @param lowestFloorMicros the lowest floor that was above the campaign's maximum price
     * @param lowestWinningPriceMicros the lowest price that outbid the campaign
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
            @Nullable Long lowestWinningPriceMicros) {}

    private final CampaignTable campaigns;
    private final long maxPriceMicros;
    private final long nowMillis;
    private final CampaignIndex ownIndex = new CampaignIndex(0);
    private @Nullable CampaignIndex catalogIndex;
    private int impressionCount;
    private int belowFloorCount;
    private int outbidCount;
    private int winningCount;
    private long lowestPriceMicros = Long.MAX_VALUE;
    private long lowestFloorMicros = Long.MAX_VALUE;
    private long lowestWinningPriceMicros = Long.MAX_VALUE;

    private AuctionReplay(CampaignTable campaigns, Campaign campaign, long nowMillis) {
        this.campaigns = campaigns;
        this.maxPriceMicros = campaign.maxBidPriceMicros();
        this.nowMillis = nowMillis;
        ownIndex.put(
                0,
                new Campaign(
                        campaign.id(),
                        campaign.advertiserId(),
                        Campaign.Status.ACTIVE,
                        campaign.budgetMicros(),
                        campaign.bidPriceMicros(),
                        CampaignValidator.MAX_PRICE_MICROS,
                        null,
                        null,
                        campaign.targeting(),
                        campaign.creatives()));
    }

    static Result replayRequests(List<byte[]> bodies, CampaignTable campaigns, Campaign campaign, long nowMillis) {
        var replay = new AuctionReplay(campaigns, campaign, nowMillis);
        var parser = new BidRequestParser();
        int requestCount = 0;
        for (byte[] body : bodies) {
            try {
                BidRequest request = parser.parse(body, 0, body.length);
                if (!request.test()) {
                    requestCount++;
                    replay.replayRequest(request);
                }
            } catch (InvalidRequestException _) {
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
                replay.outbidCount == 0 ? null : replay.lowestWinningPriceMicros);
    }

    private void replayRequest(BidRequest request) {
        for (int impressionIndex = 0; impressionIndex < request.impressions().size(); impressionIndex++) {
            impressionCount++;
            MatchCursor match = ownIndex.match(request, impressionIndex, nowMillis);
            if (!match.next()) {
                continue;
            }
            if (match.priceMicros() > maxPriceMicros) {
                belowFloorCount++;
                lowestFloorMicros = Math.min(lowestFloorMicros, match.priceMicros());
                continue;
            }
            lowestPriceMicros = Math.min(lowestPriceMicros, match.priceMicros());
            long winningPriceMicros = findWinningPrice(request, impressionIndex);
            if (winningPriceMicros > match.priceMicros()) {
                outbidCount++;
                lowestWinningPriceMicros = Math.min(lowestWinningPriceMicros, winningPriceMicros);
            } else {
                winningCount++;
            }
        }
    }

    /** Returns the highest price that a campaign can fund, or 0 if there is none. */
    private long findWinningPrice(BidRequest request, int impressionIndex) {
        if (catalogIndex == null) {
            catalogIndex = new CampaignIndex(0);
            for (int index = 0; index < campaigns.size(); index++) {
                catalogIndex.put(index, campaigns.getCampaign(index));
            }
        }
        Accounts accounts = campaigns.getAccounts();
        MatchCursor match = catalogIndex.match(request, impressionIndex, nowMillis);
        while (match.next()) {
            int index = match.campaignIndex();
            if (accounts.getAvailableMicros(index) + accounts.get(index, Accounts.Field.LEASED)
                    >= match.priceMicros()) {
                return match.priceMicros();
            }
        }
        return 0;
    }
}
