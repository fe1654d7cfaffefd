package com.saltmarsh.node.gateway;

import com.saltmarsh.protocol.cell.Caller.Bid;
import com.saltmarsh.protocol.cell.RequestStage;
import com.saltmarsh.protocol.model.FundingSource;
import com.saltmarsh.protocol.model.NoBidReason;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.Exemplars;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The metrics of a gateway's answers. Each worker writes its own counters, and a scrape sums them. No label depends on a
 * campaign or on request content.
 */
final class BidMetrics {
    private static final String LATENCY_NAME = "saltmarsh_gateway_request_duration_seconds";
    private static final double[] LATENCY_BOUNDS = {
        0.0005,
        0.001,
        0.002,
        0.003,
        0.004,
        0.005,
        0.006,
        0.007,
        0.008,
        0.009,
        0.01,
        0.015,
        0.02,
        0.05,
        0.1,
        1,
        Double.POSITIVE_INFINITY
    };

    // The indexes of a recorder's counters.
    private static final int BID_MICROS = 0;
    private static final int LATENCY_MICROS = 1;
    private static final int MISSED_DEADLINES = 2;
    private static final int FIRST_BUCKET = 3;
    private static final int FIRST_SOURCE = FIRST_BUCKET + LATENCY_BOUNDS.length;
    private static final int FIRST_REASON = FIRST_SOURCE + FundingSource.values().length;
    private static final int FIRST_STAGE = FIRST_REASON + NoBidReason.values().length;
    private static final int COUNTER_COUNT = FIRST_STAGE + RequestStage.values().length;

    private final List<Recorder> recorders = new CopyOnWriteArrayList<>();
    private final Counter refusals;

    BidMetrics(PrometheusRegistry registry) {
        registry.register(new LatencyCollector());
        createCounter("bid_micros", "Sum of the prices of sent bids")
                .callback(counter -> counter.call((double) sumCounters(BID_MICROS)))
                .register(registry);
        refusals = Counter.builder()
                .name("saltmarsh_gateway_refusals_total")
                .help("Requests answered with an error status")
                .labelNames("status")
                .withoutExemplars()
                .register(registry);
        List.of("400", "401", "413", "415").forEach(refusals::initLabelValues);
        createCounter("bids", "Sent bids, by the level that funded them")
                .labelNames("funding_source")
                .callback(counter ->
                        collectCounters(counter, FIRST_SOURCE, FundingSource.values(), BidMetrics::formatLabel))
                .register(registry);
        createCounter("no_bids", "Requests answered with status 204")
                .labelNames("reason")
                .callback(counter ->
                        collectCounters(counter, FIRST_REASON, NoBidReason.values(), NoBidReason::getHeaderValue))
                .register(registry);
        createCounter("timeouts", "Requests that reached their deadline, by what they were waiting for")
                .labelNames("stage")
                .callback(counter ->
                        collectCounters(counter, FIRST_STAGE, RequestStage.values(), BidMetrics::formatLabel))
                .register(registry);
    }

    Recorder createRecorder() {
        var recorder = new Recorder();
        recorders.add(recorder);
        return recorder;
    }

    long countBids() {
        return IntStream.range(FIRST_SOURCE, FIRST_REASON)
                .mapToLong(this::sumCounters)
                .sum();
    }

    /** See {@link Recorder#recordMissedDeadline}. */
    long countMissedDeadlines() {
        return sumCounters(MISSED_DEADLINES);
    }

    private long sumCounters(int index) {
        return recorders.stream()
                .mapToLong(recorder -> recorder.counters.get(index))
                .sum();
    }

    private <E> void collectCounters(
            CounterWithCallback.Callback counter, int firstIndex, E[] values, Function<E, String> labelFormatter) {
        for (int index = 0; index < values.length; index++) {
            counter.call((double) sumCounters(firstIndex + index), labelFormatter.apply(values[index]));
        }
    }

    private static String formatLabel(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }

    private static CounterWithCallback.Builder createCounter(String name, String help) {
        return CounterWithCallback.builder()
                .name("saltmarsh_gateway_" + name + "_total")
                .help(help);
    }

    /** The counters of one worker, which alone may call it. */
    final class Recorder {
        private final AtomicLongArray counters = new AtomicLongArray(COUNTER_COUNT);

        void recordLatency(long arrivalNanos) {
            long latencyNanos = System.nanoTime() - arrivalNanos;
            double latencySeconds = latencyNanos / 1e9;
            int bucketIndex = 0;
            while (latencySeconds > LATENCY_BOUNDS[bucketIndex]) {
                bucketIndex++;
            }
            addToCounter(FIRST_BUCKET + bucketIndex, 1);
            addToCounter(LATENCY_MICROS, (latencyNanos + 500) / 1000);
        }

        void recordBids(List<Bid> bids) {
            for (Bid bid : bids) {
                addToCounter(FIRST_SOURCE + bid.source().ordinal(), 1);
                addToCounter(BID_MICROS, bid.receipt().priceMicros());
            }
        }

        void recordNoBid(NoBidReason reason) {
            addToCounter(FIRST_REASON + reason.ordinal(), 1);
        }

        void recordTimeout(RequestStage stage) {
            addToCounter(FIRST_STAGE + stage.ordinal(), 1);
        }

        /** Counts a request that had the whole deadline, and spent it waiting for a bidder, the disk or witnesses. */
        void recordMissedDeadline() {
            addToCounter(MISSED_DEADLINES, 1);
        }

        void recordRefusal(int status) {
            refusals.labelValues(Integer.toString(status)).inc();
        }

        private void addToCounter(int index, long amount) {
            counters.setRelease(index, counters.getPlain(index) + amount);
        }
    }

    private final class LatencyCollector implements Collector {
        @Override
        public MetricSnapshot collect() {
            long[] counts = IntStream.range(0, LATENCY_BOUNDS.length)
                    .mapToLong(index -> sumCounters(FIRST_BUCKET + index))
                    .toArray();
            return HistogramSnapshot.builder()
                    .name(LATENCY_NAME)
                    .help("Time from the arrival of a bid request to its answer")
                    .dataPoint(new HistogramDataPointSnapshot(
                            ClassicHistogramBuckets.of(LATENCY_BOUNDS, counts),
                            sumCounters(LATENCY_MICROS) / 1e6,
                            Labels.EMPTY,
                            Exemplars.EMPTY,
                            0))
                    .build();
        }
    }
}
