package com.saltmarsh.protocol.bidder;

import com.saltmarsh.protocol.Ticker;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/** The cells whose gateways did not answer a bidder. They expire only while it serves, so a search visits every cell. */
final class UnreachableLeases {
    /** Each retry takes the bidder out of service for up to a stream timeout. */
    private static final Duration RETRY_DELAY_PER_LEASE = Duration.ofSeconds(5);

    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(20);
    private static final int MAX_LEASE_COUNT = 1024;

    private final Ticker ticker;
    private final SequencedSet<Long> leaseIds = new LinkedHashSet<>();
    private long lastFailureNanos;

    UnreachableLeases(Ticker ticker) {
        this.ticker = ticker;
    }

    void recordFailure(long leaseId) {
        leaseIds.addLast(leaseId);
        lastFailureNanos = ticker.getRunningNanos();
        if (leaseIds.size() > MAX_LEASE_COUNT) {
            leaseIds.removeFirst();
        }
    }

    /** The bidder is taking requests in the cell of {@code leaseId}. */
    void onServing(long leaseId) {
        leaseIds.remove(leaseId);
        if (ticker.hasElapsed(lastFailureNanos, MAX_RETRY_DELAY)
                || ticker.hasElapsed(lastFailureNanos, RETRY_DELAY_PER_LEASE.multipliedBy(leaseIds.size()))) {
            leaseIds.clear();
        }
    }

    /** Returns the oldest failure first. */
    List<Long> listLeaseIds() {
        return List.copyOf(leaseIds);
    }
}
