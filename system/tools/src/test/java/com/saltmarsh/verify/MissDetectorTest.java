package com.saltmarsh.verify;

import static com.saltmarsh.verify.MissDefinition.LINEARIZED;
import static com.saltmarsh.verify.MissDefinition.LINEARIZED_AT_ONE_PERCENT;
import static com.saltmarsh.verify.MissDefinition.STRICT;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.load.record.Answer;
import com.saltmarsh.load.record.Bid;
import com.saltmarsh.load.record.Exchange;
import com.saltmarsh.load.record.RequestOutcome;
import com.saltmarsh.load.workload.Phase;
import com.saltmarsh.load.workload.Workload;
import com.saltmarsh.load.workload.WorkloadSpec;
import com.saltmarsh.verify.MissDetector.Entitlements;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MissDetectorTest {
    private final Workload workload =
            new Workload(WorkloadSpec.createZipf(1, 2, 1_000, 1).withPhases(Phase.createCascade(0, 1, 50)));
    private final int firstIndex = workload.findCampaignIndex("w-phase0-c0");
    private final List<CampaignHistory> histories = CampaignHistory.createHistories(workload);

    @Test
    void exactCounterHasOnlyStrictMissesAndWinsFirst95PercentOfEachBudget() {
        var random = new SplittableRandom(1);
        List<Exchange> exchanges = new ArrayList<>();
        long expectedWinCount = 0;
        for (int index = firstIndex; index < firstIndex + 5; index++) {
            Campaign campaign = workload.getCampaigns().get(index);
            for (long count = campaign.budgetMicros() / campaign.bidPriceMicros(); count > 0; count--) {
                exchanges.add(addBid(index, exchanges.size(), random.nextInt(1_000, 9_000)));
            }
            expectedWinCount += (campaign.budgetMicros() - Math.ceilDiv(campaign.budgetMicros(), 100) * 5)
                    / campaign.bidPriceMicros();
        }
        MissDetector detector = createDetector();

        List<Entitlements> results = exchanges.stream()
                .map(exchange -> detector.findEntitlements(
                        exchange, workload.findCampaignIndex(exchange.answer().getWinnerId())))
                .toList();

        assertThat(results).noneMatch(result -> result.isMissed(LINEARIZED_AT_ONE_PERCENT));
        assertThat(results).anyMatch(result -> result.isMissed(STRICT));
        assertThat(results.stream()
                        .filter(result -> result.get(LINEARIZED) != null)
                        .count())
                .isEqualTo(expectedWinCount);
    }

    @Test
    void findsMissBehindFortyCampaignsWhoseBudgetsAreInFlight() {
        for (int index = firstIndex; index < firstIndex + 40; index++) {
            Campaign campaign = workload.getCampaigns().get(index);
            for (long count = campaign.budgetMicros() / campaign.bidPriceMicros(); count > 0; count--) {
                addBid(index, 0, 9_000);
            }
        }
        Exchange early = addBid(firstIndex + 45, 0, 2_000);

        Entitlements entitlements = createDetector().findEntitlements(early, firstIndex + 45);

        assertThat(entitlements.get(STRICT)).isEqualTo(createMiss(firstIndex));
        assertThat(entitlements.get(LINEARIZED)).isEqualTo(createMiss(firstIndex + 40));
    }

    private Entitlement createMiss(int campaignIndex) {
        return new Entitlement(
                campaignIndex, workload.getCampaigns().get(campaignIndex).bidPriceMicros(), true);
    }

    private MissDetector createDetector() {
        histories.forEach(CampaignHistory::finishRecording);
        return new MissDetector(histories, 0);
    }

    private Exchange addBid(int campaignIndex, long sentMicros, int latencyMicros) {
        Campaign campaign = workload.getCampaigns().get(campaignIndex);
        var answer = new Answer(
                RequestOutcome.BID, new Bid(campaign.id(), "", "", campaign.bidPriceMicros(), 0), latencyMicros, 0);
        histories.get(campaignIndex).addBid(sentMicros, answer);
        return new Exchange(workload.createRequest(0, 0), sentMicros, "", answer);
    }
}
