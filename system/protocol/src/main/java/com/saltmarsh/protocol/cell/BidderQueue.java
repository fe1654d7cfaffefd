package com.saltmarsh.protocol.cell;

import java.util.ArrayDeque;
import java.util.List;

/**
 * The gateway's model of one bidder as a single server behind a network: the unanswered batches, and the measured
 * service time, round trip and utilization. A time at the bidder is expressed as the send time of a batch that would
 * arrive then, so the model needs no common clock.
 */
final class BidderQueue {
    private record SentBatch(List<PendingRequest> requests, int weight, long sendNanos) {}

    /** A request counts once more for each multiple of this size, because parsing takes time for every byte. */
    private static final int BYTES_PER_WEIGHT = 4096;

    /** The share of the earlier batches in the service time, after each new one. */
    private static final double SERVICE_RETENTION = 7.0 / 8;

    /** A stall during one batch must not predict a long queue, so a sample counts as at most this multiple. */
    private static final int MAX_SAMPLE_RATIO = 4;

    /** A new bidder's code is cold, so it starts with this multiple of the cell's lowest service time. */
    private static final int COLD_SERVICE_RATIO = 4;

    /** An unused bidder's service time approaches the cell's lowest in this time, so that it is measured again. */
    private static final int SERVICE_DECAY_TICKS = 128;

    private static final int FAILURE_SAMPLE_COUNT = 4;
    private static final int UTILIZATION_TICKS = 16;
    private static final int MIN_ROUND_TRIP_RISE_TICKS = 256;

    private final GatewayTuning tuning;
    private final ArrayDeque<SentBatch> batches = new ArrayDeque<>();
    private final BidderLatency roundTrip = new BidderLatency();

    /** Follows a lower sample at once, and a higher estimate within seconds. */
    private long minRoundTripNanos = Long.MAX_VALUE;

    /** For a weight of 1; an assumption until {@link #isMeasured}. */
    private double serviceNanos;

    /** The decayed weight of the requests that {@link #serviceNanos} is the mean of. */
    private double sampleWeight;

    // When the oldest and the newest unanswered batch are expected to be finished.
    private long firstFinishNanos;
    private long lastFinishNanos;

    /** The recent share of auctions that failed, as when the pricer throws. */
    private double failureShare;

    private long tickBusyNanos;
    private double utilization;

    BidderQueue(GatewayTuning tuning) {
        this.tuning = tuning;
    }

    static int computeWeight(PendingRequest request) {
        return request.ranking != null ? 1 : 1 + request.body.length / BYTES_PER_WEIGHT;
    }

    boolean isEmpty() {
        return batches.isEmpty();
    }

    void addBatch(List<PendingRequest> requests, int weight, long nowNanos) {
        lastFinishNanos = nowNanos + estimateQueueNanos(nowNanos) + estimateWorkNanos(weight);
        if (batches.isEmpty()) {
            firstFinishNanos = lastFinishNanos;
        }
        batches.add(new SentBatch(requests, weight, nowNanos));
    }

    /** Removes the oldest batch, which gets no reply, and returns its requests. */
    List<PendingRequest> removeBatch() {
        return batches.remove().requests();
    }

    /**
     * Removes the oldest batch, and returns its requests.
     *
     * @param queueNanos how long the batch waited in the bidder for earlier ones
     * @param busyNanos how long its auctions took
     * @param expiredCount its requests that the bidder answered with a timeout, which mostly take no time
     * @param failedCount those whose auction failed
     */
    List<PendingRequest> finishBatch(
            long queueNanos, long busyNanos, int expiredCount, int failedCount, long nowNanos) {
        SentBatch batch = batches.remove();
        long finishNanos = batch.sendNanos() + queueNanos + busyNanos;
        long roundTripNanos = Math.max(0, nowNanos - finishNanos);
        roundTrip.recordSample(roundTripNanos);
        minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
        int servedWeight = batch.weight() - expiredCount - failedCount;
        if (servedWeight > 0 || (expiredCount > 0 && busyNanos > estimateWorkNanos(batch.weight()))) {
            recordServiceTime(Math.max(1, servedWeight), busyNanos);
        }
        if (!batch.requests().isEmpty()) {
            failureShare += ((double) failedCount / batch.requests().size() - failureShare) / FAILURE_SAMPLE_COUNT;
        }
        tickBusyNanos += batch.weight() > 0 ? busyNanos : 0;
        predictFinishTimes(finishNanos);
        return batch.requests();
    }

