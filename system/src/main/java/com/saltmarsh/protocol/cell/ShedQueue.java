package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.model.NoBidReason;
import java.util.ArrayDeque;

/**
 * The no-bids of requests that get no auction. One costs over half as much as a bid, and frees its connection for the
 * next request. So a saturated event loop sends at most one for two other answers, which leaves it to the admitted
 * requests, and slows callers that have a bounded number of connections. See journal/admission.md.
 */
final class ShedQueue {
    static final int MAX_SIZE = 65_536;

    /** A loop with spare time polls often, and so empties the queue at this rate. */
    private static final int MIN_NO_BIDS_PER_POLL = 2;

    private static final int ANSWERS_PER_NO_BID = 2;

    private final ArrayDeque<Runnable> noBids = new ArrayDeque<>();

    int size() {
        return noBids.size();
    }

    boolean isEmpty() {
        return noBids.isEmpty();
    }

    void addOverloaded(Caller caller) {
        addNoBid(() -> caller.sendNoBid(NoBidReason.OVERLOAD));
    }

    /** Takes a request whose deadline passed before it was read. */
    void addExpired(Caller caller) {
        addNoBid(() -> caller.sendTimeout(RequestStage.READ));
    }

    /** {@code answerCount} is the number of admitted requests that this poll has answered. */
    void sendNextNoBids(int answerCount) {
        sendNoBids(Math.max(MIN_NO_BIDS_PER_POLL, answerCount / ANSWERS_PER_NO_BID));
    }

    void sendAllNoBids() {
        sendNoBids(noBids.size());
    }

    private void addNoBid(Runnable noBid) {
        noBids.add(noBid);
        sendNoBids(noBids.size() - MAX_SIZE);
    }

    private void sendNoBids(int maxCount) {
        for (int count = Math.min(maxCount, noBids.size()); count > 0; count--) {
            noBids.remove().run();
        }
    }
}
