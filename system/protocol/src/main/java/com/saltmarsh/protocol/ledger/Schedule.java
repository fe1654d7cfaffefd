package com.saltmarsh.protocol.ledger;

/**
 * The pacing state of one campaign. A campaign has one from the first time that it is paced or has a zone other than UTC.
 *
 * @param zoneIndex the index of its {@link ZoneDay}; -1 if it has no schedule
 * @param boundMicros the ceiling at the latest edit, as far as the leader has not lowered it since. Money up to it may be promised
 *     already, so the ceiling stays there even if the terms are lower
 */
public record Schedule(ScheduleTerms terms, int zoneIndex, long boundMicros, SpendDay day, EvenRelease even) {
    static final Schedule NONE = new Schedule(ScheduleTerms.UNPACED, -1, 0, SpendDay.UNKNOWN, EvenRelease.NONE);

    boolean isNone() {
        return zoneIndex < 0;
    }

    /** Returns the schedule for {@code zoneDay}. The campaign's balances must be those at its latest stored schedule. */
    Schedule advanceToDay(ZoneDay zoneDay, long spentMicros, long inDoubtMicros) {
        if (!day.isEndedBy(zoneDay)) {
            return this;
        }
        SpendDay nextDay = day.startNextDay(zoneDay, spentMicros);
        return withState(
                nextDay,
                terms.hasDailyBudget() && !even.isNone()
                        ? even.startNextDay(
                                terms,
                                nextDay,
                                zoneDay,
                                spentMicros + inDoubtMicros,
                                zoneDay.startMillis() > Math.max(day.endMillis(), terms.startMillis()))
                        : even);
    }

    /** Returns the most that the terms permit to be spent, in total. */
    long getLimitMicros(ZoneDay zoneDay, long timeMillis, long spentMicros, long inDoubtMicros) {
        long limitMicros = getDailyLimitMicros(zoneDay, timeMillis);
        if (!even.isNone()) {
            limitMicros = Math.min(limitMicros, even.getReleasedMicros(timeMillis, spentMicros + inDoubtMicros));
        }
        return Math.max(spentMicros, limitMicros);
    }

    /** After a correction, {@code timeMillis} can be on an earlier day, which has had its budget. */
    long getDailyLimitMicros(ZoneDay zoneDay, long timeMillis) {
        if (!terms.hasDailyBudget()) {
            return Long.MAX_VALUE;
        }
        return day.isKnown() && timeMillis >= zoneDay.startMillis() ? day.getLimitMicros(terms.dailyBudgetMicros()) : 0;
    }

    Schedule withState(SpendDay newDay, EvenRelease newEven) {
        return new Schedule(terms, zoneIndex, boundMicros, newDay, newEven);
    }

    Schedule withBoundMicros(long newBoundMicros) {
        return new Schedule(terms, zoneIndex, newBoundMicros, day, even);
    }
}
