package com.saltmarsh.protocol.ledger;

import static com.saltmarsh.protocol.ledger.ScheduleFixture.DAY;
import static com.saltmarsh.protocol.ledger.ScheduleFixture.HOUR;
import static com.saltmarsh.protocol.ledger.ScheduleFixture.MIDNIGHT;
import static com.saltmarsh.protocol.ledger.ScheduleFixture.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Pacing;
import com.saltmarsh.protocol.ledger.ScheduleFixture.Cell;
import com.saltmarsh.protocol.model.Amounts;
import java.util.List;
import org.junit.jupiter.api.Test;

class DailyBudgetTest {
    private static final long BUDGET = 1_000_000 * PRICE;
    private static final long DAILY = 10 * PRICE;

    private final ScheduleFixture fixture = new ScheduleFixture(MIDNIGHT + 12 * HOUR);
    private final Cell cell = fixture.openCell();

    private static Campaign createCampaign(long dailyBudgetMicros, String zoneName) {
        return ScheduleFixture.createCampaign(BUDGET, Pacing.Mode.ASAP, dailyBudgetMicros, zoneName);
    }

    private void setDailyBudget(long micros) {
        fixture.putCampaign(createCampaign(micros, "UTC"));
    }

    @Test
    void eachDayReleasesOneDailyBudgetAndNothingCarriesOver() {
        setDailyBudget(DAILY);
        assertThat(cell.spendAvailable()).isEqualTo(DAILY);
        assertThat(fixture.getStatus().limit()).isEqualTo(PacingStatus.Limit.DAILY_BUDGET_REACHED);
        assertThat(fixture.getStatus().nextReleaseMillis()).isEqualTo(MIDNIGHT + DAY);
        SpendReport report = fixture.ledger.getSpendReport(0, 0);
        assertThat(report.todaySpentMicros()).isEqualTo(DAILY);
        assertThat(report.availableMicros()).isEqualTo(BUDGET - DAILY);

        fixture.advanceTo(MIDNIGHT + DAY - 1);
        assertThat(cell.spendAvailable()).isZero();
        for (int day = 1; day <= 3; day++) {
            fixture.advanceTo(MIDNIGHT + day * DAY);
            fixture.reloadLedger();
        }

        assertThat(fixture.getStatus().todaySpentMicros()).isZero();
        assertThat(cell.spendAvailable()).isEqualTo(DAILY);
    }

    @Test
    void leasedAndInDoubtMoneyCountsAgainstEachNewDay() {
        setDailyBudget(DAILY);
        Cell lostCell = fixture.openCell();
        lostCell.takeSlice(3 * PRICE);
        lostCell.markInDoubt();
        cell.takeSlice(2 * PRICE);

        fixture.advanceTo(MIDNIGHT + DAY);
        assertThat(cell.spendAvailable()).isEqualTo(5 * PRICE);
        fixture.advanceTo(MIDNIGHT + 2 * DAY);
        assertThat(cell.spendAvailable()).isEqualTo(5 * PRICE);
    }

    @Test
    void dayStartsOnlyWhenNoOpenLeaseCanDateAReceiptBeforeIt() {
        setDailyBudget(DAILY);
        Cell laggingCell = fixture.openCell();
        cell.spendAvailable();

        fixture.stampTime(MIDNIGHT + DAY + 100);
        cell.takeSlice(0);
        fixture.startDays();
        assertThat(cell.spendAvailable()).isZero();

        laggingCell.markInDoubt();
        fixture.startDays();
        assertThat(cell.spendAvailable()).isEqualTo(DAILY);
    }

    @Test
    void bidsOfACellWhoseClockLeadsCountAgainstTheNextDay() {
        setDailyBudget(DAILY);
        fixture.advanceTo(MIDNIGHT + DAY - 10);
        cell.takeSlice(DAILY);
        cell.reportSpend(6 * PRICE, MIDNIGHT + DAY - 1);
        cell.reportSpend(4 * PRICE, MIDNIGHT + DAY);

        fixture.advanceTo(MIDNIGHT + DAY + 100);
        assertThat(cell.spendAvailable()).isEqualTo(6 * PRICE);
        fixture.advanceTo(MIDNIGHT + 2 * DAY);
        assertThat(cell.spendAvailable()).isEqualTo(DAILY);
    }

    @Test
    void spendThatAPoolPaysCountsAgainstTheDayOfItsReceipts() {
        setDailyBudget(DAILY);
        fixture.applyCommand(new LeaderCommand.SetStandingSlices(
                ScheduleFixture.createAmounts(2 * PRICE), new Amounts(), ScheduleFixture.createAmounts(6 * PRICE)));
        fixture.advanceTo(MIDNIGHT + DAY - 10);
        cell.reportSpend(PRICE, MIDNIGHT + DAY);
        fixture.advanceTo(MIDNIGHT + DAY + HOUR);
        cell.reportSpend(2 * PRICE, MIDNIGHT + DAY + HOUR);

        assertThat(cell.getHeldMicros()).isEqualTo(2 * PRICE);
        assertThat(fixture.getStatus().todaySpentMicros()).isEqualTo(3 * PRICE);
    }

