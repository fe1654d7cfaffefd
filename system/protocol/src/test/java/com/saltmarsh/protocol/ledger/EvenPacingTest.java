package com.saltmarsh.protocol.ledger;

import static com.saltmarsh.protocol.ledger.ScheduleFixture.DAY;
import static com.saltmarsh.protocol.ledger.ScheduleFixture.HOUR;
import static com.saltmarsh.protocol.ledger.ScheduleFixture.MIDNIGHT;
import static com.saltmarsh.protocol.ledger.ScheduleFixture.PRICE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Pacing;
import com.saltmarsh.protocol.ledger.ScheduleFixture.Cell;
import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EvenPacingTest {
    /** 98% of 100 hours release 1,000 micros in each second. */
    private static final long BUDGET = 98 * HOUR;

    private static final long END = MIDNIGHT + 100 * HOUR;

    private final ScheduleFixture fixture = new ScheduleFixture(MIDNIGHT);
    private final Cell cell = fixture.openCell();

    private static Campaign createCampaign(long budgetMicros, long dailyBudgetMicros, long endMillis) {
        return ScheduleFixture.createCampaign(budgetMicros, Pacing.Mode.EVEN, dailyBudgetMicros, "UTC")
                .withFlight(null, endMillis == 0 ? null : Instant.ofEpochMilli(endMillis));
    }

    /** Spends whole prices, every 30 s. */
    private void spendUntil(long endMillis) {
        while (fixture.ledger.getTimeMillis() < endMillis) {
            fixture.advanceTo(Math.min(endMillis, fixture.ledger.getTimeMillis() + 30_000));
            cell.spendMoney(fixture.getAccounts().getAvailableMicros(0) / PRICE * PRICE);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {20_000, 2_000_000, 1_000_000_000_000_000L})
    void campaignWithDemandFollowsItsLineAndEndsTwoPercentEarly(long budgetMicros) {
        fixture.putCampaign(createCampaign(budgetMicros, 0, END));

        for (int hour = 7; hour <= 98; hour += 7) {
            spendUntil(MIDNIGHT + hour * HOUR);
            long expectedMicros = budgetMicros / 14 * (hour / 7);
            assertThat(fixture.getStatus().expectedSpentMicros().orElseThrow()).isCloseTo(expectedMicros, within(14L));
            assertThat(fixture.getSpentMicros()).isCloseTo(expectedMicros, within(PRICE + 14));
        }
        assertThat(fixture.getSpentMicros()).isEqualTo(budgetMicros);
    }

    @Test
    void unusedMoneyAccumulatesToSixtySecondsAndTheRestIsSpreadAgain() {
        fixture.putCampaign(createCampaign(BUDGET, 0, END));
        fixture.advanceTo(MIDNIGHT + 49 * HOUR);
        assertThat(cell.spendAvailable()).isEqualTo(60_000);
        assertThat(fixture.getStatus().limit()).isEqualTo(PacingStatus.Limit.PACED);

        long releaseMillis = fixture.getAccounts().getReleaseMillis(0, PRICE);
        assertThat(releaseMillis - fixture.ledger.getTimeMillis()).isBetween(500L, 501L);
        fixture.advanceTo(releaseMillis);
        assertThat(cell.spendAvailable()).isBetween(PRICE, PRICE + 2);
    }

    @Test
    void shortFlightAccumulatesTwoPercentAndASmallBudgetTwoPrices() {
        fixture.putCampaign(createCampaign(1000 * PRICE, 0, MIDNIGHT + 100_000));
        fixture.advanceTo(MIDNIGHT + 50_000);
        assertThat(fixture.getAccounts().getAvailableMicros(0)).isEqualTo(20 * PRICE);

        fixture.putCampaign(createCampaign(10 * PRICE, 0, MIDNIGHT + 100_000));
        fixture.lowerCeiling();
        assertThat(fixture.getAccounts().getAvailableMicros(0)).isEqualTo(2 * PRICE);
    }

    /** The flight releases 10 prices a second, and its burst is 4 prices. */
    @ParameterizedTest
    @CsvSource({"1500, 0, 1", "5000, 20, 30"})
    void shortFlightCatchesUpAfterATransitDelayButNotAfterLackOfDemand(
            long gapMillis, long minLagPriceCount, long maxLagPriceCount) {
        fixture.putCampaign(createCampaign(196 * PRICE, 0, MIDNIGHT + 20_000));
        for (long elapsedMillis = gapMillis; elapsedMillis <= gapMillis + 1000; elapsedMillis += 100) {
            fixture.advanceTo(MIDNIGHT + elapsedMillis);
            assertThat(cell.spendAvailable()).isLessThanOrEqualTo(4 * PRICE);
        }

        long lagMicros = fixture.getStatus().expectedSpentMicros().orElseThrow() + PRICE - fixture.getSpentMicros();
        assertThat(lagMicros).isBetween(minLagPriceCount * PRICE, maxLagPriceCount * PRICE);
    }

    @Test
    void nothingAccumulatesBeforeTheStartTime() {
        fixture.putCampaign(createCampaign(BUDGET, 0, END + DAY)
                .withFlight(Instant.ofEpochMilli(MIDNIGHT + DAY), Instant.ofEpochMilli(END + DAY)));
        fixture.advanceTo(MIDNIGHT + DAY);

        assertThat(cell.spendAvailable()).isEqualTo(PRICE);
    }

    @Test
    void editsAndResumptionsReleaseNothingAndSpreadTheRemainder() {
        Campaign campaign = createCampaign(BUDGET, 0, END);
        fixture.putCampaign(campaign);
        cell.spendAvailable();
        fixture.putCampaign(campaign.withStatus(Campaign.Status.PAUSED));
        fixture.putCampaign(campaign);
        fixture.putCampaign(createCampaign(2 * BUDGET + PRICE, 0, MIDNIGHT + 50 * HOUR));
        assertThat(cell.spendAvailable()).isZero();

        fixture.advanceTo(MIDNIGHT + 10_000);
        assertThat(cell.spendAvailable()).isEqualTo(40_000);
    }

    @Test
    void moneyInDoubtDoesNotStopTheRelease() {
        fixture.putCampaign(createCampaign(BUDGET, 0, END));
        Cell lostCell = fixture.openCell();
        fixture.advanceTo(MIDNIGHT + HOUR);
        assertThat(lostCell.takeSlice(BUDGET)).isEqualTo(60_000);
        lostCell.markInDoubt();
        assertThat(cell.spendAvailable()).isZero();

        fixture.advanceTo(MIDNIGHT + HOUR + 10_000);
        assertThat(cell.spendAvailable()).isCloseTo(10_100, within(100L));
    }

    @Test
    void dailyBudgetIsSpreadOverEachDayAlsoAfterADayWithoutDemand() {
        long dailyMicros = 98 * DAY / 100;
        fixture.putCampaign(createCampaign(100 * dailyMicros, dailyMicros, 0));
        spendUntil(MIDNIGHT + DAY - 1);
        assertThat(fixture.getSpentMicros()).isEqualTo(dailyMicros);

        fixture.advanceTo(MIDNIGHT + DAY);
        assertThat(fixture.getAccounts().getAvailableMicros(0)).isEqualTo(PRICE);
        fixture.advanceTo(MIDNIGHT + 2 * DAY);
        assertThat(cell.spendAvailable()).isEqualTo(dailyMicros / 1440);
        spendUntil(MIDNIGHT + 2 * DAY + 12 * HOUR);
        assertThat(fixture.getStatus().todaySpentMicros()).isCloseTo(12 * HOUR, within(60_000L));
        assertThat(fixture.getStatus().expectedSpentMicros()).hasValue(dailyMicros + 12 * HOUR);
    }

    /** Releases 4 prices in 1,000 s, so the burst of a whole day is 2 prices. */
    private static Campaign createSlowDailyCampaign() {
        return createCampaign(100_000 * PRICE, 340 * PRICE, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void spendAfterMidnightReleasesNoMoreOfTheOldDay(boolean isMidnightCommitted) {
        fixture.putCampaign(createSlowDailyCampaign());
        Cell silentCell = fixture.openCell();
        long committedMillis = MIDNIGHT + DAY + (isMidnightCommitted ? 0 : -1000);
        fixture.advanceTo(MIDNIGHT + DAY - 1000);

        for (int count = 0; count < 5; count++) {
            fixture.stampTime(committedMillis + 100L * count);
            cell.reportSpend(cell.takeSlice(BUDGET), MIDNIGHT + DAY + 1000);
        }
        assertThat(fixture.getSpentMicros()).isEqualTo(2 * PRICE);
        assertThat(fixture.getAccounts().getReleaseMillis(0, PRICE)).isEqualTo(MIDNIGHT + DAY);

        silentCell.finishLease();
        fixture.advanceTo(MIDNIGHT + DAY + 2000);
        assertThat(cell.spendAvailable()).isZero();
        spendUntil(MIDNIGHT + 2 * DAY - 1);
        assertThat(fixture.getSpentMicros()).isEqualTo(340 * PRICE);
    }

    /** A cell that is cut off bids until its lease expires. */
    @ParameterizedTest
    @ValueSource(longs = {-10_000, 1000})
    void doubtNearMidnightReleasesNoMoreOfTheOldDay(long offsetMillis) {
        fixture.putCampaign(createSlowDailyCampaign());
        Cell lostCell = fixture.openCell();
        fixture.advanceTo(MIDNIGHT + DAY - 11_000);
        lostCell.takeSlice(BUDGET);
        fixture.stampTime(MIDNIGHT + DAY + offsetMillis);

        lostCell.markInDoubt();
        fixture.advanceTo(MIDNIGHT + DAY + 2000);
        lostCell.finishLease();

        assertThat(cell.spendAvailable()).isEqualTo(2 * PRICE);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 1000", "3, 0", "3, 21600000"})
    void flightThatStartsOnALaterDayStartsOnePriceAhead(long dayCount, long offsetMillis) {
        long dailyMicros = 98 * DAY / 100;
        long startMillis = MIDNIGHT + dayCount * DAY + offsetMillis;
        fixture.putCampaign(
                createCampaign(100 * dailyMicros, dailyMicros, 0).withFlight(Instant.ofEpochMilli(startMillis), null));
        fixture.advanceTo(MIDNIGHT + dayCount * DAY - 1);
        fixture.advanceTo(startMillis + 2000);
        assertThat(cell.spendAvailable()).isEqualTo(PRICE);

        spendUntil(MIDNIGHT + (dayCount + 1) * DAY - 1);
        assertThat(fixture.getSpentMicros()).isEqualTo(dailyMicros);
    }

    /** The period lasts until Tokyo's second midnight, 15 hours after the UTC day's end. */
    @Test
    void flightThatStartsInTheExtraHoursOfAChangeOfZoneIsSpreadOverThem() {
        long dailyMicros = 98 * 12 * HOUR / 100;
        Campaign campaign = ScheduleFixture.createCampaign(100 * dailyMicros, Pacing.Mode.EVEN, dailyMicros, "UTC");
        Campaign movedCampaign = campaign.withPacing(new Pacing(Pacing.Mode.EVEN, dailyMicros, "Asia/Tokyo"));
        fixture.putCampaign(campaign);
        fixture.putCampaign(movedCampaign);
        fixture.putCampaign(movedCampaign.withFlight(Instant.ofEpochMilli(MIDNIGHT + DAY + 3 * HOUR), null));

        spendUntil(MIDNIGHT + DAY + 9 * HOUR);

        assertThat(fixture.getSpentMicros()).isCloseTo(6 * HOUR, within(2 * PRICE));
    }

    /** The days start late, the committed time lags, and the demand and the reports are irregular. */
    @Test
    void bidsOfADayStayWithinItsLinePlusTheBurstOfTheDayBefore() {
        for (int seed = 0; seed < 500; seed++) {
            var random = new SplittableRandom(seed);
            long firstDayMillis = 1 + random.nextLong(1L << random.nextInt(12, 26));
            long dailyMicros = PRICE << random.nextInt(2, 20);
            long nowMillis = MIDNIGHT - firstDayMillis;
            var subject = new ScheduleFixture(nowMillis);
            Cell spender = subject.openCell();
            subject.putCampaign(createCampaign(100 * dailyMicros, dailyMicros, 0));
            double burstMicros = Math.max(2 * PRICE, dailyMicros * Math.min(0.02, 60_000 / (0.98 * firstDayMillis)));
            long dayStartMillis = MIDNIGHT + random.nextLong(5000);
            long todayMicros = 0;
            nowMillis = Math.max(nowMillis, MIDNIGHT - 3000);
            for (int step = 0; step < 100; step++) {
                nowMillis += random.nextLong(200);
                if (nowMillis >= dayStartMillis) {
                    subject.advanceTo(nowMillis);
                } else if (random.nextInt(4) == 0) {
                    subject.stampTime(nowMillis);
                }
                spender.takeSlice(random.nextLong(1L << random.nextInt(8, 30)));
                long spendMicros = random.nextLong(spender.getHeldMicros() + 1);
                spender.reportSpend(spendMicros, nowMillis);
                todayMicros += nowMillis >= MIDNIGHT ? spendMicros : 0;
                assertThat((double) todayMicros)
                        .as("seed=%d step=%d", seed, step)
                        .isLessThanOrEqualTo(
                                burstMicros + 1 + dailyMicros * Math.max(0, nowMillis - MIDNIGHT) / (0.98 * DAY));
            }
        }
    }

    @Test
    void lowerOfTheFlightsAndTheDaysRateApplies() {
        fixture.putCampaign(createCampaign(BUDGET, BUDGET, END));
        spendUntil(MIDNIGHT + 30 * HOUR);
        assertThat(fixture.getSpentMicros()).isCloseTo(30 * HOUR, within(PRICE));

        fixture.putCampaign(createCampaign(BUDGET, 8 * HOUR, END));
        spendUntil(MIDNIGHT + 39 * HOUR);
        assertThat(fixture.getStatus().todaySpentMicros()).isCloseTo(7 * HOUR, within(HOUR / 20));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void lastDayReleasesItsWholeDailyBudgetBeforeTheEndTime(long dayCount) {
        long dailyMicros = 10_000 * PRICE;
        long endMillis = MIDNIGHT + (dayCount - 1) * DAY + 15 * HOUR;
        fixture.putCampaign(createCampaign(dayCount * dailyMicros, dailyMicros, endMillis));

        spendUntil(endMillis - 1);

        assertThat(fixture.getSpentMicros()).isEqualTo(dayCount * dailyMicros);
    }

    @Test
    void correctionOfTimeReleasesNothingTwice() {
        fixture.putCampaign(createCampaign(BUDGET, 0, END));
        spendUntil(MIDNIGHT + 49 * HOUR);

        fixture.applyCommand(new AdminCommand.CorrectTime(0, MIDNIGHT));
        assertThat(cell.spendAvailable()).isLessThan(PRICE);
        spendUntil(MIDNIGHT + 49 * HOUR);

        assertThat(fixture.getSpentMicros()).isCloseTo(BUDGET * 3 / 4, within(2 * PRICE));
    }

    /** Grants that are not committed yet rely on this. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ceilingFallsOnlyByALeadersDecrease(boolean hasExtremeAmounts) {
        for (int seed = 0; seed < 300; seed++) {
            var random = new SplittableRandom(seed);
            var subject = new ScheduleFixture(MIDNIGHT + random.nextLong(DAY));
            Cell spender = subject.openCell();
            long lastCeilingMicros = 0;
            for (int step = 0; step < 60; step++) {
                long nowMillis = subject.ledger.getTimeMillis();
                switch (step == 0 ? 0 : random.nextInt(12)) {
                    case 0 -> subject.putCampaign(createRandomCampaign(random, nowMillis, hasExtremeAmounts));
                    case 1, 2 -> spender.spendMoney(random.nextLong(1, 1L << random.nextInt(1, 30)));
                    case 3 -> {
                        Cell lostCell = subject.openCell();
                        lostCell.takeSlice(random.nextLong(10 * PRICE));
                        lostCell.markInDoubt();
                        subject.advanceTo(nowMillis + random.nextLong(HOUR));
                        lastCeilingMicros = subject.getAccounts().getCeilingMicros(0);
                        lostCell.finishLease();
                    }
                    case 4 -> {
                        subject.lowerCeiling();
                        lastCeilingMicros = 0;
                    }
                    case 5 -> subject.stampTime(nowMillis + random.nextLong(DAY));
                    default -> subject.advanceTo(nowMillis + random.nextLong(1L << random.nextInt(10, 28)));
                }
                long ceilingMicros = subject.getAccounts().getCeilingMicros(0);
                assertThat(ceilingMicros).as("seed=%d step=%d", seed, step).isGreaterThanOrEqualTo(lastCeilingMicros);
                lastCeilingMicros = ceilingMicros;
                assertThat(subject.getStatus().expectedSpentMicros().orElse(0)).isNotNegative();
            }
        }
    }

    private static long drawAmount(SplittableRandom random, int minExponent, int maxExponent, boolean mayBeExtreme) {
        return mayBeExtreme && random.nextBoolean()
                ? Long.MAX_VALUE - random.nextLong(1L << random.nextInt(20))
                : 1L << random.nextInt(minExponent, maxExponent);
    }

    private static Campaign createRandomCampaign(SplittableRandom random, long nowMillis, boolean hasExtremeAmounts) {
        return ScheduleFixture.createCampaign(
                        drawAmount(random, 20, 40, hasExtremeAmounts),
                        random.nextInt(5) == 0 ? Pacing.Mode.ASAP : Pacing.Mode.EVEN,
                        random.nextInt(4) == 0 ? 0 : drawAmount(random, 9, 36, hasExtremeAmounts),
                        List.of("UTC", "Asia/Tokyo", "America/Denver").get(random.nextInt(3)))
                .withFlight(
                        random.nextInt(4) == 0 ? Instant.ofEpochMilli(nowMillis + random.nextLong(2 * DAY)) : null,
                        random.nextBoolean()
                                ? Instant.ofEpochMilli(nowMillis + random.nextLong(2 * DAY, 20 * DAY))
                                : null);
    }

    @Test
    void scalingIsExactForEveryMagnitude() {
        var random = new SplittableRandom(1);
        for (int count = 0; count < 10_000; count++) {
            long value = random.nextLong(Long.MAX_VALUE) >> random.nextInt(63);
            long denominator = 1 + (random.nextLong(Long.MAX_VALUE) >> random.nextInt(1, 63));
            long numerator = random.nextLong(denominator + 1);

            assertThat(SpendLine.scaleValue(value, numerator, denominator))
                    .isEqualTo(BigInteger.valueOf(value)
                            .multiply(BigInteger.valueOf(numerator))
                            .divide(BigInteger.valueOf(denominator))
                            .longValueExact());
        }
    }
}
