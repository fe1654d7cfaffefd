package com.saltmarsh.node.warmup;

import com.saltmarsh.auction.CampaignIndex;
import com.saltmarsh.openrtb.BidRequestParser;
import com.saltmarsh.openrtb.InvalidRequestException;
import java.util.function.BooleanSupplier;

/**
 * Parses and matches synthetic requests while a bidder's event loop loads the catalog. The optimizing compiler waits for
 * 5,000 calls of a method, also with cached profiles, and a {@link WarmUpCluster} would need seconds for those.
 */
final class AuctionWarmUp {
    private static final int MAX_ROUND_COUNT = 16;

    private AuctionWarmUp() {}

    /** Ends early once {@code isServing} holds. Returns the number of requests that had a winner. */
    static int runAuctions(WarmUpTraffic traffic, BooleanSupplier isServing) {
        var parser = new BidRequestParser();
        var index = new CampaignIndex(/* tieSeed= */ 1);
        for (int campaignIndex = 0; campaignIndex < traffic.campaigns().size(); campaignIndex++) {
            index.put(campaignIndex, traffic.campaigns().get(campaignIndex));
        }
        int winnerCount = 0;
        for (int round = 0; round < MAX_ROUND_COUNT && !isServing.getAsBoolean(); round++) {
            for (byte[] body : traffic.bodies()) {
                winnerCount += hasWinner(parser, index, body) ? 1 : 0;
            }
        }
        return winnerCount;
    }

    private static boolean hasWinner(BidRequestParser parser, CampaignIndex index, byte[] body) {
        try {
            index.loadRequest(parser.parse(body, 0, body.length), System.currentTimeMillis());
            return index.match(0).next();
        } catch (InvalidRequestException _) {
            return false;
        }
    }
}
