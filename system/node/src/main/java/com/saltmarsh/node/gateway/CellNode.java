package com.saltmarsh.node.gateway;

import com.saltmarsh.node.Halt;
import com.saltmarsh.node.NodeContext;
import com.saltmarsh.node.ProtocolDriver;
import com.saltmarsh.node.StreamConnection;
import com.saltmarsh.node.SystemClock;
import com.saltmarsh.node.WalletDialer;
import com.saltmarsh.protocol.bidder.IndexMatcher;
import com.saltmarsh.protocol.bidder.Matcher;
import com.saltmarsh.protocol.bidder.RequestMatcher;
import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.cell.Cell;
import com.saltmarsh.protocol.cell.CellConfig;
import com.saltmarsh.protocol.cell.EmbeddedState;
import com.saltmarsh.protocol.cell.FundedBatch;
import com.saltmarsh.protocol.cell.RankedBatch;
import com.saltmarsh.protocol.cell.RankingPermit;
import com.saltmarsh.protocol.cell.ReceiptLog;
import com.saltmarsh.protocol.message.CellMessage.LogReport;
import com.saltmarsh.receipt.LogListener;
import com.saltmarsh.transport.ConnectionListener;
import io.netty.channel.EventLoop;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A {@link Cell} connected to its bidders, the wallet replicas and a receipt log. */
public final class CellNode implements AutoCloseable {
    private final Cell cell;
    private final Duration deadline;
    private final EventLoop loop;
    private final @Nullable Matcher embeddedMatcher;
    private final ProtocolDriver driver;
    private final WalletDialer walletDialer;

    /** {@code logFactory} creates a log that calls the given listener through the given executor. {@code embeddedMatcher} is null if the gateway has no embedded bidder. */
    public CellNode(
            NodeContext context,
            CellConfig config,
            BiFunction<Executor, LogListener, ReceiptLog> logFactory,
            @Nullable Matcher embeddedMatcher) {
        cell = new Cell(
                config,
                new SystemClock(),
                logFactory.apply(this::executeOnLoop, new LogForwarder()),
                context.events(),
                embeddedMatcher);
        deadline = config.deadline();
        driver = new ProtocolDriver(context.loop(), cell);
        loop = context.loop();
        this.embeddedMatcher = embeddedMatcher;
        walletDialer = WalletDialer.create(context, driver);
        addGauges(context.registry());
    }

    /** Returns the listener for one accepted connection of {@link StreamConnection#SERVICE}. */
    public ConnectionListener createStreamListener() {
        return new StreamConnection(driver);
    }

    /** Asks the wallet for a lease. The peer port must be open, because bidders are assigned at once. */
    public void joinCluster() {
        walletDialer.startDialing();
    }

    /** See {@link Cell#setWarmingUp}. */
    public void setWarmingUp(boolean warmingUp) {
        driver.execute(() -> cell.setWarmingUp(warmingUp));
    }

    /** See {@link Cell#setMissingDeadlines}. */
    void setMissingDeadlines(boolean isMissingDeadlines) {
        driver.execute(() -> cell.setMissingDeadlines(isMissingDeadlines));
    }

    Duration getDeadline() {
        return deadline;
    }

    /** Returns a matcher for one more thread, or null if the gateway has no embedded bidder whose index threads can share. */
    @Nullable
    RequestMatcher createReader() {
        return embeddedMatcher instanceof IndexMatcher index
                ? index.createReader(ThreadLocalRandom.current().nextLong())
                : null;
    }

    /** See {@link Cell#getRankingPermit}. */
    @Nullable
    RankingPermit getRankingPermit() {
        return cell.getRankingPermit();
    }

    /** See {@link Cell#isSampleDue}. */
    boolean isSampleDue(long arrivalNanos) {
        return cell.isSampleDue(arrivalNanos);
    }

    EventLoop getLoop() {
        return loop;
    }

    /** See {@link ProtocolDriver#pollIfRequested}. */
    void pollIfRequested() {
        driver.pollIfRequested();
    }

    /** Only the event loop may call this. */
    void finishDeliveries(List<FundedBatch> batches, List<WorkerRequest> requests) {
        if (!batches.isEmpty() || !requests.isEmpty()) {
            driver.requestPoll();
        }
        batches.forEach(FundedBatch::finish);
        for (WorkerRequest request : requests) {
            request.getDelivery().finish(Objects.requireNonNull(request.deliveryResult));
        }
    }

    /** Starts the auctions of one collection. Only the event loop may call this. */
    void submitRequests(List<RankedBatch> batches, List<WorkerRequest> requests) {
        if (!batches.isEmpty()) {
            driver.requestPoll();
            cell.onRankedBatches(batches);
        }
        cell.prefetchRequests(requests);
        for (WorkerRequest request : requests) {
            submitRequest(request.body, request.arrivalNanos, request);
        }
    }

