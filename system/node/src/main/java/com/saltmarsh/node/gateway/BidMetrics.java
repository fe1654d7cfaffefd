package com.saltmarsh.node.gateway;

import com.saltmarsh.protocol.cell.Caller.Bid;
import com.saltmarsh.protocol.cell.RequestStage;
import com.saltmarsh.protocol.model.FundingSource;
import com.saltmarsh.protocol.model.NoBidReason;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The metrics of a gateway's answers. No label depends on a campaign or on request content. */
final class BidMetrics {
    private final Histogram latencySeconds;
    private final Counter bidMicros;
    private final Counter refusals;
    private final CounterDataPoint[] bidsBySource;
    private final CounterDataPoint[] noBidsByReason;
    private final CounterDataPoint[] timeoutsByStage;

    BidMetrics(PrometheusRegistry registry) {
        latencySeconds = Histogram.builder()
                .name("saltmarsh_gateway_request_duration_seconds")
                .help("Time from the arrival of a bid request to its answer")
                .classicOnly()
                .classicUpperBounds(
                        0.0005, 0.001, 0.002, 0.003, 0.004, 0.005, 0.006, 0.007, 0.008, 0.009, 0.01, 0.015, 0.02, 0.05,
                        0.1, 1)
                .withoutExemplars()
                .register(registry);
        bidMicros = addCounter(registry, "bid_micros", "Sum of the prices of sent bids");
        refusals = addCounter(registry, "refusals", "Requests answered with an error status", "status");
        List.of("400", "401", "413", "415").forEach(refusals::initLabelValues);
        Counter bids = addCounter(registry, "bids", "Sent bids, by the level that funded them", "funding_source");
        bidsBySource = Arrays.stream(FundingSource.values())
                .map(source -> bids.labelValues(source.name().toLowerCase(Locale.ROOT)))
                .toArray(CounterDataPoint[]::new);
        Counter noBids = addCounter(registry, "no_bids", "Requests answered with status 204", "reason");
        noBidsByReason = Arrays.stream(NoBidReason.values())
                .map(reason -> noBids.labelValues(reason.getHeaderValue()))
                .toArray(CounterDataPoint[]::new);
        Counter timeouts = addCounter(
                registry, "timeouts", "Requests that reached their deadline, by what they were waiting for", "stage");
        timeoutsByStage = Arrays.stream(RequestStage.values())
                .map(stage -> timeouts.labelValues(stage.name().toLowerCase(Locale.ROOT)))
                .toArray(CounterDataPoint[]::new);
    }

    void recordLatency(long arrivalNanos) {
        latencySeconds.observe((System.nanoTime() - arrivalNanos) / 1e9);
    }

    void recordBids(List<Bid> bids) {
        for (Bid bid : bids) {
            bidsBySource[bid.source().ordinal()].inc();
            bidMicros.inc(bid.receipt().priceMicros());
        }
    }

    void recordNoBid(NoBidReason reason) {
        noBidsByReason[reason.ordinal()].inc();
    }

    void recordTimeout(RequestStage stage) {
        timeoutsByStage[stage.ordinal()].inc();
    }

    void recordRefusal(int status) {
        refusals.labelValues(Integer.toString(status)).inc();
    }

    private static Counter addCounter(PrometheusRegistry registry, String name, String help, String... labelNames) {
        return Counter.builder()
                .name("saltmarsh_gateway_" + name + "_total")
                .help(help)
                .labelNames(labelNames)
                .withoutExemplars()
                .register(registry);
    }
}
