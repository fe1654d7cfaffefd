package com.saltmarsh.auction;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.openrtb.TestRequests;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Matches against videos whose bitrates all differ, so that no two share a {@link VideoClass}. */
class DistinctVideosTest {
    private static final int CAMPAIGN_COUNT = 20_000;
    private static final CampaignIndex INDEX = new CampaignIndex(1);

    /** Only the campaign with the lowest price has a bitrate below 600. */
    @BeforeAll
    static void putCampaigns() {
        putVideo(0, 15, 400);
        for (int campaignIndex = 1; campaignIndex < CAMPAIGN_COUNT; campaignIndex++) {
            putVideo(campaignIndex, 15 << (campaignIndex % 3), 700 + campaignIndex);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            1  | 1  | 'maxbitrate': 600, 'mincpmpersec': 0.2
            1  | 0  | 'delivery': [1], 'mincpmpersec': 0.2
            12 | 12 | 'podid': 1, 'maxbitrate': 600
            4  | 4  | 'podid': 1, 'maxbitrate': 600, 'mincpmpersec': 0.2
            12 | 2  | 'podid': 1, 'poddur': 60, 'mincpmpersec': 0.2
            12 | 2  | 'podid': 1, 'maxseq': 2
            """)
    void matchesOrdinaryRequestWithinWorkLimit(int slotCount, int expectedWinnerCount, String fields) {
        String slot = "'video': {'mimes': ['video/mp4'], 'maxduration': 30, %s}".formatted(fields);

        assertThat(findFilledSlots(Collections.nCopies(slotCount, slot))).hasSize(expectedWinnerCount);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'video': {'mimes': ['video/webm']}",
                "'video': {'battr': [16]}",
                "'video': {'rqddurs': [7]}",
                "'video': {'protocols': [2]}",
                "'video': {'delivery': [1]}",
                "'video': {}, 'secure': 1",
                "'video': {'skip': 0}",
                "'video': {'minduration': 61}",
                "'video': {'maxduration': 14}",
                "'video': {'minbitrate': 900000}",
                "'video': {'maxbitrate': 100}",
                "'video': {'linearity': 2}",
                "'video': {'poddur': 14}"
            })
    void appliesRestrictionOnlyToItsOwnSlot(String restrictedSlot) {
        assertThat(findFilledSlots(List.of(restrictedSlot, "'video': {}"))).containsExactly(1);
        assertThat(countCandidates(1)).isEqualTo(100);
    }

    @Test
    void appliesCapacityOnlyToItsOwnPod() {
        String slot = "'video': {'podid': 1, 'maxseq': 1}";

        assertThat(findFilledSlots(List.of(slot, slot, "'video': {}"))).containsExactly(0, 2);
        assertThat(countCandidates(2)).isEqualTo(100);
    }

    /** Counts up to 100, because the first candidates of a search bypass the {@link CreativeFilters}. */
    private static int countCandidates(int impressionIndex) {
        MatchCursor cursor = INDEX.match(impressionIndex);
        int candidateCount = 0;
        while (candidateCount < 100 && cursor.next()) {
            candidateCount++;
        }
        return candidateCount;
    }

    private static List<Integer> findFilledSlots(List<String> slots) {
        List<String> impressions = IntStream.range(0, slots.size())
                .mapToObj(index -> "{'id': %d, %s}".formatted(index, slots.get(index)))
                .toList();
        INDEX.loadRequest(TestRequests.parseRequest("{'id': 'r', 'imp': %s}".formatted(impressions)), 0);
        return IntStream.range(0, slots.size())
                .filter(index -> INDEX.match(index).next())
                .boxed()
                .toList();
    }

    private static void putVideo(int campaignIndex, int durationSeconds, int lowestBitrateKbps) {
        String mediaFiles = IntStream.of(1, 2, 4)
                .mapToObj(factor ->
                        "<MediaFile delivery='progressive' type='video/mp4' bitrate='%d'>http://a.example/v</MediaFile>"
                                .formatted(factor * lowestBitrateKbps))
                .collect(Collectors.joining());
        String markup = """
                <VAST version='3.0'><Ad><InLine><Creatives><Creative><Linear skipoffset='00:00:05'>
                <MediaFiles>%s</MediaFiles></Linear></Creative></Creatives></InLine></Ad></VAST>""".formatted(mediaFiles);
        var video = new Creative("v", Creative.Format.VIDEO, 0, 0, durationSeconds, "video/mp4", markup, "", List.of());
        long priceMicros = 12_000L + campaignIndex;
        INDEX.put(
                campaignIndex,
                new Campaign(
                        "c",
                        "a",
                        Campaign.Status.ACTIVE,
                        1,
                        priceMicros,
                        priceMicros,
                        null,
                        null,
                        Targeting.ANY,
                        List.of(video)));
    }
}
