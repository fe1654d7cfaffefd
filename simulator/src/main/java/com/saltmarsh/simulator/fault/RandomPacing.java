package com.saltmarsh.simulator.fault;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Pacing;
import com.saltmarsh.simulator.cluster.Scheduler;
import java.time.Instant;
import java.util.List;
import java.util.random.RandomGenerator;

/** Gives campaigns random schedules. Daily budgets are small, so that most days spend them. */
final class RandomPacing {
    private static final List<Long> DAY_MILLIS = List.of(700L, 1300L, 3000L);

    /** 0 stands for less than one price. The largest is enough for a pool. */
    private static final List<Integer> DAILY_BUDGETS_IN_PRICES = List.of(0, 1, 3, 3, 6, 10, 10, 20, 40, 5000);

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final ShortCalendar calendar;

    RandomPacing(Scheduler scheduler) {
        this.scheduler = scheduler;
        random = scheduler.getRandom();
        calendar = new ShortCalendar(scheduler.pickElement(DAY_MILLIS));
    }

    ShortCalendar getCalendar() {
        return calendar;
    }

    /** Returns the time until the next midnight of any zone. */
    long getMillisUntilMidnight() {
        long nowMillis = scheduler.getEpochMillis();
        return ShortCalendar.ZONE_NAMES.stream()
                        .mapToLong(zoneName ->
                                calendar.findDay(zoneName, nowMillis).endMillis())
                        .min()
                        .orElseThrow()
                - nowMillis;
    }

    Campaign paceCampaign(Campaign campaign) {
        int kind = random.nextInt(8);
        boolean hasFlight = kind <= 2;
        return campaign.withFlight(
                        null,
                        hasFlight
                                ? Instant.ofEpochMilli(scheduler.getEpochMillis() + random.nextLong(2000, 20_000))
                                : null)
                .withPacing(new Pacing(
                        kind <= 3 ? Pacing.Mode.EVEN : Pacing.Mode.ASAP,
                        kind <= 1 ? Pacing.NO_DAILY_BUDGET : pickDailyBudget(campaign),
                        scheduler.pickElement(ShortCalendar.ZONE_NAMES)));
    }

    /** Changes the daily budget, the zone or the whole schedule. */
    Campaign editPacing(Campaign campaign) {
        Pacing pacing = campaign.pacing();
        return switch (random.nextInt(3)) {
            case 0 -> campaign.withPacing(new Pacing(pacing.mode(), pickDailyBudget(campaign), pacing.timeZone()));
            case 1 ->
                campaign.withPacing(new Pacing(
                        pacing.mode(), pacing.dailyBudgetMicros(), scheduler.pickElement(ShortCalendar.ZONE_NAMES)));
            default -> paceCampaign(campaign);
        };
    }

    private long pickDailyBudget(Campaign campaign) {
        return scheduler.pickElement(DAILY_BUDGETS_IN_PRICES) * campaign.maxBidPriceMicros()
                + random.nextLong(1, campaign.bidPriceMicros());
    }
}
