package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.DailyRow;

/**
 * The cumulative amount that an even campaign has released. It follows the lower of two lines from the anchor, to the end of
 * the flight and to the end of the day, and stays within one burst of the used money, which is spent or in doubt. It never
 * falls as time passes or money is used.
 *
 * @param flight the planned spend until the end time
 * @param day the planned spend of the current day
 * @param anchorMicros the released amount at {@code anchorMillis}
 */
public record EvenRelease(SpendLine flight, SpendLine day, long burstMicros, long anchorMillis, long anchorMicros) {
    /** The state of a campaign that is not even, which has released everything. */
    static final EvenRelease NONE =
            new EvenRelease(SpendLine.UNLIMITED, SpendLine.UNLIMITED, Long.MAX_VALUE, 0, Long.MAX_VALUE);

    /** With a single price, the release would stop whenever that price is on its way to a cell or in an unreported bid. */
    private static final int MIN_BURST_PRICE_COUNT = 2;

    /** Money can take this long to reach a cell with demand and be reported as spent, so such a lag does not show a lack of demand. */
    private static final long MAX_TRANSIT_MILLIS = 2000;

    /**
     * Spreads what remains over the time from {@code timeMillis}. The first schedule starts one price ahead. A later one keeps
     * {@code releasedMicros}, so an edit releases nothing.
     *
     * @param releasedMicros {@link Long#MAX_VALUE} if the campaign was not even
     */
    static EvenRelease createRelease(
            ScheduleTerms terms,
            SpendDay spendDay,
            ZoneDay zoneDay,
            long timeMillis,
            long spentMicros,
            long inDoubtMicros,
            long releasedMicros) {
        long startMillis = Math.max(timeMillis, terms.startMillis());
        SpendLine flight = terms.endMillis() == Long.MAX_VALUE
                ? SpendLine.UNLIMITED
                : SpendLine.createForPeriod(startMillis, spentMicros, terms.endMillis(), terms.budgetMicros());
        SpendLine day = terms.hasDailyBudget()
                ? createDayLine(terms, spendDay, zoneDay, startMillis, spentMicros)
                : SpendLine.UNLIMITED;
        long burstMicros = computeBurstMicros(terms, flight, day.computeBurstMicros());
        long anchorMicros = releasedMicros == Long.MAX_VALUE
                ? spentMicros + terms.maxPriceMicros()
                : Math.min(releasedMicros, SpendLine.addSaturating(spentMicros + inDoubtMicros, burstMicros));
        return new EvenRelease(flight, day, burstMicros, startMillis, Math.max(spentMicros, anchorMicros));
    }

    /**
     * The line covers only the part of the day that is within the flight, so the first and the last day release a whole daily budget.
     * A day that ends before {@code startMillis} releases nothing.
     */
    private static SpendLine createDayLine(
            ScheduleTerms terms, SpendDay spendDay, ZoneDay zoneDay, long startMillis, long startMicros) {
        // After a change of zone, the period can last beyond its stored end.
        long dayEndMillis =
                startMillis < spendDay.endMillis() ? spendDay.endMillis() : spendDay.estimateNextStartMillis(zoneDay);
        long endMillis = Math.min(dayEndMillis, terms.endMillis());
        return SpendLine.createForPeriod(
                startMillis,
                startMicros,
                endMillis,
                startMillis < endMillis ? spendDay.getLimitMicros(terms.dailyBudgetMicros()) : startMicros);
    }

    private static long computeBurstMicros(ScheduleTerms terms, SpendLine flight, long dayBurstMicros) {
        return Math.max(
                MIN_BURST_PRICE_COUNT * terms.maxPriceMicros(), Math.min(flight.computeBurstMicros(), dayBurstMicros));
    }

    boolean isNone() {
        return anchorMicros == Long.MAX_VALUE;
    }

    long getReleasedMicros(long timeMillis, long usedMicros) {
        return Math.max(anchorMicros, Math.min(getLineMicros(timeMillis), getCapMicros(usedMicros)));
    }

