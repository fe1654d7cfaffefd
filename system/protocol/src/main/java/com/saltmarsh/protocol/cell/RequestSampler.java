package com.saltmarsh.protocol.cell;

import java.util.ArrayDeque;
import java.util.List;

/** Keeps references to a few recent request bodies, from which the wallet explains why a campaign is not spending. */
final class RequestSampler {
    private static final int MAX_SAMPLE_COUNT = 512;
    private static final int MAX_TOTAL_BYTES = 4 << 20;
    private static final long INTERVAL_NANOS = 20_000_000;
    private static final long MAX_AGE_NANOS = 300_000_000_000L;

    private record Sample(byte[] body, long arrivalNanos) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private int totalBytes;
    private volatile long nextSampleNanos;

    RequestSampler(long nowNanos) {
        nextSampleNanos = nowNanos - MAX_SAMPLE_COUNT * INTERVAL_NANOS;
    }

    /** Any thread may call this. */
    boolean isSampleDue(long arrivalNanos) {
        return arrivalNanos - nextSampleNanos >= 0;
    }

    /** Takes one request per interval on average, and a whole burst after an idle period. */
    void offerRequest(byte[] body, long arrivalNanos) {
        long idleNanos = arrivalNanos - nextSampleNanos;
        if (idleNanos >= 0) {
            nextSampleNanos = arrivalNanos - Math.min(idleNanos, MAX_SAMPLE_COUNT * INTERVAL_NANOS) + INTERVAL_NANOS;
            samples.add(new Sample(body, arrivalNanos));
            totalBytes += body.length;
            while (samples.size() > MAX_SAMPLE_COUNT || totalBytes > MAX_TOTAL_BYTES) {
                totalBytes -= samples.remove().body().length;
            }
        }
    }

    List<byte[]> listBodies(long nowNanos) {
        return samples.stream()
                .filter(sample -> nowNanos - sample.arrivalNanos() < MAX_AGE_NANOS)
                .map(Sample::body)
                .toList();
    }
}