    @Test
    void spendThatIsPresumedJustBeforeMidnightCountsAgainstBothDays() {
        setDailyBudget(DAILY);
        Cell lostCell = fixture.openCell();
        lostCell.takeSlice(3 * PRICE);
        lostCell.markInDoubt();
        fixture.advanceTo(MIDNIGHT + DAY - 1000);
        lostCell.writeOff();

        assertThat(cell.spendAvailable()).isEqualTo(7 * PRICE);
        fixture.advanceTo(MIDNIGHT + DAY);
        assertThat(cell.spendAvailable()).isEqualTo(7 * PRICE);
    }

    @Test
    void decreaseEmptiesThePoolAndBindsWhenTheCellsHaveReturnedTheExcess() {
        setDailyBudget(DAILY);
        cell.spendMoney(2 * PRICE);
        cell.takeSlice(4 * PRICE);
        fixture.applyCommand(new LeaderCommand.SetStandingSlices(
                new Amounts(), new Amounts(), ScheduleFixture.createAmounts(PRICE)));
        assertThat(fixture.getAccounts().getStandingSlices().getPoolMicros(0)).isEqualTo(PRICE);

        setDailyBudget(3 * PRICE);
        assertThat(fixture.getAccounts().getStandingSlices().getPoolMicros(0)).isZero();
        fixture.lowerCeiling();
        assertThat(fixture.getAccounts().getPendingDecreaseMicros(0)).isEqualTo(3 * PRICE);

        cell.returnSlice();
        fixture.lowerCeiling();
        assertThat(fixture.getAccounts().getPendingDecreaseMicros(0)).isZero();
        assertThat(cell.spendAvailable()).isEqualTo(PRICE);
        assertThat(fixture.ledger.getSpendReport(0, 0).budgetMicros()).isEqualTo(BUDGET);
    }

    @Test
    void decreaseBelowTodaysSpendStopsBidsUntilTomorrow() {
        setDailyBudget(DAILY);
        cell.spendMoney(5 * PRICE);
        setDailyBudget(3 * PRICE);
        fixture.lowerCeiling();

        assertThat(fixture.getAccounts().getPendingDecreaseMicros(0)).isZero();
        assertThat(cell.spendAvailable()).isZero();
        fixture.advanceTo(MIDNIGHT + DAY);
        assertThat(cell.spendAvailable()).isEqualTo(3 * PRICE);
    }

    @Test
    void lowerTotalBudgetBindsAtOnceIfItIsAboveTheReleasedMoney() {
        setDailyBudget(DAILY);
        cell.takeSlice(DAILY);

        fixture.putCampaign(createCampaign(DAILY, "UTC").withBudgetMicros(DAILY + PRICE));
        assertThat(fixture.getAccounts().getPendingDecreaseMicros(0)).isZero();
        assertThat(fixture.ledger.getSpendReport(0, 0).budgetMicros()).isEqualTo(DAILY + PRICE);

        fixture.putCampaign(createCampaign(DAILY, "UTC").withBudgetMicros(PRICE));
        cell.returnSlice();
        fixture.advanceTo(MIDNIGHT + DAY);
        fixture.lowerCeiling();
        assertThat(cell.spendAvailable()).isEqualTo(PRICE);
    }

    @Test
    void firstDailyBudgetCountsWhatTheCampaignHasSpentToday() {
        setDailyBudget(Pacing.NO_DAILY_BUDGET);
        cell.spendMoney(100 * PRICE);
        fixture.advanceTo(MIDNIGHT + DAY + HOUR);
        assertThat(fixture.getStatus().todaySpentMicros()).isZero();
        cell.spendMoney(4 * PRICE);
        assertThat(fixture.getStatus().todaySpentMicros()).isEqualTo(4 * PRICE);

        setDailyBudget(DAILY);
        fixture.lowerCeiling();

        assertThat(cell.spendAvailable()).isEqualTo(6 * PRICE);
    }

    @Test
    void neitherAPauseNorRemovingTheDailyBudgetResetsTheDay() {
        setDailyBudget(DAILY);
        cell.spendAvailable();
        fixture.putCampaign(createCampaign(DAILY, "UTC").withStatus(Campaign.Status.PAUSED));
        setDailyBudget(Pacing.NO_DAILY_BUDGET);
        setDailyBudget(DAILY);
        fixture.lowerCeiling();

        assertThat(cell.spendAvailable()).isZero();
    }

