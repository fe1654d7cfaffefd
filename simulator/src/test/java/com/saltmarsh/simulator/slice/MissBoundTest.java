package com.saltmarsh.simulator.slice;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.load.workload.Workload;
import com.saltmarsh.load.workload.WorkloadSpec;
import com.saltmarsh.verify.MissCounter.CampaignMisses;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MissBoundTest {
    private static Campaign createCampaign(long budgetPrices) {
        Campaign campaign =
                new Workload(WorkloadSpec.createZipf(1, 2, 1, 1)).getCampaigns().getFirst();
        return campaign.withBudgetMicros(budgetPrices * campaign.bidPriceMicros());
    }

    @ParameterizedTest
    @CsvSource({"0.02, 33", "0.1, 121", "0.2, 198", "0.5, 305", "1, 381"})
    void reproducesSmallestBudgetsOfDocumentation(double lateShare, long budgetPrices) {
        var bound = new MissBound(32, lateShare);
        assertThat(bound.computeMissShare(createCampaign(budgetPrices))).isLessThan(0.01);
        assertThat(bound.computeMissShare(createCampaign(budgetPrices - 1))).isGreaterThanOrEqualTo(0.01);
    }

    @Test
    void allowsOnlyCampaignBelowBoundWithinTwiceItsShare() {
        var bound = new MissBound(32, 0.5);
        assertThat(bound.allowsMisses(new CampaignMisses(createCampaign(94), 16, 100)))
                .isTrue();
        assertThat(bound.allowsMisses(new CampaignMisses(createCampaign(94), 20, 100)))
                .isFalse();
        assertThat(bound.allowsMisses(new CampaignMisses(createCampaign(305), 1, 100)))
                .isFalse();
    }
}
