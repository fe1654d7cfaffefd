package com.saltmarsh.protocol.ledger;

import java.math.BigInteger;

/** A cumulative amount that rises linearly with time. Each value is computed from the ends, so rounding errors do not add up. */
public record SpendLine(long startMillis, long startMicros, long endMillis, long endMicros) {
    /** Limits nothing. */
    static final SpendLine UNLIMITED = new SpendLine(0, 0, 0, Long.MAX_VALUE);

    /** A line ends this fraction of its period early, and at most this fraction of the period accumulates. */
    private static final int PERIOD_DIVISOR = 50;

    static final long MAX_BURST_MILLIS = 60_000;

    /** Returns the line that reaches {@code endMicros} 2% before {@code periodEndMillis}. */
    static SpendLine createForPeriod(long startMillis, long startMicros, long periodEndMillis, long endMicros) {
        long periodMillis = Math.max(0, periodEndMillis - startMillis);
        return new SpendLine(
                startMillis,
                startMicros,
                startMillis + periodMillis - periodMillis / PERIOD_DIVISOR,
                Math.max(startMicros, endMicros));
    }

    boolean isUnlimited() {
        return endMicros == Long.MAX_VALUE;
    }

    long getMicros(long timeMillis) {
        return isUnlimited() ? endMicros : getMicrosFrom(startMillis, startMicros, timeMillis);
    }

    /** Returns the value of the line from another start to the same end. It is never below {@code fromMicros}. */
    long getMicrosFrom(long fromMillis, long fromMicros, long timeMillis) {
        if (timeMillis <= fromMillis || endMicros <= fromMicros) {
            return fromMicros;
        }
        return timeMillis >= endMillis
                ? endMicros
                : fromMicros + scaleValue(endMicros - fromMicros, timeMillis - fromMillis, endMillis - fromMillis);
    }

    /** Returns a time at which {@link #getMicrosFrom} has reached {@code micros}, which must be above {@code fromMicros}. */
    long findMillisFrom(long fromMillis, long fromMicros, long micros) {
        if (micros > endMicros) {
            return Long.MAX_VALUE;
        }
        long durationMillis = Math.max(0, endMillis - fromMillis);
        return fromMillis + 1 + scaleValue(durationMillis, micros - fromMicros, endMicros - fromMicros);
    }

    /** Returns what the line gains in 60 s, or in 2% of its period if that is shorter. */
    long computeBurstMicros() {
        if (isUnlimited()) {
            return Long.MAX_VALUE;
        }
        long amountMicros = endMicros - startMicros;
        long durationMillis = endMillis - startMillis;
        return durationMillis / PERIOD_DIVISOR <= MAX_BURST_MILLIS
                ? amountMicros / PERIOD_DIVISOR
                : scaleValue(amountMicros, MAX_BURST_MILLIS, durationMillis);
    }

    /** Returns {@code value * numerator / denominator}, rounded down, for {@code 0 <= numerator <= denominator}. */
    static long scaleValue(long value, long numerator, long denominator) {
        long remainder = value % denominator;
        long product = remainder * numerator;
        long fraction = Math.multiplyHigh(remainder, numerator) == 0 && product >= 0
                ? product / denominator
                : BigInteger.valueOf(remainder)
                        .multiply(BigInteger.valueOf(numerator))
                        .divide(BigInteger.valueOf(denominator))
                        .longValueExact();
        return value / denominator * numerator + fraction;
    }

    /** Adds two amounts that are not negative. The sum saturates at {@link Long#MAX_VALUE}. */
    static long addSaturating(long first, long second) {
        return first + Math.min(second, Long.MAX_VALUE - first);
    }
}
