package com.saltmarsh.load.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.Campaign;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkloadTest {
    private static final WorkloadSpec SPEC = WorkloadSpec.createZipf(1, 2_000, 10_001, 10)
            .withGeneratorCount(2)
            .withPhases(Phase.createFlashCrowd(2, 4, 5_000_000), Phase.createEdits(5, 10, 4));
    private static final Workload WORKLOAD = new Workload(SPEC);

    @Test
    void dependsOnlyOnSpecGeneratorAndIndex() {
        Workload other = new Workload(SPEC);
        assertThat(other.getCampaigns()).isEqualTo(WORKLOAD.getCampaigns());
        assertThat(other.createRequestJson(1, 77))
                .isEqualTo(WORKLOAD.createRequestJson(1, 77))
                .isNotEqualTo(WORKLOAD.createRequestJson(0, 77));
        assertThat(other.getCampaigns().stream().map(Campaign::id).distinct()).hasSize(2_007);
    }

    @Test
    void requestsAverageOneKilobyte() {
        assertThat(IntStream.range(0, 1_000)
                        .map(index -> WORKLOAD.createRequestJson(0, index).length)
                        .average()
                        .orElseThrow())
                .isBetween(900.0, 1_150.0);
    }

    @Test
    void arrivalsHaveExponentialGapsAndTheExactRate() {
        long[] offsets = WORKLOAD.computeSendOffsetsNanos(0, 3);
        assertThat(offsets.length + WORKLOAD.getRequestsPerSecond(1)).isEqualTo(10_001);
        assertThat(offsets).isSorted();
        assertThat(offsets[0]).isGreaterThanOrEqualTo(3_000_000_000L);
        assertThat(offsets[offsets.length - 1]).isLessThan(4_000_000_000L);
        long longGapCount = IntStream.range(1, offsets.length)
                .filter(index -> offsets[index] - offsets[index - 1] > 200_000)
                .count();
        assertThat(longGapCount / 5_000.0)
                .as("share of gaps above the mean, 1/e")
                .isBetween(0.34, 0.40);
    }

    @Test
    void flashCrowdTakesItsShareOnlyDuringItsPhase() {
        assertThat(countFlashRequests(1)).isZero();
        assertThat(countFlashRequests(2)).isBetween(1_850L, 2_150L);
        assertThat(countFlashRequests(4)).isZero();
    }

    @Test
    void movingCrowdVisitsOneCampaignEvery50Millis() {
        var workload =
                new Workload(WorkloadSpec.createZipf(1, 2, 1_000, 1).withPhases(Phase.createMovingCrowd(0, 1, 4)));
        for (int index = 0; index < 1_000; index++) {
            AdPlacement placement = workload.createRequest(0, index).placement();
            if (placement.domain().equals("w-phase0.example")) {
                assertThat(placement.deals().getFirst().id()).isEqualTo("w-phase0-deal" + index / 50 % 4);
            }
        }
    }

    @Test
    void floorsOfOneCampaignVaryWithinItsPrices() {
        var workload =
                new Workload(WorkloadSpec.createZipf(1, 2, 1_000, 1).withPhases(Phase.createVaryingFloors(0, 1, 1)));
        Campaign campaign = workload.getCampaigns().get(workload.findCampaignIndex("w-phase0-c0"));
        var floors = IntStream.range(0, 1_000)
                .mapToObj(index -> workload.createRequest(0, index).placement())
                .filter(placement -> placement.domain().equals("w-phase0.example"))
                .mapToLong(placement -> placement.deals().getFirst().floorMicros())
                .summaryStatistics();
        assertThat(floors.getMin()).isBetween(campaign.bidPriceMicros(), floors.getMax() / 4);
        assertThat(floors.getMax()).isLessThanOrEqualTo(campaign.maxBidPriceMicros());
    }

    private static long countFlashRequests(int second) {
        return IntStream.range(second * 5_000, (second + 1) * 5_000)
                .filter(index ->
                        WORKLOAD.createRequest(1, index).placement().domain().equals("w-phase0.example"))
                .count();
    }
}
