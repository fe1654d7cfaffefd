package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.model.NoBidReason;
import java.util.ArrayDeque;

/**
 * The no-bids of requests that get no auction. One costs over half as much as a bid, and frees its connection for the
 * next request. So a saturated event loop sends at most one for two other answers, which leaves it to the admitted
 * requests, and slows callers that have a bounded number of connections. During a burst, an {@code overload}
 * answer does not wait past its cutoff. See journal/admission.md.
 */
final class ShedQueue {
    static final int MAX_SIZE = 65_536;

    /** A loop with spare time polls often, and so empties the queue at this rate. */
    private static final int MIN_NO_BIDS_PER_POLL = 2;

    private static final int ANSWERS_PER_NO_BID = 2;

    /** A queue that has not been empty for this long is due to saturation, not to a burst after a stall. */
    static final long MAX_BURST_NANOS = 100_000_000;

    private static final class NoBid implements Runnable {
        private final long cutoffNanos;
        private final boolean isExpired;
        private final Caller caller;
        private boolean isSent;

        NoBid(long cutoffNanos, boolean isExpired, Caller caller) {
            this.cutoffNanos = cutoffNanos;
            this.isExpired = isExpired;
            this.caller = caller;
        }

        /** Sends the no-bid, unless it has been sent. */
        @Override
        public void run() {
            if (isSent) {
                return;
            }
            isSent = true;
            if (isExpired) {
                caller.sendTimeout(RequestStage.READ);
            } else {
                caller.sendNoBid(NoBidReason.OVERLOAD);
            }
        }
    }

    private final ArrayDeque<NoBid> overloaded = new ArrayDeque<>();
    private final ArrayDeque<NoBid> expired = new ArrayDeque<>();
    private long lastEmptyNanos;

    int size() {
        return overloaded.size() + expired.size();
    }

    boolean isEmpty() {
        return size() == 0;
    }

    /** If {@code cutoffNanos} has passed, the answer is a timeout. */
    void addRequest(Caller caller, long cutoffNanos, long nowNanos) {
        if (isEmpty()) {
            lastEmptyNanos = nowNanos;
        }
        var noBid = new NoBid(cutoffNanos, nowNanos - cutoffNanos >= 0, caller);
        (noBid.isExpired ? expired : overloaded).add(noBid);
        caller.onNoBidDeferred(noBid);
        if (size() > MAX_SIZE) {
            removeOldest().run();
        }
    }

    /** {@code answerCount} is the number of admitted requests that this poll has answered. */
    void sendNextNoBids(int answerCount, long nowNanos) {
        sendNoBids(Math.max(MIN_NO_BIDS_PER_POLL, answerCount / ANSWERS_PER_NO_BID));
        while (nowNanos - lastEmptyNanos < MAX_BURST_NANOS
                && !overloaded.isEmpty()
                && nowNanos - overloaded.element().cutoffNanos >= 0) {
            overloaded.remove().run();
        }
    }

    void sendAllNoBids() {
        sendNoBids(size());
    }

    private void sendNoBids(int maxCount) {
        int sentCount = 0;
        while (sentCount < maxCount && !isEmpty()) {
            NoBid noBid = removeOldest();
            sentCount += noBid.isSent ? 0 : 1;
            noBid.run();
        }
    }

    private NoBid removeOldest() {
        boolean isOldestExpired = overloaded.isEmpty()
                || (!expired.isEmpty() && expired.element().cutoffNanos - overloaded.element().cutoffNanos <= 0);
        return (isOldestExpired ? expired : overloaded).remove();
    }
}
