package com.saltmarsh.auction;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignCodec;
import com.saltmarsh.campaign.CampaignPart;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.ExclusionSet;
import com.saltmarsh.campaign.Exclusions;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.openrtb.TestRequests;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ExclusionPropertyTest {
    private static final List<String> DOMAINS = List.of("a.example", "x.a.example", "b.example", "example");
    private static final List<String> LIST_IDS = List.of("first", "second");

    private static final Creative CREATIVE = new Creative("c", Creative.Format.BANNER, 1, 1, 0, "", "x", "", List.of());

    private final Random random = new Random(1);
    private final CampaignIndex index = new CampaignIndex(1);
    private final Map<Integer, Exclusions> exclusionsByIndex = new HashMap<>();
    private final Map<String, List<String>> valuesByListId = new HashMap<>();

    /** Enough campaigns share their exclusions for the postings' filters and their caches to decide them. */
    @Test
    void matchesAsTheRulesSayThroughEditsOfCampaignsAndLists() {
        for (int step = 0; step < 3000; step++) {
            editCampaign(random.nextInt(300));
            if (step % 10 == 0) {
                editList(LIST_IDS.get(random.nextInt(2)));
                String domain = DOMAINS.get(random.nextInt(DOMAINS.size()));
                assertThat(listMatches(domain))
                        .containsExactlyInAnyOrderElementsOf(exclusionsByIndex.keySet().stream()
                                .filter(key -> allowsDomain(exclusionsByIndex.get(key), domain))
                                .toList());
            }
        }
    }

    @Test
    void findsWinnerBehind100000ExcludedCampaignsWithinTheWorkLimit() {
        index.putList("first", ExclusionSet.of(ExclusionSet.Type.DOMAINS, List.of("a.example")));
        index.put(0, createCampaign(1, Exclusions.NONE));
        for (int campaignIndex = 1; campaignIndex <= 100_000; campaignIndex++) {
            var exclusions =
                    new Exclusions(List.of(campaignIndex + ".example"), List.of(), List.of(), List.of("first"));
            index.put(campaignIndex, createCampaign(1 + campaignIndex, exclusions));
        }
        assertThat(listMatches("a.example")).containsExactly(0);
    }

    private void editCampaign(int campaignIndex) {
        if (exclusionsByIndex.containsKey(campaignIndex) && random.nextBoolean()) {
            index.put(
                    campaignIndex,
                    0,
                    createCampaign(1 + random.nextInt(50), Exclusions.NONE),
                    Set.of(CampaignPart.TARGETING));
            return;
        }
        var exclusions = new Exclusions(drawSubset(DOMAINS), List.of(), List.of(), drawSubset(LIST_IDS));
        byte[] bytes = CampaignCodec.encode(createCampaign(1 + random.nextInt(50), exclusions));
        assertThat(CampaignCodec.hasExclusions(bytes)).isEqualTo(!exclusions.isEmpty());
        exclusionsByIndex.put(campaignIndex, exclusions);
        index.put(campaignIndex, CampaignCodec.decode(bytes));
    }

    private void editList(String listId) {
        List<String> values = random.nextInt(5) == 0 ? null : drawSubset(DOMAINS);
        valuesByListId.put(listId, values);
        index.putList(listId, values == null ? null : ExclusionSet.of(ExclusionSet.Type.DOMAINS, values));
    }

    private boolean allowsDomain(Exclusions exclusions, String domain) {
        return Stream.concat(
                        Stream.of(exclusions.domains()),
                        exclusions.listIds().stream().map(valuesByListId::get))
                .allMatch(values ->
                        values != null && values.stream().noneMatch(value -> ("." + domain).endsWith("." + value)));
    }

    private List<Integer> listMatches(String domain) {
        index.loadRequest(
                TestRequests.parseRequest(
                        "{'id': 'r', 'imp': [{'id': '1', 'banner': {'w': 1, 'h': 1}}], 'site': {'domain': '%s'}}"
                                .formatted(domain)),
                0);
        List<Integer> matches = new ArrayList<>();
        for (MatchCursor cursor = index.match(0); cursor.next(); ) {
            matches.add(cursor.campaignIndex());
        }
        return matches;
    }

    private List<String> drawSubset(List<String> values) {
        return values.stream().filter(_ -> random.nextInt(4) == 0).toList();
    }

    private static Campaign createCampaign(long priceMicros, Exclusions exclusions) {
        return new Campaign(
                "c",
                "a",
                Campaign.Status.ACTIVE,
                1,
                priceMicros,
                priceMicros,
                null,
                null,
                Targeting.ANY.withExclusions(exclusions),
                List.of(CREATIVE));
    }
}
