package com.saltmarsh.auction;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.openrtb.TestRequests;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The gateway may fund any candidate of each impression, so every combination of them must satisfy the pod. */
class PodRulesTest {
    private record Ad(String name, int durationSeconds, String domain, String category, String id, String file) {}

    /** In descending price. Each of B to E shares one property with A. */
    private static final List<Ad> ADS = List.of(
            new Ad("A", 20, "a.example", "IAB1", "a", "a"),
            new Ad("B", 30, "www.a.example", "IAB2", "b", "b"),
            new Ad("C", 15, "c.example", "IAB1", "c", "c"),
            new Ad("D", 25, "d.example", "IAB4", "a", "d"),
            new Ad("E", 10, "e.example", "IAB5", "e", "a"));

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'podid': 1                   | 'podid': 1                            | 2 | AB, AB
            'podid': 1, 'poddedupe': [5] | 'podid': 1, 'poddedupe': [5]          | 1 | A, A
            'podid': 1, 'poddedupe': [1] | 'podid': 2, 'poddedupe': [1]          | 1 | A, A
            'podid': 1, 'poddedupe': [1] | 'podid': 1                            | 1 | A, C
            'podid': 1                   | 'podid': 1, 'poddedupe': [1, 2]       | 1 | A, D
            'podid': 1                   | 'podid': 1, 'poddedupe': [1, 2, 3]    | 1 | A, E
            'podid': 1                   | 'podid': 1, 'poddedupe': [1, 2, 3, 4] | 1 | A, -
            'podid': 1, 'poddedupe': [1] | 'podid': 1, 'poddedupe': [1]          | 3 | ABD, CE
            'podid': 1, 'poddedupe': [1] | 'podid': 1, 'poddedupe': [1]          | 5 | ABDE, C
            'podid': 1, 'poddur': 40     | 'podid': 1, 'poddur': 40              | 1 | A, A
            'podid': 1, 'poddur': 39     | 'podid': 1, 'poddur': 39              | 5 | ACE, CE
            'podid': 1, 'poddur': 45     | 'podid': 1, 'poddur': 45              | 5 | ACDE, ACE
            'podid': 1, 'poddur': 29     | 'podid': 1, 'poddur': 29              | 1 | A, -
            'podid': 1, 'slotinpod': 1   | 'podid': 1, 'poddur': 20              | 1 | A, A
            'podid': 1, 'maxseq': 1      | 'podid': 1, 'maxseq': 1               | 2 | AB, -
            'podid': 1, 'maxseq': 2      | 'podid': 1, 'maxseq': 2               | 2 | AB, AB
            """)
    void listsOnlyCompatibleCandidates(String firstVideo, String secondVideo, int candidateLimit, String expected) {
        CampaignIndex index = createIndex();
        String json = "{'id': 'r', 'imp': [{'id': 1, 'video': {%s}}, {'id': 2, 'video': {%s}}]}"
                .formatted(firstVideo, secondVideo);

        assertThat(listCandidates(index, json, candidateLimit)).isEqualTo(expected);
        assertThat(listCandidates(index, json, candidateLimit))
                .as("the next request")
                .isEqualTo(expected);
    }

    private static String listCandidates(CampaignIndex index, String json, int candidateLimit) {
        index.loadRequest(TestRequests.parseRequest(json), 0);
        List<String> offers = new ArrayList<>();
        for (int impressionIndex = 0; impressionIndex < 2; impressionIndex++) {
            MatchCursor cursor = index.match(impressionIndex);
            var names = new StringBuilder();
            while (names.length() < candidateLimit && cursor.next()) {
                names.append(ADS.get(cursor.campaignIndex()).name());
            }
            offers.add(names.isEmpty() ? "-" : names.toString());
        }
        return String.join(", ", offers);
    }

    private static CampaignIndex createIndex() {
        var index = new CampaignIndex(1);
        for (Ad ad : ADS) {
            String markup = "<VAST version='3.0'><Ad><InLine><Linear><MediaFile type='video/mp4'>https://cdn.example/"
                    + ad.file() + "</MediaFile></Linear></InLine></Ad></VAST>";
            String json = """
                    {"id": "c", "advertiser_id": "acme", "budget_micros": 1, "bid_price_micros": %d, "creatives": [
                     {"id": "%s", "format": "video", "duration_seconds": %d, "mime_type": "video/mp4",
                      "advertiser_domain": "%s", "categories": ["%s"], "markup": "%s"}]}""".formatted(
                            100 - ADS.indexOf(ad), ad.id(), ad.durationSeconds(), ad.domain(), ad.category(), markup);
            index.put(ADS.indexOf(ad), CampaignJson.parse(json));
        }
        return index;
    }
}
