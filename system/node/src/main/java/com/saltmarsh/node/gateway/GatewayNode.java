package com.saltmarsh.node.gateway;

import com.saltmarsh.http.HealthEndpoints;
import com.saltmarsh.http.HttpBinding;
import com.saltmarsh.node.NodeContext;
import com.saltmarsh.node.gateway.http.BidServer;
import com.saltmarsh.security.TokenStore;
import com.saltmarsh.socket.TcpListener;
import io.netty.channel.EventLoop;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeoutException;

/** A gateway: a bid server on the loop of each worker, in front of one cell. */
public final class GatewayNode implements AutoCloseable {
    /** How long callers get to send one last request on each connection, and so learn that it closes. */
    private static final Duration LAST_REQUEST_PERIOD = Duration.ofMillis(250);

    private final CellNode cell;
    private final List<BidServer> servers = new ArrayList<>();
    private final WorkerPool workers;
    private final TcpListener httpSocket;
    private volatile boolean isDraining;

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
                .name("saltmarsh_gateway_http_connections")
                .help("Open HTTP connections")
                .callback(gauge -> gauge.call(httpSocket.getConnectionCount()))
                .register(context.registry());
    }

    public int getHttpPort() {
        return httpSocket.getPort();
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
