package com.saltmarsh.load.record;

import org.HdrHistogram.Histogram;

/** Latencies from the intended send time. A request without an answer counts as the response timeout. */
public record Percentiles(double p50Millis, double p99Millis, double p999Millis, double maxMillis) {

    public static Percentiles fromHistogram(Histogram latenciesMicros) {
        return new Percentiles(
                latenciesMicros.getValueAtPercentile(50) / 1e3,
                latenciesMicros.getValueAtPercentile(99) / 1e3,
                latenciesMicros.getValueAtPercentile(99.9) / 1e3,
                latenciesMicros.getMaxValue() / 1e3);
    }
}
