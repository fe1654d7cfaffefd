package com.saltmarsh.protocol.bidder;

import com.saltmarsh.protocol.Clock;

/**
 * The deadline of the request that a bidder is matching. It compares only durations of the two nodes' clocks, and
 * ignores the network's delay.
 */
final class AuctionDeadline {
    private final Clock clock;
    private long batchStartNanos;
    /** How long the current batch waited for the auctions of earlier ones. */
    private long queueNanos;
    /** The previous batch's {@link #queueNanos} plus the time of its auctions. */
    private long previousLatencyNanos;

    private long timeoutNanos;

    AuctionDeadline(Clock clock) {
        this.clock = clock;
    }

    /** Starts a batch that the gateway sent {@code intervalNanos} after the previous one. */
    void startBatch(long intervalNanos) {
        batchStartNanos = clock.getNanos();
        queueNanos = Math.max(0, previousLatencyNanos - intervalNanos);
    }

    void finishBatch() {
        previousLatencyNanos = getElapsedNanos();
    }

    long getQueueNanos() {
        return queueNanos;
    }

    /** Returns the time of the finished batch's auctions. */
    long getServiceNanos() {
        return previousLatencyNanos - queueNanos;
    }

    /** Returns when the batch is estimated to have reached the bidder's machine. */
    long getArrivalNanos() {
        return batchStartNanos - queueNanos;
    }

    /** Returns when the current request expires. */
    long getExpiryNanos() {
        return getArrivalNanos() + timeoutNanos;
    }

    void startRequest(long newTimeoutNanos) {
        timeoutNanos = newTimeoutNanos;
    }

    /** Starts a match between two batches, which expires {@code newTimeoutNanos} from now. */
    void startUnbatchedRequest(long newTimeoutNanos) {
        timeoutNanos = getElapsedNanos() + newTimeoutNanos;
    }

    /** The gateway may not know {@code tmaxMillis}, because it does not parse the request. */
    void applyTmax(int tmaxMillis) {
        if (tmaxMillis > 0) {
            timeoutNanos = Math.min(timeoutNanos, tmaxMillis * 1_000_000L);
        }
    }

    boolean isExpired() {
        return getElapsedNanos() >= timeoutNanos;
    }

    private long getElapsedNanos() {
        return queueNanos + clock.getNanos() - batchStartNanos;
    }
}
