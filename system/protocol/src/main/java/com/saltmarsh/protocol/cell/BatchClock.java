package com.saltmarsh.protocol.cell;

import org.jspecify.annotations.Nullable;

/**
 * One sequence of batches, of which each leaves when its predecessor is stored. A batch costs wake-ups, packets and a
 * sync, so batches grow with the load, and no request waits at a low one.
 */
final class BatchClock {
    /** A batch waits for its predecessor during at most this share of its slack. */
    private static final int HOLD_SLACK_DIVISOR = 6;

    /** That of the open batch's first request, which the later ones share. */
    final Forecast forecast = new Forecast();

    private final GatewayTuning tuning;
    private final LeaseLog log;

    /** The stream of the newest batch, which may be open. */
    private @Nullable BidderStream stream;

    private @Nullable BidderStream previousStream;

    BatchClock(GatewayTuning tuning, LeaseLog log) {
        this.tuning = tuning;
        this.log = log;
    }

    @Nullable
    BidderStream findOpenStream() {
        return stream != null && stream.hasOpenBatch() ? stream : null;
    }

    void startBatch(@Nullable BidderStream newStream) {
        previousStream = stream;
        stream = newStream;
    }

    /**
     * Returns how long the open batch of {@code openStream} may still wait; at most 0 if it is not this clock's. On a slow
     * network the predecessor takes several milliseconds, so the slack limits the wait, and batches overlap.
     *
     * @param pathNanos what the network and the disk take of a request's time
     */
    long getRemainingHoldNanos(BidderStream openStream, long pathNanos, long nowNanos) {
        if (!openStream.equals(stream) || previousStream == null || isStored(previousStream)) {
            return 0;
        }
        long slackNanos = tuning.deadlineNanos() - pathNanos;
        long holdNanos = openStream.isEmbedded()
                ? tuning.embeddedHoldNanos()
                : Math.clamp(slackNanos / HOLD_SLACK_DIVISOR, tuning.minHoldNanos(), tuning.maxHoldNanos());
        long waitNanos =
                Math.min(nowNanos - openStream.getBatchArrivalNanos(), nowNanos - previousStream.getLastSendNanos());
        return holdNanos - waitNanos;
    }

    private boolean isStored(BidderStream sentStream) {
        return !sentStream.hasUnansweredRequests()
                && !log.hasUnsyncedReceipts()
                && !sentStream.chain.getNextCopies().hasUnwitnessedOffers();
    }
}
