package com.saltmarsh.node.gateway;

import com.saltmarsh.http.HealthEndpoints;
import com.saltmarsh.http.HttpBinding;
import com.saltmarsh.node.Halt;
import com.saltmarsh.node.NodeContext;
import com.saltmarsh.node.gateway.http.BidServer;
import com.saltmarsh.security.TokenStore;
import com.saltmarsh.socket.TcpListener;
import io.netty.channel.EventLoop;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A gateway: a bid server on the loop of each worker, in front of one cell. */
public final class GatewayNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayNode.class);

    /** How long callers get to send one last request on each connection, and so learn that it closes. */
    private static final Duration LAST_REQUEST_PERIOD = Duration.ofMillis(250);

    private final CellNode cell;
    private final List<BidServer> servers = new ArrayList<>();
    private final WorkerPool workers;
    private final TcpListener httpSocket;
    private volatile boolean isDraining;
    private volatile boolean isMissingDeadlines;

    /** Blocks until the HTTP port is open. */
    public GatewayNode(
            NodeContext context, CellNode cell, List<EventLoop> workerLoops, HttpBinding binding, TokenStore tokens)
            throws IOException {
        this.cell = cell;
        var health = new HealthEndpoints(
                context.registry(), () -> !isDraining && tokens.isConfirmed(System.nanoTime()) && cell.isReady());
        workers = new WorkerPool(context, cell, workerLoops);
        var timeouts = BidServer.Timeouts.of(cell.getDeadline());
        for (Worker worker : workers.getWorkers()) {
            servers.add(new BidServer(worker.loop, workerLoops.size(), tokens, health, timeouts, worker));
        }
        httpSocket = BidServer.listen(servers, binding);
        GaugeWithCallback.builder()
                .name("saltmarsh_gateway_missing_deadlines")
                .help("1 if most bids miss the deadline, which fails /readyz while other gateways can take the traffic")
                .callback(gauge -> gauge.call(isMissingDeadlines ? 1 : 0))
                .register(context.registry());
        GaugeWithCallback.builder()
                .name("saltmarsh_gateway_http_connections")
                .help("Open HTTP connections")
                .callback(gauge -> gauge.call(httpSocket.getConnectionCount()))
                .register(context.registry());
    }

    public int getHttpPort() {
        return httpSocket.getPort();
    }

    /** Makes {@code /readyz} follow the missed deadlines from now on. {@code dataDirectory} is on the receipts' disk. */
    public void startMonitoringDeadlines(Path dataDirectory) {
        var monitor = new DeadlineMonitor(
                () -> DeadlineMonitor.probeDisk(dataDirectory.resolve("disk-probe.tmp"), cell.getDeadline()));
        long intervalMillis = DeadlineMonitor.SAMPLE_INTERVAL.toMillis();
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().daemon().name("deadline-monitor").factory())
                .scheduleWithFixedDelay(
                        Halt.guardTask(() -> sampleDeadlines(monitor)), 0, intervalMillis, TimeUnit.MILLISECONDS);
    }

    private void sampleDeadlines(DeadlineMonitor monitor) {
        boolean wasMissingDeadlines = isMissingDeadlines;
        isMissingDeadlines = monitor.recordSample(workers.metrics.countBids(), workers.metrics.countMissedDeadlines());
        if (isMissingDeadlines != wasMissingDeadlines) {
            cell.setMissingDeadlines(isMissingDeadlines);
        }
        if (isMissingDeadlines && !wasMissingDeadlines) {
            LOG.warn(
                    "Most bids miss deadlineMillis={}, so /readyz fails while other gateways can take the traffic",
                    cell.getDeadline().toMillis());
        } else if (wasMissingDeadlines && !isMissingDeadlines) {
            LOG.info("This gateway no longer misses its deadline");
        }
    }

    /** Fails {@code /readyz} but bids for {@code gracePeriod}, then ends the lease and the callers' connections. */
    public void drain(Duration gracePeriod, Duration timeout) throws InterruptedException, TimeoutException {
        isDraining = true;
        Thread.sleep(gracePeriod);
        httpSocket.stopAccepting();
        servers.forEach(BidServer::disableKeepAlive);
        if (httpSocket.getConnectionCount() > 0) {
            Thread.sleep(LAST_REQUEST_PERIOD);
        }
        long startNanos = System.nanoTime();
        try {
            cell.drain(timeout);
        } finally {
            BidServer.endConnections(servers, timeout.minusNanos(System.nanoTime() - startNanos));
        }
    }

    @Override
    public void close() {
        httpSocket.close();
        workers.close();
    }
}
