package com.saltmarsh.simulator;

import static com.saltmarsh.simulator.ScenarioFixture.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Pacing;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.model.WitnessPolicy;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A single cell may hold a whole budget, and has unreported spend whenever a recall arrives. */
class DecreaseScenarioTest {
    private final ScenarioFixture fixture =
            new ScenarioFixture(Durability.LOCAL, WitnessPolicy.DEFAULT, Duration.ofMillis(10));

    private Campaign startCampaign() {
        fixture.cluster.addNode(Role.GATEWAY, "gateway-host");
        fixture.cluster.addNode(Role.BIDDER, "bidder-host");
        fixture.startTraffic(Duration.ofMillis(2));
        fixture.runForSeconds(2);
        return fixture.cluster.getLedger().getCampaigns().getCampaign(0);
    }

    private void requireBidsUpTo(Campaign campaign, long limitMicros) {
        fixture.cluster.putCampaigns(List.of(campaign));
        fixture.runForSeconds(2);

        assertThat(fixture.sumSentMicros()).isEqualTo(limitMicros);
    }

    @Test
    void lowerBudgetBindsBeforeASingleCellHasSpentIt() {
        Campaign campaign = startCampaign();
        long limitMicros = fixture.sumSentMicros() + 200 * PRICE;

        requireBidsUpTo(campaign.withBudgetMicros(limitMicros), limitMicros);
    }

    @Test
    void firstDailyBudgetBindsBeforeASingleCellHasSpentIt() {
        Campaign campaign = startCampaign();
        long limitMicros = fixture.sumSentMicros() + 200 * PRICE;

        requireBidsUpTo(campaign.withPacing(new Pacing(Pacing.Mode.ASAP, limitMicros, "UTC")), limitMicros);
    }
}
