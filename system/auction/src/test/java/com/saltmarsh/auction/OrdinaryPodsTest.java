package com.saltmarsh.auction;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.openrtb.TestRequests;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Matches against campaigns with two videos each, whose bitrates all differ and whose ids name their durations. */
class OrdinaryPodsTest {
    private static final CampaignIndex INDEX = new CampaignIndex(1);

    @BeforeAll
    static void putCampaigns() {
        var random = new Random(1);
        List<Integer> durationsSeconds = Arrays.asList(6, 15, 30, 60);
        for (int campaignIndex = 0; campaignIndex < 20_000; campaignIndex++) {
            Collections.shuffle(durationsSeconds, random);
            String category = "IAB" + (1 + campaignIndex % 5);
            List<Creative> videos = durationsSeconds.stream()
                    .limit(2)
                    .map(seconds -> createVideo(seconds, category, random))
                    .toList();
            INDEX.put(
                    campaignIndex,
                    new Campaign(
                            "c",
                            "a",
                            Campaign.Status.ACTIVE,
                            1,
                            random.nextLong(1000, 20_000),
                            40_000,
                            null,
                            null,
                            Targeting.ANY,
                            videos));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            4  | 4  | 'poddedupe': [3], 'mincpmpersec': 0.5
            8  | 4  | 'poddedupe': [3], 'mincpmpersec': 0.5
            8  | 5  | 'poddedupe': [2], 'mincpmpersec': 0.5
            6  | 4  | 'poddedupe': [1, 2, 3, 4], 'mincpmpersec': 0.5
            12 | 1  | 'mincpmpersec': 0.5, 'poddur': 63
            12 | 2  | 'maxseq': 2
            """)
    void fillsPodWithin200000Steps(int slotCount, int expectedWinnerCount, String fields) {
        List<String> impressions = IntStream.range(0, slotCount)
                .mapToObj(index ->
                        "{'id': %d, 'video': {'mimes': ['video/mp4'], 'podid': 1, %s}}".formatted(index, fields))
                .toList();
        var checkCount = new AtomicInteger(); // One check for each 10,000 steps.
        INDEX.getWriterSearcher().setDeadlineCheck(() -> checkCount.incrementAndGet() > 20);

        INDEX.loadRequest(TestRequests.parseRequest("{'id': 'r', 'imp': %s}".formatted(impressions)), 0);

        assertThat(IntStream.range(0, slotCount)
                        .filter(index -> INDEX.match(index).next()))
                .hasSize(expectedWinnerCount);
    }

    private static Creative createVideo(int durationSeconds, String category, Random random) {
        String mediaFiles = IntStream.of(500, 1500, 4000)
                .mapToObj(kbps -> "<MediaFile type='video/mp4' bitrate='%d'>https://a.example/%d</MediaFile>"
                        .formatted(kbps + random.nextInt(300), random.nextLong()))
                .collect(Collectors.joining());
        String markup = """
                <VAST version='4.0'><Ad><InLine><Creatives><Creative><Linear>
                <MediaFiles>%s</MediaFiles></Linear></Creative></Creatives></InLine></Ad></VAST>""".formatted(mediaFiles);
        return new Creative(
                "v" + durationSeconds,
                Creative.Format.VIDEO,
                0,
                0,
                durationSeconds,
                "video/mp4",
                markup,
                "",
                List.of(category));
    }
}