    /** Starts an auction. Only the event loop may call this. */
    public void submitRequest(byte[] body, long arrivalNanos, Caller caller) {
        try {
            driver.requestPoll();
            cell.onRequest(body, arrivalNanos, caller);
        } catch (RuntimeException | Error exception) {
            Halt.halt(exception);
        }
    }

    /** See {@link Cell#hasOutageNotice}. */
    public boolean hasOutageNotice() {
        return driver.readState(cell::hasOutageNotice);
    }

    public boolean hasLease() {
        return driver.readState(() -> cell.getStatus().leaseId() != 0);
    }

    public boolean isReady() {
        return driver.readState(cell::isReady);
    }

    /** Waits for the embedded bidder too, if there is one. Also returns once {@code isCancelled} holds. */
    public void waitUntilReady(Duration timeout, BooleanSupplier isCancelled)
            throws InterruptedException, TimeoutException {
        driver.waitUntil(
                () -> (cell.isReady() && (embeddedMatcher == null || cell.getEmbeddedState() == EmbeddedState.SERVING))
                        || isCancelled.getAsBoolean(),
                timeout,
                "the cell was ready");
    }

    /** Stops bidding, and blocks until the lease is closed. */
    void drain(Duration timeout) throws InterruptedException, TimeoutException {
        driver.execute(cell::startDrain);
        driver.waitUntil(cell::isDrained, timeout, "the wallet closed every lease of this gateway");
    }

    @Override
    public void close() {
        walletDialer.close();
        driver.stopPolling();
    }

    private void executeOnLoop(Runnable task) {
        driver.execute(task);
    }

    private void addGauges(PrometheusRegistry registry) {
        CounterWithCallback.builder()
                .name("saltmarsh_gateway_embedded_auctions_total")
                .help("Requests that the embedded bidder was given")
                .callback(counter -> counter.call(
                        driver.readState(cell::getEmbeddedAuctionCount).doubleValue()))
                .register(registry);
        GaugeWithCallback.builder()
                .name("saltmarsh_gateway_embedded_bidder")
                .help(
                        "1 for the present state of the embedded bidder. Unless it is serving, standalone bidders get all requests")
                .labelNames("state")
                .callback(gauge -> {
                    EmbeddedState present = driver.readState(cell::getEmbeddedState);
                    for (EmbeddedState state : EmbeddedState.values()) {
                        gauge.call(state == present ? 1 : 0, state.name().toLowerCase(Locale.ROOT));
                    }
                })
                .register(registry);
        driver.addGauge(registry, "saltmarsh_gateway_ready", "1 if the gateway can bid", () -> cell.isReady() ? 1 : 0);
        driver.addGauge(registry, "saltmarsh_gateway_lease_id", "The current cell lease, or 0", () ->
                (double) cell.getStatus().leaseId());
        driver.addGauge(
                registry,
                "saltmarsh_gateway_ready_bidders",
                "Standalone bidders that can take requests",
                () -> cell.getStatus().readyBidderCount());
        driver.addGauge(
                registry,
                "saltmarsh_gateway_bidders_lacking_witnesses",
                "Bidders whose bids wait for fewer witnesses than --witness-acks, because too few hosts of the cell answer",
                () -> cell.getStatus().degradedStreamCount());
        driver.addGauge(
                registry,
                "saltmarsh_gateway_blocked_bidders",
                "Bidders that get no requests, because a bid's copies would be below the floor, or too many offers await their backups or the wallet",
                () -> cell.getStatus().blockedStreamCount());
        driver.addGauge(
                registry,
                "saltmarsh_gateway_bidders_lacking_pricer",
                "Bidders that get no requests, because they lack the cluster's pricer",
                () -> cell.getStatus().lackingPricerCount());
        driver.addGauge(
                registry,
                "saltmarsh_gateway_required_bidders",
                "Standalone bidders that the offered requests need at 50% utilization; at least 3",
                () -> cell.getStatus().requiredBidderCount());
        driver.addGauge(
                registry,
                "saltmarsh_gateway_in_flight_requests",
                "Unanswered bid requests",
                () -> cell.getStatus().inFlightRequestCount());
        driver.addGauge(
                registry,
                "saltmarsh_gateway_report_lag_seconds",
                "Age of the last spend report that the wallet answered",
                () -> cell.getStatus().reportAgeNanos() / 1e9);
        driver.addGauge(
                registry,
                "saltmarsh_catalog_version",
                "The latest campaign revision on this node",
                () -> cell.getStatus().catalogVersion());
    }

    private final class LogForwarder implements LogListener {
        @Override
        public void onLogSynced(long leaseId, long position) {
            cell.onLogSynced(leaseId, position);
        }

        @Override
        public void onLogBackedUp(long leaseId, long position) {
            cell.onLogBackedUp(leaseId, position);
        }

        @Override
        public void onLogRead(LogReport report) {
            cell.onLogRead(report);
        }

        @Override
        public void onLogFailed() {
            cell.onLogFailed();
        }
    }
}
