package com.saltmarsh.load.workload;

import static java.time.temporal.ChronoUnit.DAYS;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Pacing;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.campaign.TimeZones;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Gives the campaigns under Zipf demand their flights and limits. In the phase {@link Phase.Kind#PACED}:
 *
 * <ul>
 *   <li>70% are even over 7 to 31 days, so most have a few released prices at most;
 *   <li>10% are even with 2 to 20 USD, over a flight that starts and ends within the phase;
 *   <li>10% spend a daily budget at once, in three zones whose midnights lie within the phase;
 *   <li>10% spread a daily budget evenly, in those zones and in real ones.
 * </ul>
 *
 * Few short flights have ample demand, so every thousandth campaign is one of 2 USD that buys the whole network at a high price.
 * In the phase {@link Phase.Kind#MIDNIGHT}, all spend a daily budget at once, and share a midnight in its middle.
 */
final class PacingSampler {
    private static final int SECONDS_PER_DAY = 86_400;
    private static final int MAX_FLIGHT_DAYS = 31;
    private static final int NETWORK_CAMPAIGN_INTERVAL = 1_000;
    private static final long NETWORK_PRICE_MICROS = 10_000;
    private static final List<String> REAL_ZONES =
            List.of(TimeZones.UTC, "America/New_York", "Europe/Berlin", "Asia/Kathmandu");

    private final WorkloadSpec spec;
    private final Market market;
    private final Phase phase;
    private final Instant runStartTime;
    private final int phaseSeconds;

    PacingSampler(WorkloadSpec spec, Market market, Phase phase, Instant runStartTime) {
        this.spec = spec;
        this.market = market;
        this.phase = phase;
        this.runStartTime = runStartTime;
        phaseSeconds = Math.min(phase.endSecond(), spec.durationSeconds()) - phase.startSecond();
    }

    Campaign addPacing(Campaign campaign, int index) {
        SplittableRandom random = Sampling.createRandom(spec.seed(), Sampling.Purpose.PACING, 0, index);
        boolean isHouse = campaign.advertiserId().equals(ZipfCampaigns.HOUSE_ADVERTISER_ID);
        if (phase.kind() == Phase.Kind.MIDNIGHT) {
            long dailyMicros = isHouse ? campaign.budgetMicros() / 2 : drawDailyBudgetMicros(campaign, random);
            return limitDays(campaign, Pacing.Mode.ASAP, dailyMicros, createZone(0.5));
        }
        if (isHouse) {
            // Its rate exceeds any demand, so the share of requests with a bid is as without pacing.
            return spreadEvenly(campaign, runStartTime, runStartTime.plusSeconds(3_600 + 2L * spec.durationSeconds()));
        }
        if ((spec.campaignCount() - 1 - index) % NETWORK_CAMPAIGN_INTERVAL == 0) {
            return drawShortFlight(createNetworkCampaign(campaign), random);
        }
        String testZone = createZone(0.4 + 0.1 * random.nextInt(3));
        return switch (random.nextInt(10)) {
            case 0 ->
                drawShortFlight(
                        campaign.withBudgetMicros(Sampling.drawLogUniform(random, 200, 2_000) * 10_000), random);
            case 1 -> limitDays(campaign, Pacing.Mode.ASAP, drawDailyBudgetMicros(campaign, random), testZone);
            case 2 ->
                limitDays(
                        campaign,
                        Pacing.Mode.EVEN,
                        campaign.budgetMicros() / MAX_FLIGHT_DAYS,
                        random.nextBoolean() ? testZone : Sampling.drawElement(random, REAL_ZONES));
            default ->
                spreadEvenly(campaign, runStartTime, runStartTime.plus(random.nextInt(7, MAX_FLIGHT_DAYS + 1), DAYS));
        };
    }

    private Campaign createNetworkCampaign(Campaign campaign) {
        List<String> dealIds = spec.traffic() == WorkloadSpec.Traffic.DEALS ? market.packageDealIds : List.of();
        return new Campaign(
                campaign.id(),
                campaign.advertiserId(),
                Campaign.Status.ACTIVE,
                2_000_000,
                NETWORK_PRICE_MICROS,
                NETWORK_PRICE_MICROS,
                null,
                null,
                new Targeting(dealIds, List.of(), List.of(), List.of(), List.of(market.universalSegment)),
                campaign.creatives(),
                campaign.seat());
    }

    private Campaign drawShortFlight(Campaign campaign, SplittableRandom random) {
        return spreadEvenly(campaign, toTime(random.nextDouble(0, 0.15)), toTime(random.nextDouble(0.82, 0.95)));
    }

    /** From 0.01 to 20 USD, which a short run can reach. Some are below one price. */
    private static long drawDailyBudgetMicros(Campaign campaign, SplittableRandom random) {
        return Math.min(campaign.budgetMicros() / 3, Sampling.drawLogUniform(random, 10_000, 20_000_000));
    }

    private static Campaign spreadEvenly(Campaign campaign, Instant startTime, Instant endTime) {
        return campaign.withFlight(startTime, endTime)
                .withPacing(new Pacing(Pacing.Mode.EVEN, Pacing.NO_DAILY_BUDGET, TimeZones.UTC));
    }

    private Campaign limitDays(Campaign campaign, Pacing.Mode mode, long dailyBudgetMicros, String zone) {
        return campaign.withFlight(runStartTime, null).withPacing(new Pacing(mode, dailyBudgetMicros, zone));
    }

    private Instant toTime(double phaseShare) {
        return runStartTime.plusMillis(Math.round(1_000 * (phase.startSecond() + phaseShare * phaseSeconds)));
    }

    /** Returns the fixed offset whose midnight is the last whole second up to {@code phaseShare} of the phase. */
    private String createZone(double phaseShare) {
        int offsetSeconds =
                Math.floorMod(SECONDS_PER_DAY / 2 - toTime(phaseShare).getEpochSecond(), SECONDS_PER_DAY)
                        - SECONDS_PER_DAY / 2;
        return ZoneId.ofOffset(TimeZones.UTC, ZoneOffset.ofTotalSeconds(offsetSeconds))
                .getId();
    }
}
