package com.saltmarsh.benchmarks.wallet;

import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** What all synthetic cells sent and got back. Thread-safe. */
final class LoadStatistics {
    final Recorder reportNanos = new Recorder(2);
    final Recorder grantNanos = new Recorder(2);
    final LongAdder requestedGrants = new LongAdder();
    final LongAdder followerGrants = new LongAdder();
    final LongAdder spendEntries = new LongAdder();
    final LongAdder refillEntries = new LongAdder();
    final LongAdder totalSpentMicros = new LongAdder();
    private final LongAdder fundedBids = new LongAdder();

    void recordBids(long bidCount, long priceMicros) {
        fundedBids.add(bidCount);
        totalSpentMicros.add(bidCount * priceMicros);
    }

    /** Describes the {@code seconds} since the last call. */
    String takeInterval(double seconds) {
        Histogram grants = grantNanos.getIntervalHistogram();
        return String.format(
                Locale.ROOT,
                "funded_bids/s=%.0f spend_entries/s=%.0f refill_entries/s=%.0f grants/s=%.0f granted=%.1f%% by_followers=%.1f%%%n"
                        + "  report_ms %s; grant_ms %s",
                fundedBids.sumThenReset() / seconds,
                spendEntries.sumThenReset() / seconds,
                refillEntries.sumThenReset() / seconds,
                grants.getTotalCount() / seconds,
                100.0 * grants.getTotalCount() / Math.max(1, requestedGrants.sumThenReset()),
                100.0 * followerGrants.sumThenReset() / Math.max(1, grants.getTotalCount()),
                formatPercentiles(reportNanos.getIntervalHistogram()),
                formatPercentiles(grants));
    }

    private static String formatPercentiles(Histogram nanos) {
        return String.format(
                Locale.ROOT,
                "p50=%.1f p90=%.1f p99=%.1f max=%.1f",
                nanos.getValueAtPercentile(50) / 1e6,
                nanos.getValueAtPercentile(90) / 1e6,
                nanos.getValueAtPercentile(99) / 1e6,
                nanos.getMaxValue() / 1e6);
    }
}
