package com.saltmarsh.node.bidder;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.saltmarsh.pricing.Auction;
import com.saltmarsh.pricing.BidPricer;
import com.saltmarsh.pricing.Candidate;
import com.saltmarsh.pricing.Impression;
import com.saltmarsh.protocol.Clock;
import java.time.Duration;
import java.util.List;

/** One instance of a pricer, and whether its calls return. One thread calls the pricer, and any may read its health. */
final class MonitoredPricer implements BidPricer {
    static final int MAX_CONSECUTIVE_FAILURES = 3;

    /** A gateway retries a failing bidder every second, so older failures mean that the pricer gets no more requests. */
    static final Duration FAILURE_EXPIRY = Duration.ofSeconds(10);

    private static final String PROBE_JSON = """
            {"id": "probe", "imp": [{"id": "1", "banner": {"w": 300, "h": 250}}], "site": {"domain": "example.com"}, \
            "device": {"devicetype": 2, "geo": {"country": "USA"}}}""";

    private final BidPricer pricer;
    private final Clock clock;
    private volatile boolean hasReturned;
    private volatile long failureNanos;
    private volatile int consecutiveFailureCount;

    MonitoredPricer(BidPricer pricer, Clock clock) {
        this.pricer = pricer;
        this.clock = clock;
    }

    /** Returns an auction with which a new instance shows that it works before it gets a request. */
    static Auction createProbe() {
        var candidate = new Candidate(new Candidate.Terms("probe", "probe", "probe", "", 1000, 1, 1000));
        var impression = new Impression("1", 300, 250, false, List.of(candidate));
        return new Auction(
                "probe", "example.com", "", "USA", 2, List.of(), PROBE_JSON.getBytes(UTF_8), List.of(impression));
    }

    @Override
    public String getName() {
        return pricer.getName();
    }

    @Override
    public void priceAuction(Auction auction) {
        try {
            pricer.priceAuction(auction);
        } catch (Throwable failure) {
            failureNanos = clock.getNanos();
            consecutiveFailureCount = Math.min(consecutiveFailureCount + 1, MAX_CONSECUTIVE_FAILURES);
            throw failure;
        }
        if (!hasReturned || consecutiveFailureCount > 0) {
            consecutiveFailureCount = 0;
            hasReturned = true;
        }
    }

    /** Returns whether a call has returned, and the latest ones have not all thrown. */
    boolean isHealthy() {
        return hasReturned
                && (consecutiveFailureCount < MAX_CONSECUTIVE_FAILURES
                        || clock.getNanos() - failureNanos > FAILURE_EXPIRY.toNanos());
    }
}
