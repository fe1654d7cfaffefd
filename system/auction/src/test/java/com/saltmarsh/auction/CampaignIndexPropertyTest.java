package com.saltmarsh.auction;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.auction.BruteForceMatcher.Match;
import com.saltmarsh.auction.BruteForceMatcher.Request;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.openrtb.TestRequests;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class CampaignIndexPropertyTest {
    private SplittableRandom random;
    private RandomMarket market;

    @Property(tries = 16, seed = "1", shrinking = ShrinkingMode.OFF)
    void agreesWithBruteForceUnderEditsAndClockJumps(@ForAll long seed) {
        random = new SplittableRandom(seed);
        market = new RandomMarket(random);
        var index = new CampaignIndex(seed);
        var exhausted = new BitSet();
        var campaigns = new Campaign[market.drawElement(List.of(5, 50, 4000, 4000))];
        for (int campaignIndex = 0; campaignIndex < campaigns.length; campaignIndex++) {
            campaigns[campaignIndex] = market.drawCampaign();
            index.put(campaignIndex, campaigns[campaignIndex]);
        }
        for (int step = 0; step < 100; step++) {
            for (int edit = 0; edit < 40; edit++) {
                int campaignIndex = random.nextInt(campaigns.length);
                if (random.nextBoolean()) {
                    campaigns[campaignIndex] = market.drawCampaign();
                    index.put(campaignIndex, campaigns[campaignIndex]);
                } else {
                    exhausted.set(campaignIndex, random.nextBoolean());
                    index.setExhausted(campaignIndex, exhausted.get(campaignIndex));
                }
            }
            checkRandomRequest(index, campaigns, exhausted);
        }
    }

    private void checkRandomRequest(CampaignIndex index, Campaign[] campaigns, BitSet exhausted) {
        Request request = market.drawRequest();
        Instant now = Instant.ofEpochMilli(random.nextInt(10));
        List<Match> eligible = new ArrayList<>();
        for (int campaignIndex = 0; campaignIndex < campaigns.length; campaignIndex++) {
            BruteForceMatcher.findMatch(campaignIndex, campaigns[campaignIndex], request, now)
                    .ifPresent(eligible::add);
        }
        List<Match> expected = eligible.stream()
                .filter(match -> !exhausted.get(match.campaignIndex()))
                .toList();

        index.loadRequest(TestRequests.parseRequest(request.formatJson()), now.toEpochMilli());
        MatchCursor cursor = index.match(0);
        List<Match> actual = new ArrayList<>();
        while (cursor.next()) {
            actual.add(
                    new Match(cursor.campaignIndex(), cursor.creativeIndex(), cursor.priceMicros(), cursor.dealId()));
        }

        assertThat(actual)
                .isSortedAccordingTo(
                        Comparator.comparingLong(Match::priceMicros).reversed());
        actual.sort(Comparator.comparingInt(Match::campaignIndex));
        assertThat(actual).isEqualTo(expected);
        assertThat(cursor.hasExhaustedMatch()).isEqualTo(eligible.size() > expected.size());
    }
}