    /** Returns what would be released at {@code timeMillis} if spend kept up. */
    long getLineMicros(long timeMillis) {
        return Math.min(
                flight.getMicrosFrom(anchorMillis, anchorMicros, timeMillis),
                day.getMicrosFrom(anchorMillis, anchorMicros, timeMillis));
    }

    long getCapMicros(long usedMicros) {
        return SpendLine.addSaturating(usedMicros, burstMicros);
    }

    long getExpectedMicros(long timeMillis) {
        return Math.min(flight.getMicros(timeMillis), day.getMicros(timeMillis));
    }

    /** Returns a time at which {@link #getLineMicros} has reached {@code micros}; {@link Long#MAX_VALUE} if there is none. */
    long findLineMillis(long micros) {
        return micros <= anchorMicros
                ? 0
                : Math.max(
                        flight.findMillisFrom(anchorMillis, anchorMicros, micros),
                        day.findMillisFrom(anchorMillis, anchorMicros, micros));
    }

    /** Spreads what remains after {@code releasedMicros} over the time from {@code timeMillis}. */
    EvenRelease moveAnchor(long timeMillis, long releasedMicros) {
        return new EvenRelease(flight, day, burstMicros, Math.max(anchorMillis, timeMillis), releasedMicros);
    }

    /**
     * Follows a release that the burst has limited to {@code releasedMicros}, and spreads the rest over the remaining time. If the burst
     * is shorter than {@link #MAX_TRANSIT_MILLIS}, the line stays ahead by the difference, so that the campaign can catch up.
     */
    EvenRelease spreadUnreleasedMoney(long timeMillis, long releasedMicros) {
        long burstMillis = findLineMillis(getCapMicros(anchorMicros)) - anchorMillis;
        long startMillis = timeMillis - Math.max(0, MAX_TRANSIT_MILLIS - burstMillis);
        return getLineMicros(startMillis) <= releasedMicros ? this : moveAnchor(startMillis, releasedMicros);
    }

    /** Ends the day's line at {@code releasedMicros}, so that neither time nor used money releases more until the next day starts. */
    EvenRelease endDay(long timeMillis, long releasedMicros) {
        return new EvenRelease(
                flight,
                new SpendLine(
                        day.startMillis(),
                        Math.min(day.startMicros(), releasedMicros),
                        day.endMillis(),
                        releasedMicros),
                burstMicros,
                Math.max(anchorMillis, timeMillis),
                releasedMicros);
    }

    /**
     * Starts the line of {@code spendDay} one price ahead, unless the flight's line is lower. The result depends on no current
     * time, so a campaign can compute it whenever it is read.
     *
     * @param followsSkippedDay the campaign may have been read, but was not changed, on a day of its flight in between, which released up to a burst
     */
    EvenRelease startNextDay(
            ScheduleTerms terms, SpendDay spendDay, ZoneDay zoneDay, long usedMicros, boolean followsSkippedDay) {
        long timeMillis = zoneDay.releaseMillis();
        // The burst ignores the day's length, so that it is the same on each skipped day.
        long nextBurstMicros = computeBurstMicros(
                terms, flight, terms.dailyBudgetMicros() / (DailyRow.DAY_MILLIS / SpendLine.MAX_BURST_MILLIS));
        long initialMicros = Math.min(
                flight.getMicrosFrom(anchorMillis, anchorMicros, timeMillis),
                followsSkippedDay
                        ? SpendLine.addSaturating(usedMicros, nextBurstMicros)
                        : spendDay.baseMicros() + terms.maxPriceMicros());
        return new EvenRelease(
                flight,
                createDayLine(
                        terms,
                        spendDay,
                        zoneDay,
                        Math.max(zoneDay.startMillis(), terms.startMillis()),
                        spendDay.baseMicros()),
                nextBurstMicros,
                Math.max(anchorMillis, timeMillis),
                Math.max(initialMicros, getReleasedMicros(timeMillis, usedMicros)));
    }
}
