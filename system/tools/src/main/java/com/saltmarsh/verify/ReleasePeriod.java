package com.saltmarsh.verify;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Pacing;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;

/**
 * An even flight or a local day, in which a campaign may spend {@code amountMicros}. It follows the manual, and shares no code with
 * the ledger. Times count from the start of the run.
 *
 * @param isEven whether the amount is released along a line, instead of at the start
 * @param followsMidnight whether the campaign has an earlier day in the run
 */
record ReleasePeriod(
        long startMicros, long endMicros, long amountMicros, boolean isDay, boolean isEven, boolean followsMidnight) {
    static final long SECOND_MICROS = 1_000_000;

    /** The time after midnight within which a campaign must bid again. */
    static final long DAY_START_MICROS = 5 * SECOND_MICROS;

    private static final double RELEASE_SHARE = 0.98;
    private static final long MAX_BURST_MICROS = 60 * SECOND_MICROS;

    /** Returns the periods that begin before {@code runEndTime}: the flight, or else the days in order. */
    static List<ReleasePeriod> listPeriods(Campaign campaign, Instant runStartTime, Instant runEndTime) {
        Pacing pacing = campaign.pacing();
        if (!pacing.isLimited()) {
            return List.of();
        }
        Instant startTime = campaign.startTime();
        Instant endTime = campaign.endTime();
        if (startTime == null || pacing.hasDailyBudget() == (endTime != null)) {
            throw new IllegalArgumentException(
                    "paced campaign id=%s must have startTime, and either endTime or a daily budget"
                            .formatted(campaign.id()));
        }
        if (endTime != null) {
            return List.of(new ReleasePeriod(
                    runStartTime.until(startTime, ChronoUnit.MICROS),
                    runStartTime.until(endTime, ChronoUnit.MICROS),
                    campaign.budgetMicros(),
                    /* isDay= */ false,
                    /* isEven= */ true,
                    /* followsMidnight= */ false));
        }
        ZoneId zone = ZoneId.of(pacing.timeZone());
        List<ReleasePeriod> days = new ArrayList<>();
        while (startTime.isBefore(runEndTime)) {
            Instant midnight = LocalDate.ofInstant(startTime, zone)
                    .plusDays(1)
                    .atStartOfDay(zone)
                    .toInstant();
            days.add(new ReleasePeriod(
                    runStartTime.until(startTime, ChronoUnit.MICROS),
                    runStartTime.until(midnight, ChronoUnit.MICROS),
                    pacing.dailyBudgetMicros(),
                    /* isDay= */ true,
                    pacing.isEven(),
                    !days.isEmpty()));
            startTime = midnight;
        }
        return List.copyOf(days);
    }

    boolean containsInterval(long fromMicros, long toMicros) {
        return startMicros <= fromMicros && toMicros < endMicros;
    }

    /** Returns what the schedule has released by {@code timeMicros} if spend keeps up with it. */
    long computeScheduledMicros(long timeMicros) {
        return isEven ? Math.clamp(computeReleaseMicros(timeMicros - startMicros), 0, amountMicros) : amountMicros;
    }

    /** Returns what the line releases in {@code durationMicros}. A campaign that is behind gets more. */
    long computeReleaseMicros(long durationMicros) {
        return isEven ? (long) (amountMicros * (durationMicros / (RELEASE_SHARE * (endMicros - startMicros)))) : 0;
    }

    /** Returns how much unused money accumulates on the line. */
    long computeBurstMicros() {
        return computeReleaseMicros(Math.min(MAX_BURST_MICROS, (endMicros - startMicros) / 50));
    }

    String describePeriod() {
        return "%s from %s".formatted(isDay ? "the day" : "the flight", Violations.formatSeconds(startMicros));
    }
}
