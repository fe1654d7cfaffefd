package com.saltmarsh.admin;

import com.saltmarsh.transport.ConnectionListener;
import com.saltmarsh.transport.FramedConnection;
import com.saltmarsh.transport.Service;
import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import com.saltmarsh.wire.WireWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.DataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.List;
import java.util.Set;
import java.util.function.DoublePredicate;
import java.util.stream.Stream;

/** Answers each frame of a wallet replica with a gateway's traffic counters and faults, as its metrics show them. */
public final class GatewayStatusService implements ConnectionListener {
    public static final Service SERVICE = new Service("gateway-status");
    static final Codec<Status> CODEC = Codecs.deriveCodec(Status.class);

    private static final String GATEWAY = "saltmarsh_gateway_";
    private static final String RECEIPT = "saltmarsh_receipt_";
    private static final Set<String> UNSERVED_REASONS = Set.of("timeout", "overload", "unavailable");
    private static final List<Condition> CONDITIONS = List.of(
            new Condition("SaltmarshGatewayNotReady", GATEWAY + "ready", value -> value == 0),
            new Condition("SaltmarshBiddersBlocked", GATEWAY + "blocked_bidders", value -> value > 0),
            new Condition("SaltmarshReceiptLogFailed", RECEIPT + "log_failed", value -> value > 0),
            new Condition("SaltmarshBackupsBelowFloor", RECEIPT + "backups_below_floor", value -> value > 0),
            new Condition("SaltmarshDiskAlmostFull", RECEIPT + "disk_free_bytes", value -> value < 10e9));

    /**
     * The counts since the gateway's start.
     *
     * @param uptimeMillis the monotonic time of the counts
     * @param unservedCount the requests that got a timeout, overload or unavailable no-bid
     * @param invalidCount the requests that got status 400
     * @param alerts the alerts whose condition holds now
     */
    public record Status(
            long uptimeMillis,
            long requestCount,
            long unservedCount,
            long invalidCount,
            long bidCount,
            long bidMicros,
            List<String> alerts) {}

    private record Condition(String alert, String metricName, DoublePredicate isFault) {}

    private final PrometheusRegistry registry;
    private final long startNanos = System.nanoTime();

    public GatewayStatusService(PrometheusRegistry registry) {
        this.registry = registry;
    }

    @Override
    public void onFrame(FramedConnection connection, byte[] bytes, int offset, int length) {
        // A gauge's callback waits for the event loop.
        Thread.ofVirtual()
                .name("status-reply")
                .start(() -> connection.sendValue(CODEC, readStatus(), new WireWriter()));
    }

    private Status readStatus() {
        MetricSnapshots metrics = registry.scrape(name -> name.startsWith(GATEWAY) || name.startsWith(RECEIPT));
        return new Status(
                (System.nanoTime() - startNanos) / 1_000_000,
                sumValues(streamPoints(metrics, GATEWAY + "request_duration_seconds")),
                sumValues(streamPoints(metrics, GATEWAY + "no_bids")
                        .filter(point ->
                                UNSERVED_REASONS.contains(point.getLabels().get("reason")))),
                sumValues(streamPoints(metrics, GATEWAY + "refusals")
                        .filter(point -> "400".equals(point.getLabels().get("status")))),
                sumValues(streamPoints(metrics, GATEWAY + "bids")),
                sumValues(streamPoints(metrics, GATEWAY + "bid_micros")),
                CONDITIONS.stream()
                        .filter(condition -> streamPoints(metrics, condition.metricName())
                                .anyMatch(point -> condition.isFault().test(getValue(point))))
                        .map(Condition::alert)
                        .toList());
    }

    private static Stream<DataPointSnapshot> streamPoints(MetricSnapshots metrics, String name) {
        return metrics.stream()
                .filter(metric -> metric.getMetadata().getName().equals(name))
                .flatMap(metric -> metric.getDataPoints().stream());
    }

    private static long sumValues(Stream<DataPointSnapshot> points) {
        return (long) points.mapToDouble(GatewayStatusService::getValue).sum();
    }

    private static double getValue(DataPointSnapshot point) {
        return switch (point) {
            case HistogramDataPointSnapshot histogram -> (double) histogram.getCount();
            case CounterDataPointSnapshot counter -> counter.getValue();
            default -> ((GaugeDataPointSnapshot) point).getValue();
        };
    }
}