    private void recordServiceTime(int weight, long busyNanos) {
        double limitNanos = sampleWeight == 0
                ? (double) weight * tuning.maxBatchWorkNanos() + estimateWorkNanos(weight)
                : Math.max(MAX_SAMPLE_RATIO * estimateWorkNanos(weight), tuning.maxBatchWorkNanos());
        double earlierWeight = sampleWeight * SERVICE_RETENTION;
        sampleWeight = earlierWeight + weight;
        serviceNanos = (serviceNanos * earlierWeight + Math.min((double) busyNanos, limitNanos)) / sampleWeight;
    }

    private void predictFinishTimes(long startNanos) {
        lastFinishNanos = startNanos;
        boolean isFirst = true;
        for (SentBatch batch : batches) {
            lastFinishNanos += Math.max(0, batch.sendNanos() - lastFinishNanos) + estimateWorkNanos(batch.weight());
            firstFinishNanos = isFirst ? lastFinishNanos : firstFinishNanos;
            isFirst = false;
        }
    }

    /** Counts work that belongs to no batch toward the utilization. */
    void addBusyTime(long busyNanos) {
        tickBusyNanos += busyNanos;
    }

    /** A busy bidder gets larger batches, because the packets and wake-ups of each take time from its auctions. */
    long getBatchWorkLimitNanos() {
        return (long) (tuning.maxBatchWorkNanos() * (1 + Math.min(1, utilization)));
    }

    long estimateWorkNanos(int weight) {
        return (long) (weight * serviceNanos);
    }

    /** Returns how long a batch that is sent now would wait for the work of earlier ones. */
    long estimateQueueNanos(long nowNanos) {
        return batches.isEmpty() ? 0 : Math.max(0, lastFinishNanos - nowNanos);
    }

    /** Returns the time until the reply to an empty batch. A late bidder is expected to stay as late as it is. */
    long estimateReplyNanos(long nowNanos) {
        return estimateQueueNanos(nowNanos) + Math.max(roundTrip.getEstimateNanos(), getReplyWaitNanos(nowNanos));
    }

    /** Returns the delay of the oldest reply that neither the work nor the network explains, as when the bidder lacks a CPU. */
    long getExcessDelayNanos(long nowNanos) {
        return Math.max(0, getReplyWaitNanos(nowNanos) - 2 * getMinRoundTripNanos() - tuning.maxBatchWorkNanos());
    }

    private long getReplyWaitNanos(long nowNanos) {
        return batches.isEmpty() ? 0 : nowNanos - firstFinishNanos;
    }

    /** A failure is quick, so without this cost a failing bidder would attract the cell's requests. */
    long getFailureCostNanos() {
        return (long) (failureShare * tuning.deadlineNanos());
    }

    long getBacklogNanos(long nowNanos) {
        return batches.isEmpty() ? 0 : nowNanos - batches.getFirst().sendNanos();
    }

    long getRoundTripNanos() {
        return roundTrip.getEstimateNanos();
    }

    long getMinRoundTripNanos() {
        return Math.min(minRoundTripNanos, roundTrip.getEstimateNanos());
    }

    /** Forgets the measurements, which were of other auctions. */
    void resetServiceTime(long assumedNanos) {
        serviceNanos = assumedNanos;
        sampleWeight = 0;
    }

    boolean isMeasured() {
        return sampleWeight > 0;
    }

    double getServiceNanos() {
        return serviceNanos;
    }

    /** Returns the share of the recent time that the bidder spent in auctions. */
    double getUtilization() {
        return utilization;
    }

    /** {@code lowestServiceNanos} is that of the cell's fastest bidder, or 0 if none is measured. */
    void onTick(long elapsedNanos, double lowestServiceNanos) {
        roundTrip.onTick();
        minRoundTripNanos = getMinRoundTripNanos()
                + (roundTrip.getEstimateNanos() - getMinRoundTripNanos()) / MIN_ROUND_TRIP_RISE_TICKS;
        if (!isMeasured()) {
            serviceNanos = lowestServiceNanos > 0 ? COLD_SERVICE_RATIO * lowestServiceNanos : serviceNanos;
        } else if (tickBusyNanos == 0) {
            serviceNanos -= Math.max(0, serviceNanos - lowestServiceNanos) / SERVICE_DECAY_TICKS;
        }
        failureShare -= failureShare / SERVICE_DECAY_TICKS;
        utilization += ((double) tickBusyNanos / elapsedNanos - utilization) / UTILIZATION_TICKS;
        tickBusyNanos = 0;
    }
}
