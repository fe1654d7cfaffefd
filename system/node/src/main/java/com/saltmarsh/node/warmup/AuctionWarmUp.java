package com.saltmarsh.node.warmup;

import com.saltmarsh.protocol.bidder.IndexMatcher;
import com.saltmarsh.protocol.bidder.IndexReader;
import com.saltmarsh.protocol.bidder.Ranker;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.Ranking;
import com.saltmarsh.protocol.model.RefusedPrice;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/**
 * Parses and matches synthetic requests while the node waits for something else. The optimizing compiler waits for
 * 5,000 calls of a method, also with cached profiles, and a {@link WarmUpCluster} would need seconds for those.
 */
final class AuctionWarmUp {
    private static final int ROUND_COUNT = 30;
    private static final int CANDIDATE_LIMIT = 16;

    /** One winner in this many lists runners-up, and one in this many meets a write. */
    private static final int RARE_PATH_INTERVAL = 8;

    private final IndexMatcher matcher = new IndexMatcher(/* tieSeed= */ 1);
    private final SplittableRandom random = new SplittableRandom(1);
    private final WarmUpTraffic traffic;

    private AuctionWarmUp(WarmUpTraffic traffic) {
        this.traffic = traffic;
    }

    /** Ends early once {@code isCancelled} holds. Returns the number of requests that had a winner. */
    static int runAuctions(WarmUpTraffic traffic, BooleanSupplier isCancelled) {
        var warmUp = new AuctionWarmUp(traffic);
        for (int index = 0; index < traffic.campaigns().size(); index++) {
            CampaignDefinition definition =
                    CampaignDefinition.of(traffic.campaigns().get(index));
            warmUp.matcher.putCampaign(new CatalogEntry(index, /* revision= */ 1, definition));
        }
        int winnerCount = 0;
        for (int round = 0; round < ROUND_COUNT && !isCancelled.getAsBoolean(); round++) {
            winnerCount += warmUp.runRound();
        }
        return winnerCount;
    }

    /** Each round has a new reader, because the real ones also start with empty pools and caches. */
    private int runRound() {
        IndexReader reader = matcher.createReader(random.nextLong());
        var ranker = new Ranker(reader, (_, _) -> {});
        int winnerCount = 0;
        for (byte[] body : traffic.bodies()) {
            Ranking ranking = ranker.rankRequest(
                    ByteRange.wrap(body),
                    List.of(),
                    this::onWinner,
                    CANDIDATE_LIMIT,
                    System.currentTimeMillis(),
                    _ -> {});
            winnerCount += ranking.impressions().isEmpty() ? 0 : 1;
        }
        return winnerCount;
    }

    /** Returns whether to list runners-up. A write at this point makes the reader repeat the match. */
    private boolean onWinner(int campaignIndex, long priceMicros) {
        if (random.nextInt(RARE_PATH_INTERVAL) == 0) {
            matcher.setRefusedPrice(
                    campaignIndex, (random.nextBoolean() ? priceMicros : 1) * (random.nextBoolean() ? 1 : -1));
            for (int count = 0; count < 4; count++) {
                matcher.setRefusedPrice(random.nextInt(traffic.campaigns().size()), RefusedPrice.NONE);
            }
        }
        return random.nextInt(RARE_PATH_INTERVAL) == 0;
    }
}
