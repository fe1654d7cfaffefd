package com.saltmarsh.protocol.cell;

/**
 * The number of requests that a gateway takes at a time. It falls while answers are late and rises while they are
 * early, so that a gateway that gets little CPU time sheds requests instead of letting all of them time out.
 */
final class InFlightLimit {
    private static final int MAX_LIMIT = 8192;

    /** The range of a request's work after its dispatch. The upper end keeps a slow network from causing shedding. */
    private static final long MIN_SERVICE_NANOS = 20_000;

    private static final long MAX_SERVICE_NANOS = 70_000;

    /** The limit is stable when one answer in three is late. */
    private static final double INCREASE = 0.25;

    private static final double DECREASE = 0.5;

    private final long lateNanos;
    private final double minLimit;
    private final double maxLimit;
    private double limit;

    InFlightLimit(long deadlineNanos) {
        lateNanos = deadlineNanos * 6 / 10;
        minLimit = (double) Math.min(MAX_LIMIT, deadlineNanos / MAX_SERVICE_NANOS);
        maxLimit = (double) Math.min(MAX_LIMIT, deadlineNanos / MIN_SERVICE_NANOS);
        limit = maxLimit;
    }

    int getLimit() {
        return (int) limit;
    }

    void recordAnswer(long latencyNanos) {
        limit = Math.clamp(limit + (latencyNanos > lateNanos ? -DECREASE : INCREASE), minLimit, maxLimit);
    }
}
