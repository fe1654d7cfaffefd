package com.saltmarsh.auction;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.TestRequests;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TieBreakingTest {
    private static final int CAMPAIGN_COUNT = 400;

    /** The tied campaigns are in one to three lists each, and every fourth campaign is blocked. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void spreadsWinsEvenly(boolean tiedByFloor) {
        var winCounts = drawWinners(1, tiedByFloor, 300_000).stream()
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));

        assertThat(winCounts.values())
                .hasSize(300)
                .allSatisfy(count -> assertThat(count).isBetween(850L, 1150L));
    }

    @Test
    void derivesWinnersFromTheSeed() {
        assertThat(drawWinners(1, false, 50))
                .isEqualTo(drawWinners(1, false, 50))
                .isNotEqualTo(drawWinners(2, false, 50));
    }

    private static List<Integer> drawWinners(long seed, boolean tiedByFloor, int auctionCount) {
        var index = new CampaignIndex(seed);
        List<String> segments = List.of("a", "b", "c");
        for (int campaignIndex = 0; campaignIndex < CAMPAIGN_COUNT; campaignIndex++) {
            var creative =
                    new Creative("c", Creative.Format.BANNER, 1, 1, 0, "", "", "", List.of("IAB" + campaignIndex % 4));
            var targeting = new Targeting(
                    List.of(), List.of(), List.of(), List.of(), segments.subList(0, campaignIndex % 7 % 4));
            index.put(
                    campaignIndex,
                    new Campaign(
                            "id",
                            "advertiser",
                            Campaign.Status.ACTIVE,
                            1,
                            tiedByFloor ? 1000 - campaignIndex % 5 : 1000,
                            1000 + campaignIndex % 3,
                            null,
                            null,
                            targeting,
                            List.of(creative)));
        }
        BidRequest request = TestRequests.parseRequest("""
                {'id': 'r', 'imp': [{'id': '1', 'bidfloor': %d, 'banner': {'w': 1, 'h': 1}}], 'bcat': ['IAB0'],
                 'user': {'data': [{'segment': %s}]}}""".formatted(
                        tiedByFloor ? 1 : 0,
                        segments.stream().map("{'id': '%s'}"::formatted).toList()));
        List<Integer> winners = new ArrayList<>();
        for (int auction = 0; auction < auctionCount; auction++) {
            index.loadRequest(request, 0);
            MatchCursor cursor = index.match(0);
            assertThat(cursor.next()).isTrue();
            winners.add(cursor.campaignIndex());
        }
        return winners;
    }
}
