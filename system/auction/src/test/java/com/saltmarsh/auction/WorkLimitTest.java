package com.saltmarsh.auction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.openrtb.TestRequests;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkLimitTest {
    private static final String POD = "'video': {'podid': 1, 'poddedupe': [2]}";

    private final CampaignIndex index = new CampaignIndex(1);

    @Test
    void refusesLargestPodOnlyIfEachUnfillableSlotReadsTheCatalog() {
        putVideos(10_000, Targeting.ANY);

        String podWithBanners = POD + ", 'banner': {'w': 1, 'h': 1}";
        assertThatThrownBy(() -> countWinners(128, podWithBanners, 0)).isInstanceOf(WorkLimitException.class);
        assertThat(countWinners(128, POD, 0)).isEqualTo(3);
    }

    @Test
    void refusesProductOfImpressionsSegmentsAndDurationFloors() {
        putVideos(200, new Targeting(List.of(), List.of(), List.of(), List.of(), formatAll("s%d", 100)));
        String video = "'video': {'mincpmpersec': 0.001}";

        assertThatThrownBy(() -> countWinners(128, video, 512)).isInstanceOf(WorkLimitException.class);
        assertThat(countWinners(8, video, 50)).isEqualTo(8);
    }

    @Test
    void refusesProductOfOfferedAndTargetedDeals() {
        putVideos(20, new Targeting(formatAll("d%d", 4096), List.of(), List.of(), List.of(), List.of()));

        assertThatThrownBy(() -> countWinners(1, formatDeals("x", 4096), 0)).isInstanceOf(WorkLimitException.class);
        assertThat(countWinners(1, formatDeals("d", 100), 0)).isEqualTo(1);
    }

    @Test
    void omitsRunnersUpAtTheirLimitAndStillFindsEveryWinner() {
        putVideos(10_000, Targeting.ANY);
        loadRequest(128, "'video': {}", 0);

        int runnerUpCount = 0;
        for (int impressionIndex = 0; impressionIndex < 128; impressionIndex++) {
            MatchCursor cursor = index.match(impressionIndex);
            assertThat(cursor.next()).isTrue();
            assertThat(cursor.campaignIndex()).isEqualTo(9999);
            while (cursor.nextRunnerUp()) {
                runnerUpCount++;
            }
        }
        assertThat(runnerUpCount).isBetween(1000, 100_000);
    }

    private int countWinners(int impressionCount, String impressionFields, int segmentCount) {
        loadRequest(impressionCount, impressionFields, segmentCount);
        return IntStream.range(0, impressionCount)
                .map(impressionIndex -> index.match(impressionIndex).next() ? 1 : 0)
                .sum();
    }

    private void loadRequest(int impressionCount, String impressionFields, int segmentCount) {
        String json = "{'id': 'r', 'imp': %s, 'user': {'data': [{'segment': %s}]}}"
                .formatted(
                        formatAll("{'id': %d, " + impressionFields + "}", impressionCount),
                        formatAll("{'id': 's%d'}", segmentCount));
        index.loadRequest(TestRequests.parseRequest(json), 0);
    }

    private void putVideos(int campaignCount, Targeting targeting) {
        for (int number = 0; number < campaignCount; number++) {
            var video = new Creative(
                    "v",
                    Creative.Format.VIDEO,
                    0,
                    0,
                    1 + number % 100,
                    "video/mp4",
                    "",
                    "",
                    List.of("IAB" + number % 3));
            long priceMicros = 1000L + number;
            index.put(
                    number,
                    new Campaign(
                            "c",
                            "a",
                            Campaign.Status.ACTIVE,
                            1,
                            priceMicros,
                            priceMicros,
                            null,
                            null,
                            targeting,
                            List.of(video)));
        }
    }

    private static String formatDeals(String idPrefix, int dealCount) {
        return "'video': {}, 'pmp': {'deals': %s}".formatted(formatAll("{'id': '" + idPrefix + "%d'}", dealCount));
    }

    private static List<String> formatAll(String format, int count) {
        return IntStream.range(0, count).mapToObj(format::formatted).toList();
    }
}
