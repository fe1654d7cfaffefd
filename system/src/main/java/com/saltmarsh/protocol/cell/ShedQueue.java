package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.model.NoBidReason;
import java.util.ArrayDeque;

/**
 * The callers that get an {@code overload} no-bid. It costs over half as much as a bid, and frees the connection for the
 * next request. So each poll sends few, which leaves the event loop to the admitted requests, and slows callers that
 * have a bounded number of connections. See journal/speed.md.
 */
final class ShedQueue {
    static final int MAX_SIZE = 8192;
    private static final int MAX_NO_BIDS_PER_POLL = 2;

    private final ArrayDeque<Caller> callers = new ArrayDeque<>();

    int size() {
        return callers.size();
    }

    boolean isEmpty() {
        return callers.isEmpty();
    }

    void addCaller(Caller caller) {
        callers.add(caller);
        sendNoBids(callers.size() - MAX_SIZE);
    }

    void sendNextNoBids() {
        sendNoBids(MAX_NO_BIDS_PER_POLL);
    }

    void sendAllNoBids() {
        sendNoBids(callers.size());
    }

    private void sendNoBids(int maxCount) {
        for (int count = Math.min(maxCount, callers.size()); count > 0; count--) {
            callers.remove().sendNoBid(NoBidReason.OVERLOAD);
        }
    }
}
