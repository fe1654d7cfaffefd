package com.saltmarsh.protocol.cell;

/**
 * The tuning values of a cell's batches, routing, hedging and admission. Each duration is a share of the deadline, and
 * none assumes a machine's speed. See journal/routing-by-measured-work.md.
 *
 * @param deadlineNanos the longest time from a request's arrival to its answer
 * @param maxBatchWorkNanos a batch for an idle bidder leaves once its expected service time reaches this
 * @param minHoldNanos the limit of a batch's wait for its predecessor, if the network and the disk leave no slack
 * @param maxHoldNanos that limit if they take no time
 * @param embeddedHoldNanos that limit for the embedded bidder; below the interval at which a cell collects its workers' requests
 * @param minSwitchCostNanos an idle bidder gets a batch only if it would finish at least this much earlier
 * @param maxSwitchCostNanos what is added to that if the traffic would load the idle bidder to {@code targetUtilization}
 * @param imbalanceCostNanos the penalty of a bidder whose utilization exceeds the mean by 1
 * @param standingWaitNanos a mean wait above this indicates overload rather than a stall
 * @param minAdmittedWaitNanos a request that waits for no longer than this is always admitted
 * @param minHedgeWaitNanos no request goes to a second bidder before it has waited this long
 * @param hedgeRetryNanos the interval between two searches for a second bidder
 */
record GatewayTuning(
        long deadlineNanos,
        long maxBatchWorkNanos,
        long minHoldNanos,
        long maxHoldNanos,
        long embeddedHoldNanos,
        long minSwitchCostNanos,
        long maxSwitchCostNanos,
        long imbalanceCostNanos,
        long standingWaitNanos,
        long minAdmittedWaitNanos,
        long minHedgeWaitNanos,
        long hedgeRetryNanos) {
    /** The utilization for which a fleet is sized. It leaves capacity for twice the traffic. */
    static final double TARGET_UTILIZATION = 0.5;

    /** These two bound a frame, also while a bidder's service time is unknown. A larger request is a batch of its own. */
    static final int MAX_BATCH_SIZE = 256;

    static final int MAX_BATCH_BYTES = 320 << 10;

    /** Bounds the gateway's memory under a long deadline. */
    static final int MAX_IN_FLIGHT_REQUESTS = 32_768;

    /** Larger batches would save no CPU time, so a longer deadline does not lengthen them. */
    private static final long MAX_BATCHING_DEADLINE_NANOS = 10_000_000;

    static GatewayTuning create(long deadlineNanos) {
        long batchingNanos = Math.min(deadlineNanos, MAX_BATCHING_DEADLINE_NANOS);
        return new GatewayTuning(
                deadlineNanos,
                /* maxBatchWorkNanos= */ batchingNanos / 10,
                /* minHoldNanos= */ batchingNanos / 20,
                /* maxHoldNanos= */ batchingNanos * 3 / 20,
                /* embeddedHoldNanos= */ batchingNanos / 25,
                /* minSwitchCostNanos= */ batchingNanos / 10,
                /* maxSwitchCostNanos= */ deadlineNanos / 2,
                /* imbalanceCostNanos= */ batchingNanos * 3 / 10,
                /* standingWaitNanos= */ deadlineNanos / 6,
                /* minAdmittedWaitNanos= */ deadlineNanos / 5,
                /* minHedgeWaitNanos= */ deadlineNanos * 3 / 10,
                /* hedgeRetryNanos= */ deadlineNanos / 10);
    }
}
