package com.saltmarsh.simulator;

import static com.saltmarsh.simulator.ScenarioFixture.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Pacing;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.wallet.Calendar;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Days of 4 s. Those of UTC start at second 0 of the run, and those of Tokyo at second 2. */
class TimeZoneScenarioTest {
    private static final long DAY_MILLIS = 4000;
    private static final long DAILY_BUDGET_MICROS = 10 * PRICE;

    private final ScenarioFixture fixture = new ScenarioFixture();

    @Test
    void exhaustedDailyBudgetIsRenewedOnTheFirstWholeDayOfANewZone() {
        long startMillis = fixture.scheduler.getEpochMillis();
        fixture.cluster.setCalendar((zoneName, timeMillis) -> {
            long offsetMillis = startMillis + (zoneName.equals("UTC") ? 0 : DAY_MILLIS / 2);
            long dayStartMillis = timeMillis - Math.floorMod(timeMillis - offsetMillis, DAY_MILLIS);
            return new Calendar.Day(dayStartMillis, dayStartMillis + DAY_MILLIS);
        });
        fixture.cluster.addNode(Role.GATEWAY, "gateway-host");
        fixture.cluster.addNode(Role.BIDDER, "bidder-host");
        fixture.runForSeconds(1);
        setTimeZone("Asia/Tokyo");
        fixture.scheduler.runFor(Duration.ofMillis(1500));
        fixture.startTraffic(Duration.ofMillis(10));
        fixture.runForSeconds(1);

        // Tokyo's day ends at second 6, within the UTC day that ends at second 8.
        setTimeZone("UTC");
        fixture.runForSeconds(4);
        assertThat(fixture.sumSentMicros()).isEqualTo(DAILY_BUDGET_MICROS);

        fixture.runForSeconds(2);
        assertThat(fixture.sumSentMicros()).isEqualTo(2 * DAILY_BUDGET_MICROS);
    }

    private void setTimeZone(String zoneName) {
        Campaign campaign = fixture.cluster.getLedger().getCampaigns().getCampaign(0);
        fixture.cluster.putCampaigns(
                List.of(campaign.withPacing(new Pacing(Pacing.Mode.ASAP, DAILY_BUDGET_MICROS, zoneName))));
    }
}
