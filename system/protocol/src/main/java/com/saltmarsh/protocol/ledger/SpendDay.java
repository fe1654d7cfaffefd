package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.DailyRow;

/**
 * The period in which one campaign may spend one daily budget. It is a day of its zone, or longer after a change of zone.
 *
 * @param endMillis no later period starts before it; 0 until the first day of the campaign's zone is known
 * @param baseMicros a part of the campaign's spend whose receipts all precede the period. The rest counts against the period
 * @param carriedMicros the part of that rest whose receipts may follow the period, and which therefore counts against the next one too
 * @param carriedUntilMillis no receipt of {@code carriedMicros} is later
 */
public record SpendDay(long endMillis, long baseMicros, long carriedMicros, long carriedUntilMillis) {
    static final SpendDay UNKNOWN = new SpendDay(0, 0, 0, 0);

    boolean isKnown() {
        return endMillis != 0;
    }

    /** A day of a new zone that overlaps this period does not end it, so no hour gets a second daily budget. */
    boolean isEndedBy(ZoneDay day) {
        return isKnown() && day.startMillis() >= endMillis;
    }

    /** Returns the most that the campaign may have spent, in total, at the end of this period. */
    long getLimitMicros(long dailyBudgetMicros) {
        return SpendLine.addSaturating(baseMicros, dailyBudgetMicros);
    }

    /** Returns the start of the next period. It assumes 24 hours for each day after {@code day} that a change of zone has put in this one. */
    long estimateNextStartMillis(ZoneDay day) {
        long overlapMillis = getNextStartMillis(day) - day.endMillis();
        return day.endMillis() + Math.ceilDiv(overlapMillis, DailyRow.DAY_MILLIS) * DailyRow.DAY_MILLIS;
    }

    /** Returns the earliest start of the next period. */
    long getNextStartMillis(ZoneDay day) {
        return Math.max(endMillis, day.endMillis());
    }

    SpendDay startNextDay(ZoneDay day, long spentMicros) {
        long baseMicros = carriedUntilMillis >= day.startMillis() ? spentMicros - carriedMicros : spentMicros;
        return carriedUntilMillis >= day.endMillis()
                ? new SpendDay(day.endMillis(), baseMicros, carriedMicros, carriedUntilMillis)
                : new SpendDay(day.endMillis(), baseMicros, 0, 0);
    }

    /** Records a charge whose receipts are dated {@code latestMillis} or earlier. */
    SpendDay recordCharge(ZoneDay day, long micros, long latestMillis) {
        return !isKnown() || latestMillis < getNextStartMillis(day)
                ? this
                : new SpendDay(
                        endMillis, baseMicros, carriedMicros + micros, Math.max(carriedUntilMillis, latestMillis));
    }

    /** Precedes a change of zone, and keeps the whole of the former zone's {@code day} in this period. */
    SpendDay extendThrough(ZoneDay day) {
        return isKnown() ? new SpendDay(getNextStartMillis(day), baseMicros, carriedMicros, carriedUntilMillis) : this;
    }
}
