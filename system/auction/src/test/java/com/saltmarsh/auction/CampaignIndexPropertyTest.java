package com.saltmarsh.auction;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.auction.BruteForceMatcher.Match;
import com.saltmarsh.auction.BruteForceMatcher.Request;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignPart;
import com.saltmarsh.openrtb.TestRequests;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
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
        var throttled = new BitSet();
        var campaigns = new Campaign[market.drawElement(List.of(5, 50, 4000, 4000))];
        for (int campaignIndex = 0; campaignIndex < campaigns.length; campaignIndex++) {
            campaigns[campaignIndex] = market.drawCampaign();
            index.put(campaignIndex, campaigns[campaignIndex]);
        }
        for (int step = 0; step < 100; step++) {
            for (int edit = 0; edit < 40; edit++) {
                int campaignIndex = random.nextInt(campaigns.length);
                if (random.nextBoolean()) {
                    campaigns[campaignIndex] = editCampaign(index, campaignIndex, campaigns[campaignIndex]);
                } else {
                    int refusedPriceMicros = random.nextInt(-1, 2);
                    exhausted.set(campaignIndex, refusedPriceMicros == 1);
                    throttled.set(campaignIndex, refusedPriceMicros == -1);
                    index.setRefusedPrice(campaignIndex, refusedPriceMicros);
                }
            }
            checkRandomRequest(index, campaigns, exhausted, throttled);
        }
        IntStream.range(0, campaigns.length).forEach(index::remove);
        CampaignEncoder encoder = index.encoder;
        assertThat(List.of(encoder.advertisers, encoder.contents, encoder.markups, encoder.sharedLists))
                .allMatch(table -> table.getValueCount() == 0);
    }

    /** Puts a new campaign that keeps random parts of {@code previous}, and returns the combination. */
    private Campaign editCampaign(CampaignIndex index, int campaignIndex, Campaign previous) {
        Campaign edit = market.drawCampaign();
        var keptParts = EnumSet.allOf(CampaignPart.class);
        keptParts.removeIf(_ -> random.nextInt(3) > 0);
        index.put(campaignIndex, /* revision= */ 0, edit, keptParts);
        return new Campaign(
                edit.id(),
                edit.advertiserId(),
                edit.status(),
                0,
                edit.bidPriceMicros(),
                edit.maxBidPriceMicros(),
                edit.startTime(),
                edit.endTime(),
                (keptParts.contains(CampaignPart.TARGETING) ? previous : edit).targeting(),
                (keptParts.contains(CampaignPart.CREATIVES) ? previous : edit).creatives());
    }

    private void checkRandomRequest(CampaignIndex index, Campaign[] campaigns, BitSet exhausted, BitSet throttled) {
        Request request = market.drawRequest();
        Instant now = Instant.ofEpochMilli(random.nextInt(10));
        List<Match> eligible = new ArrayList<>();
        for (int campaignIndex = 0; campaignIndex < campaigns.length; campaignIndex++) {
            BruteForceMatcher.findMatch(campaignIndex, campaigns[campaignIndex], request, now)
                    .filter(match -> !throttled.get(match.campaignIndex()))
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
