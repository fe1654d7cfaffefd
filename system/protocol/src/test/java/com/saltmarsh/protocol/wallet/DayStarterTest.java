package com.saltmarsh.protocol.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Pacing;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.protocol.ManualClock;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.ledger.ZoneDay;
import com.saltmarsh.protocol.model.LedgerTime;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DayStarterTest {
    private final Ledger ledger = new Ledger(LedgerSnapshot.createEmpty());

    @ParameterizedTest
    @CsvSource({
        "America/New_York,  2027-03-14T12:00:00Z, 2027-03-14T05:00:00Z, 2027-03-15T04:00:00Z", // 23 hours
        "America/New_York,  2027-11-07T12:00:00Z, 2027-11-07T04:00:00Z, 2027-11-08T05:00:00Z", // 25 hours
        "America/Sao_Paulo, 2018-11-04T12:00:00Z, 2018-11-04T03:00:00Z, 2018-11-05T02:00:00Z", // It starts at 01:00.
        "America/St_Johns,  2010-11-07T03:00:00Z, 2010-11-07T02:30:00Z, 2010-11-08T03:30:00Z", // 00:01 became 23:01.
        "Unknown/Zone,      2027-01-10T12:00:00Z, 2027-01-10T00:00:00Z, 2027-01-11T00:00:00Z"
    })
    void leaderCommitsTheBoundariesOfTheLocalDay(String zoneName, String time, String start, String end) {
        putCampaign(zoneName);

        assertThat(startDay(time, Calendar.SYSTEM)).containsExactly(start, end);
    }

    @Test
    void leadersWithDifferentZoneDatabasesStartOneDayForEachDate() {
        Calendar earlier = (_, timeMillis) -> Calendar.SYSTEM.findDay("UTC+01:00", timeMillis);
        putCampaign("UTC");
        startDay("2027-01-10T12:00:00Z", earlier);

        assertThat(startDay("2027-01-10T23:00:00Z", Calendar.SYSTEM))
                .containsExactly("2027-01-10T23:00:00Z", "2027-01-12T00:00:00Z");
        assertThat(startDay("2027-01-12T00:00:00Z", earlier))
                .containsExactly("2027-01-12T00:00:00Z", "2027-01-12T23:00:00Z");
    }

    private void putCampaign(String zoneName) {
        var campaign = new Campaign(
                        "campaign",
                        "advertiser",
                        Campaign.Status.ACTIVE,
                        1000,
                        1,
                        1,
                        null,
                        null,
                        Targeting.ANY,
                        List.of())
                .withPacing(new Pacing(Pacing.Mode.ASAP, 10, zoneName));
        applyCommand(new AdminCommand.PutCampaigns(
                0, 0, List.of(CampaignChange.of(campaign, CampaignChange.ANY_VERSION)), "test", 0));
    }

    /** Returns the start and the end of the zone's day after a new leader's tick at {@code time}. */
    private List<String> startDay(String time, Calendar calendar) {
        applyCommand(new LeaderCommand.AdvanceTime(
                new LedgerTime(0, Instant.parse(time).toEpochMilli())));
        var pipeline = new CommandPipeline(1, (_, command) -> applyCommand(command), new ManualClock());
        new DayStarter(ledger, pipeline, calendar, Timeouts.DEFAULT).startDueDays();
        ZoneDay day =
                ledger.getCampaigns().getAccounts().getSchedules().getZoneDays().getFirst();
        return List.of(
                Instant.ofEpochMilli(day.startMillis()).toString(),
                Instant.ofEpochMilli(day.endMillis()).toString());
    }

    private void applyCommand(Command command) {
        ledger.applyCommand(ledger.getAppliedIndex() + 1, 1, command);
    }
}
