package com.saltmarsh.verify;

import static com.saltmarsh.verify.ReleasePeriod.SECOND_MICROS;

import java.util.BitSet;
import java.util.List;

/**
 * Finds the seconds in which P5 applies to a paced campaign. A few released prices cannot be in every cell, so the campaign may be
 * skipped unless one exact counter, given the bids that callers received, would hold an ample amount.
 */
final class AmpleRelease {
    private static final int MIN_PRICE_COUNT = 100;

    /** Released money may take this long to reach a bidder, and a bid this long to reach its caller. */
    private static final long DELAY_MICROS = 2 * SECOND_MICROS;

    private AmpleRelease() {}

    /** @param unseenMicros spend at an unknown time, which counts against every second */
    static BitSet findAmpleSeconds(
            List<ReleasePeriod> periods, SpendSeries spend, long unseenMicros, long maxPriceMicros, int secondCount) {
        var ampleSeconds = new BitSet();
        for (ReleasePeriod period : periods) {
            long requiredMicros = unseenMicros
                    + Math.max(MIN_PRICE_COUNT * maxPriceMicros, period.isEven() ? 0 : period.amountMicros() / 20);
            long firstAmpleMicros = period.startMicros() + (period.isDay() ? ReleasePeriod.DAY_START_MICROS : 0);
            // Bids just before midnight may count against both days.
            long earlierMicros = spend.getSpendAt(period.startMicros() - DELAY_MICROS);
            // The amount that was released DELAY_MICROS before the current second.
            long releasedMicros = period.isEven() ? 0 : period.amountMicros();
            int firstSecond = (int) Math.ceilDiv(period.startMicros(), SECOND_MICROS);
            long endSecond = Math.min(secondCount, period.endMicros() / SECOND_MICROS);
            for (int second = firstSecond; second < endSecond; second++) {
                long timeMicros = second * SECOND_MICROS;
                long spentMicros = spend.getSpendAt(timeMicros + DELAY_MICROS) - earlierMicros;
                if (timeMicros >= firstAmpleMicros && releasedMicros - spentMicros >= requiredMicros) {
                    ampleSeconds.set(second);
                }
                if (period.isEven() && timeMicros - DELAY_MICROS >= period.startMicros()) {
                    long limitMicros =
                            spend.getSpendAt(timeMicros - DELAY_MICROS) - earlierMicros + period.computeBurstMicros();
                    releasedMicros = Math.min(
                            period.amountMicros(),
                            Math.min(limitMicros, releasedMicros + period.computeReleaseMicros(SECOND_MICROS)));
                }
            }
        }
        return ampleSeconds;
    }
}
