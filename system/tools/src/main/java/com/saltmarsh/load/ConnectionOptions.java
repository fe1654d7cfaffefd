package com.saltmarsh.load;

import static com.saltmarsh.load.workload.WorkloadSpec.requireRange;

/**
 * How a generator uses its connections. The counts are over all gateways and threads, and 0 derives one from the rate.
 *
 * @param initialCount the connections that are opened before the first request
 * @param usesHttp2 by ALPN with TLS, and by prior knowledge without
 */
public record ConnectionOptions(int initialCount, int maxCount, Reuse reuse, boolean usesHttp2) {
    public static final ConnectionOptions DEFAULTS = new ConnectionOptions(0, 0, Reuse.LIFO, false);

    private static final int MIN_DEFAULT_MAX_REQUESTS = 2_048;

    /** Which idle connection takes the next request. */
    public enum Reuse {
        /** The one that became idle last, so few connections carry the traffic. */
        LIFO,
        /** The one that became idle first, so all connections are used in turn. */
        FIFO
    }

    public ConnectionOptions {
        requireRange("maxConnections", maxCount, 0, 1_000_000);
        requireRange("connections", initialCount, 0, maxCount > 0 ? maxCount : 1_000_000);
    }

    /** Returns the counts of one sender. The defaults suffice for latencies of 10 ms at the start, and 30 ms at most. */
    ConnectionOptions resolveForSender(int requestsPerSecond, int senderCount) {
        int requestsPerConnection = usesHttp2 ? Http2BidConnection.MAX_STREAMS : 1;
        int countPer10Millis = Math.ceilDiv(requestsPerSecond, 100 * requestsPerConnection);
        int totalMaxCount = maxCount > 0
                ? maxCount
                : Math.max(
                        initialCount, Math.max(MIN_DEFAULT_MAX_REQUESTS / requestsPerConnection, 3 * countPer10Millis));
        int totalInitialCount = initialCount > 0 ? initialCount : Math.min(countPer10Millis, totalMaxCount);
        return new ConnectionOptions(
                Math.ceilDiv(totalInitialCount, senderCount),
                Math.ceilDiv(totalMaxCount, senderCount),
                reuse,
                usesHttp2);
    }
}
