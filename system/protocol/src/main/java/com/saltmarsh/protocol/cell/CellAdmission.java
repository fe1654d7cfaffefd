package com.saltmarsh.protocol.cell;

/**
 * Admits a request if its measured wait leaves it time to finish. Only waits that refusals can shorten count: in the
 * gateway's queues and in the bidders'. The network and the disk only reduce the slack, so a slow one causes no refusal
 * by itself. See journal/routing-by-measured-work.md.
 */
final class CellAdmission {
    /** Long enough that one stall of a whole deadline is not taken for overload. */
    private static final int MEAN_WAIT_TICKS = 8;

    /** In overload every request waits as long as it may, so half of the slack is kept for variance. */
    private static final int OVERLOAD_SLACK_DIVISOR = 2;

    private final GatewayTuning tuning;
    private final StreamRouter router;
    private final BidderDemand demand = new BidderDemand();
    private long tickWaitNanos;
    private int tickRequestCount;
    private long meanWaitNanos;

    CellAdmission(GatewayTuning tuning, StreamRouter router) {
        this.tuning = tuning;
        this.router = router;
    }

    /** Call this once for each arriving request. */
    boolean tryAdmit(PendingRequest request, int inFlightCount, long nowNanos) {
        boolean isAdmitted = hasTime(request, nowNanos) && inFlightCount < GatewayTuning.MAX_IN_FLIGHT_REQUESTS;
        if (!router.prefersEmbeddedBidder(request)) {
            demand.recordRequest(isAdmitted);
        }
        return isAdmitted;
    }

    /** Adds {@code requestCount} requests to the mean wait. */
    void recordWaits(long totalWaitNanos, int requestCount) {
        tickWaitNanos += totalWaitNanos;
        tickRequestCount += requestCount;
    }

    private boolean hasTime(PendingRequest request, long nowNanos) {
        Forecast forecast = router.forecastRequest(request, nowNanos);
        long ageNanos = nowNanos - request.arrivalNanos;
        long waitNanos = ageNanos + forecast.queueNanos;
        long totalWaitNanos = waitNanos + forecast.excessDelayNanos;
        recordWaits(Math.min(totalWaitNanos, tuning.deadlineNanos()), 1);
        long timeoutNanos = request.cutoffNanos - request.arrivalNanos;
        if (ageNanos >= timeoutNanos) {
            return false;
        }
        if (request.ranking != null && router.prefersEmbeddedBidder(request)) {
            // Its worker has admitted it by its wait for both threads, and a refusal now would waste the match.
            return true;
        }
        long slackNanos = timeoutNanos - forecast.unloadedLatencyNanos;
        if (isOverloaded()) {
            return totalWaitNanos <= Math.max(tuning.minAdmittedWaitNanos(), slackNanos / OVERLOAD_SLACK_DIVISOR);
        }
        // After a stall, a request that delays no other request loses nothing by trying.
        return forecast.queueNanos <= tuning.minAdmittedWaitNanos() || waitNanos <= slackNanos;
    }

    /** Returns whether requests have waited for longer than one stall explains, so that duplicate work would do harm. */
    boolean isOverloaded() {
        return meanWaitNanos > tuning.standingWaitNanos();
    }

    /** Returns the standalone bidders that the offered requests need at the target utilization. */
    double computeRequiredBidderCount() {
        return demand.computeRequiredBidderCount();
    }

    void onTick() {
        demand.onTick(router.getStandaloneLoad());
        meanWaitNanos += (tickWaitNanos / Math.max(1, tickRequestCount) - meanWaitNanos) / MEAN_WAIT_TICKS;
        tickWaitNanos = 0;
        tickRequestCount = 0;
    }
}
