package com.saltmarsh.node.gateway;

/**
 * Decides from a request's measured wait whether its worker takes it. A refusal only frees time on the gateway's threads,
 * so while those have idle time, every request that can still be in time is admitted. While one is saturated, the limit
 * falls as requests keep waiting: the wait settles at a quarter of the deadline, and at a fifth if admitted requests
 * time out. See journal/worker-admission.md and journal/admission-by-busy-share.md.
 */
final class WorkerAdmission {
    /** Up to this busy share, the limit is the deadline. */
    private static final double MAX_UNSATURATED_BUSY_SHARE = 0.7;

    /** From this busy share, the limit is that of saturation. */
    private static final double MIN_SATURATED_BUSY_SHARE = 0.9;

    /** In saturation, the limit is this share of the deadline, less {@link #MEAN_WAIT_MULTIPLE} times the mean wait. */
    private static final double MAX_WAIT_SHARE = 0.8;

    private static final int MEAN_WAIT_MULTIPLE = 2;
    private static final double MIN_WAIT_SHARE = 0.2;

    /** The time constant of the mean, in deadlines. One stall therefore barely lowers the limit. */
    private static final int MEAN_PERIOD_DEADLINES = 4;

    /** Of the time between two requests, the part above this share of the deadline counts as time without a queue. */
    private static final double MAX_SAMPLE_SHARE = 0.05;

    /** The limit is at its minimum if this share of the admitted requests times out. */
    private static final double MAX_MISS_SHARE = 0.08;

    /** The time constant of that share, in deadlines. The timeouts of one stall raise it by about 0.02. */
    private static final int MISS_PERIOD_DEADLINES = 50;

    /** Added to the count of admitted requests, so that a few timeouts at a low rate have little effect. */
    private static final int PRIOR_ADMITTED_COUNT = 100;

    /** Above this mean wait for the worker, as a share of the deadline, a saturated worker refuses nearly every request. */
    private static final double BACKLOG_WAIT_SHARE = 0.4;

    /** The time in deadlines for which refusals may try to clear such a backlog, without any bid that slows them. */
    private static final int MAX_CLEARING_DEADLINES = 50;

    private final double deadlineNanos;
    private long lastRequestNanos;
    private double meanWaitNanos;
    private double meanReadWaitNanos;

    /** The time with a backlog, less the time without one. */
    private double backlogDurationNanos;

    // Both counts decay.
    private double admittedCount;
    private double missCount;

    /** See {@link #getAffordableDelayNanos}. It is written only when it changes by an eighth. */
    private volatile long affordableDelayNanos;

    WorkerAdmission(long deadlineNanos, long nowNanos) {
        this.deadlineNanos = (double) deadlineNanos;
        lastRequestNanos = nowNanos;
    }

    /**
     * Call this once for each request.
     *
     * @param readWaitNanos from the arrival of the request's last byte until now
     * @param cellDelayNanos what the request would wait for the cell's thread
     * @param busyShare of the worker or of the cell's thread, whichever is higher
     */
    boolean tryAdmit(long readWaitNanos, long cellDelayNanos, double busyShare, long nowNanos) {
        double periodNanos = MEAN_PERIOD_DEADLINES * deadlineNanos;
        double elapsedNanos = (double) (nowNanos - lastRequestNanos);
        lastRequestNanos = nowNanos;
        // Refusals cannot shorten the wait of a worker that is mostly idle or descheduled.
        double weight = Math.min(elapsedNanos, MAX_SAMPLE_SHARE * deadlineNanos) / periodNanos;
        double retention = Math.max(0, 1 - elapsedNanos / periodNanos);
        double waitNanos = (double) (readWaitNanos + cellDelayNanos);
        meanWaitNanos = meanWaitNanos * retention + Math.min(waitNanos, deadlineNanos) * weight;
        meanReadWaitNanos = meanReadWaitNanos * retention + Math.min((double) readWaitNanos, deadlineNanos) * weight;
        backlogDurationNanos = Math.clamp(
                backlogDurationNanos
                        + (meanReadWaitNanos > BACKLOG_WAIT_SHARE * deadlineNanos ? elapsedNanos : -elapsedNanos),
                0,
                2 * MAX_CLEARING_DEADLINES * deadlineNanos);
        double missRetention = Math.max(0, 1 - elapsedNanos / (MISS_PERIOD_DEADLINES * deadlineNanos));
        admittedCount *= missRetention;
        missCount *= missRetention;
        double slackShare = Math.max(0, 1 - missCount / (admittedCount + PRIOR_ADMITTED_COUNT) / MAX_MISS_SHARE);
        double delayNanos = slackShare * meanReadWaitNanos;
        if (Math.abs(delayNanos - (double) affordableDelayNanos) > 1 + delayNanos / 8) {
            affordableDelayNanos = (long) delayNanos;
        }
        double saturatedLimitNanos = Math.max(
                slackShare * MAX_WAIT_SHARE * deadlineNanos - MEAN_WAIT_MULTIPLE * meanWaitNanos,
                MIN_WAIT_SHARE * deadlineNanos);
        double saturation = Math.clamp(
                (busyShare - MAX_UNSATURATED_BUSY_SHARE) / (MIN_SATURATED_BUSY_SHARE - MAX_UNSATURATED_BUSY_SHARE),
                0,
                1);
        // A stall of both threads is in both waits, so their sum is a forecast only in saturation.
        boolean isAdmitted = (1 - saturation) * (deadlineNanos - (double) Math.max(readWaitNanos, cellDelayNanos))
                        + saturation * (saturatedLimitNanos - waitNanos)
                > 0;
        admittedCount += isAdmitted ? 1 : 0;
        return isAdmitted;
    }

    /** Returns whether refusals do not clear the backlog, as when each one brings the caller's next request. */
    boolean hasLastingBacklog() {
        return backlogDurationNanos > MAX_CLEARING_DEADLINES * deadlineNanos;
    }

    /** Counts an admitted request that has timed out. */
    void recordMiss() {
        missCount++;
    }

    /** Returns the mean wait for this worker, scaled down to 0 as timeouts increase. Any thread may call this. */
    long getAffordableDelayNanos() {
        return affordableDelayNanos;
    }
}
