package com.saltmarsh.load;

import com.saltmarsh.load.record.Answer;
import com.saltmarsh.load.record.Bid;
import com.saltmarsh.load.record.Percentiles;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;

/** Figures that are needed before a second's answers are complete. One sender supplies them, as a sample of all. */
final class LiveStatistics {
    private final SingleWriterRecorder latenciesMicros = new SingleWriterRecorder(2);
    private final SingleWriterRecorder sendLagsMicros = new SingleWriterRecorder(2);
    private final AtomicLong bidCount = new AtomicLong();
    private volatile String recentWinnerId = "";

    void recordAnswer(Answer answer) {
        latenciesMicros.recordValue(answer.latencyMicros());
        Bid bid = answer.bid();
        if (bid != null) {
            bidCount.incrementAndGet();
            recentWinnerId = bid.campaignId();
        }
    }

    void recordSendLag(long lagNanos) {
        sendLagsMicros.recordValue(lagNanos / 1_000);
    }

    String getRecentWinnerId() {
        return recentWinnerId;
    }

    Percentiles drainSendLags() {
        return Percentiles.fromHistogram(sendLagsMicros.getIntervalHistogram());
    }

    /** Describes the answers since the previous call. */
    String drainProgress() {
        Histogram histogram = latenciesMicros.getIntervalHistogram();
        double bidShare = Math.min(1, (double) bidCount.getAndSet(0) / histogram.getTotalCount());
        Percentiles latency = Percentiles.fromHistogram(histogram);
        return histogram.getTotalCount() == 0
                ? "no answers"
                : String.format(
                        Locale.ROOT,
                        "bids %5.1f%%  p50 %.2f ms  p99 %.2f ms",
                        100 * bidShare,
                        latency.p50Millis(),
                        latency.p99Millis());
    }
}