    @Test
    void changeOfZoneGivesNoSecondBudgetForTheSameHours() {
        setDailyBudget(DAILY);
        cell.spendAvailable();

        // Tokyo's next day starts at 15:00 UTC, within the UTC day that is spent.
        fixture.putCampaign(createCampaign(DAILY, "Asia/Tokyo"));
        for (long hour : List.of(14L, 15L, 24L, 38L)) {
            fixture.advanceTo(MIDNIGHT + hour * HOUR);
            assertThat(cell.spendAvailable()).as("hour=%d", hour).isZero();
            assertThat(fixture.getStatus().nextReleaseMillis()).isEqualTo(MIDNIGHT + 39 * HOUR);
        }
        fixture.advanceTo(MIDNIGHT + 39 * HOUR);
        assertThat(cell.spendAvailable()).isEqualTo(DAILY);
    }

    @Test
    void dailyBudgetNearTheLargestAmountLimitsNothingOnLaterDays() {
        setDailyBudget(Long.MAX_VALUE - 1);
        cell.spendMoney(PRICE);
        cell.takeSlice(PRICE);

        fixture.advanceTo(MIDNIGHT + DAY);

        assertThat(fixture.getAccounts().getUnreleasedMicros(0)).isZero();
        assertThat(cell.spendMoney(PRICE)).isEqualTo(PRICE);
    }

    @Test
    void correctionOfTimeReopensNoDay() {
        setDailyBudget(DAILY);
        cell.spendAvailable();
        fixture.advanceTo(MIDNIGHT + DAY + HOUR);
        cell.spendMoney(4 * PRICE);

        fixture.applyCommand(new AdminCommand.CorrectTime(0, MIDNIGHT + 13 * HOUR));
        fixture.lowerCeiling();
        fixture.advanceTo(MIDNIGHT + 14 * HOUR);
        assertThat(cell.spendAvailable()).isZero();

        fixture.advanceTo(MIDNIGHT + DAY);
        assertThat(cell.spendAvailable()).isEqualTo(6 * PRICE);
    }

    @Test
    void correctionByAYearStopsADailyBudgetForOneDay() {
        setDailyBudget(DAILY);
        long wrongMillis = MIDNIGHT + 365 * DAY;
        fixture.advanceTo(wrongMillis);
        cell.takeSlice(4 * PRICE);

        fixture.applyCommand(new AdminCommand.CorrectTime(0, MIDNIGHT + 13 * HOUR));
        cell.reportSpend(4 * PRICE, wrongMillis);
        fixture.lowerCeiling();
        fixture.advanceTo(MIDNIGHT + DAY + 12 * HOUR);
        assertThat(cell.spendAvailable()).isZero();

        for (int day = 2; day <= 3; day++) {
            fixture.advanceTo(MIDNIGHT + day * DAY);
            fixture.reloadLedger();
            assertThat(cell.spendAvailable()).isEqualTo(DAILY);
        }
    }

    @Test
    void dailyBudgetBelowOnePriceNeverAddsUpToAPrice() {
        setDailyBudget(PRICE - 1);
        fixture.advanceTo(MIDNIGHT + DAY);
        fixture.advanceTo(MIDNIGHT + 2 * DAY);

        assertThat(fixture.getAccounts().getAvailableMicros(0)).isEqualTo(PRICE - 1);
        assertThat(fixture.getAccounts().getReleaseMillis(0, PRICE)).isEqualTo(Long.MAX_VALUE);
        assertThat(fixture.getStatus().limit()).isEqualTo(PacingStatus.Limit.DAILY_BUDGET_REACHED);
    }

    @Test
    void spendThatABackupLacksCountsAgainstTheDayOfTheRestore() {
        setDailyBudget(DAILY);
        cell.takeSlice(5 * PRICE);
        var restored = new ScheduleFixture(1);
        restored.ledger =
                new Ledger(PendingRestore.prepareSnapshot(fixture.ledger.captureSnapshot(), MIDNIGHT + 12 * HOUR, 7));

        // The restored wallet has not committed the current time yet.
        restored.applyCommand(new AdminCommand.FinishRestore(
                1000,
                new AdminCommand.PutCampaigns(0, 0, List.of(), "test", MIDNIGHT + DAY + HOUR),
                List.of(),
                ScheduleFixture.createAmounts(8 * PRICE),
                List.of(),
                List.of(),
                ClusterHistory.EMPTY,
                List.of(),
                List.of()));
        restored.advanceTo(MIDNIGHT + DAY + HOUR);
        Cell newCell = restored.openCell();

        assertThat(newCell.spendAvailable()).isEqualTo(2 * PRICE);
        restored.advanceTo(MIDNIGHT + 2 * DAY);
        assertThat(newCell.spendAvailable()).isEqualTo(DAILY);
    }
}
