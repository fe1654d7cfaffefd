package com.saltmarsh.node.warmup;

import com.saltmarsh.http.HttpBinding;
import com.saltmarsh.node.Halt;
import com.saltmarsh.node.HeapSizer;
import com.saltmarsh.node.NodeContext;
import com.saltmarsh.node.NodeProcess;
import com.saltmarsh.node.bidder.PricerJar;
import com.saltmarsh.node.gateway.GatewayNode;
import com.saltmarsh.os.BackgroundPriority;
import com.saltmarsh.os.CompilerPriority;
import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.receipt.ReceiptNode;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.Token;
import com.saltmarsh.security.TokenStore;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads and compiles the bid path before a node takes requests, by sending requests through a {@link
 * WarmUpCluster}. It uses the production classes and real sockets, because the JIT compiler specializes on the types
 * that it has seen. See journal/threading-and-transport.md.
 */
public final class WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    /** After a single round, a node on busy CPUs times out requests in its first second. See journal/start.md. */
    private static final int MIN_ROUND_COUNT = 5;

    /** The limit while no cell bids. It leaves time for the first bid within 5 s of the start. */
    private static final Duration OUTAGE_TIME_LIMIT = Duration.ofSeconds(2);

    private static final Duration OUTAGE_POLL_INTERVAL = Duration.ofMillis(50);

    private static final int MAX_IN_FLIGHT_REQUESTS = 10;

    /** Many requests miss this deadline, so they take the paths of hedges, timeouts and late grants. */
    private static final Duration SHORT_DEADLINE = Duration.ofMillis(2);

    /** Sends every body of the traffic once, and waits for the answers. */
    private interface Round {
        void sendRequests() throws IOException, InterruptedException;
    }

    /** The warm-up of one role. Returns the number of rounds. */
    private interface Task {
        int runTask(WarmUpTraffic traffic)
                throws IOException, InterruptedException, ExecutionException, TimeoutException;
    }

    /** The life of one {@link WarmUpCluster}, which ends at {@code endTime} after the start of the warm-up. */
    private record Stage(Duration deadline, Duration endTime, int minRoundCount, boolean embedsBidder) {}

    private final CompletableFuture<WarmUpTraffic> pendingTraffic = new CompletableFuture<>();
    private final Duration duration;
    private final int minRoundCount;
    private long startNanos;
    private volatile boolean isCancelled;

    /** Generates the traffic while the caller starts its node. A {@code duration} of zero skips the warm-up. */
    public WarmUp(Duration duration) {
        this(duration, MIN_ROUND_COUNT);
    }

    /** A round has about 500 requests. {@code minRoundCount} applies for up to {@link WarmUpCluster#TIMEOUT}. */
    public WarmUp(Duration duration, int minRoundCount) {
        this.minRoundCount = minRoundCount;
        this.duration = duration;
        if (!duration.isZero()) {
            var _ = pendingTraffic.completeAsync(WarmUpTraffic::generate);
        }
    }

    /** Returns early once {@code hasOutage} holds, but not before {@link #OUTAGE_TIME_LIMIT}. */
    public void warmBidder(NodeContext context, @Nullable PricerJar pricerJar, BooleanSupplier hasOutage)
            throws InterruptedException {
        runUntilOutage(
                traffic -> pricerJar == null
                        ? runBidderStage(context, /* pricerJar= */ null, traffic)
                        : runPricerStages(context, pricerJar, traffic),
                hasOutage);
    }

    /**
     * A bidder with a pricer is busy as soon as it is ready, and then has no CPU time for the optimizing compiler, so that
     * finishes first. See journal/cold-pricer.md.
     */
    private int runPricerStages(NodeContext context, PricerJar pricerJar, WarmUpTraffic traffic)
            throws IOException, InterruptedException, TimeoutException {
        long auctionNanos = duration.toNanos() / 3;
        var _ = AuctionWarmUp.runAuctions(traffic, () -> isCancelled || System.nanoTime() - startNanos > auctionNanos);
        int roundCount = runBidderStage(context, pricerJar, traffic);
        CompilerPriority.waitUntilIdle(duration);
        return roundCount;
    }

    /** Returns early once {@code hasOutage} holds, but not before {@link #OUTAGE_TIME_LIMIT}. */
    public void warmGateway(
            NodeContext context,
            NodeProcess process,
            Durability durability,
            boolean embedsBidder,
            BooleanSupplier hasOutage)
            throws InterruptedException {
        if (embedsBidder) {
            // The optimizing compiler has little to do while the first cluster opens.
            startWarmingAuctions(() -> isCancelled);
        }
        runUntilOutage(traffic -> runGatewayStages(context, process, durability, embedsBidder, traffic), hasOutage);
    }

    /** The task has its own thread, because it can take seconds to open or close a cluster on busy CPUs. */
    private void runUntilOutage(Task task, BooleanSupplier hasOutage) throws InterruptedException {
        if (duration.isZero()) {
            return;
        }
        startNanos = System.nanoTime();
        Thread thread = Thread.ofPlatform().daemon().name("warm-up").start(Halt.guardTask(() -> {
            try {
                LOG.info("Warmed up with roundCount={}", task.runTask(pendingTraffic.join()));
            } catch (IOException | InterruptedException | ExecutionException | TimeoutException exception) {
                logFailure(exception);
            }
        }));
        for (Duration timeout = OUTAGE_TIME_LIMIT; !thread.join(timeout); timeout = OUTAGE_POLL_INTERVAL) {
            if (hasOutage.getAsBoolean()) {
                LOG.info("Ending the warm-up early, because no cell is known to bid");
                isCancelled = true;
                return;
            }
        }
    }

    private int runBidderStage(NodeContext context, @Nullable PricerJar pricerJar, WarmUpTraffic traffic)
            throws IOException, InterruptedException, TimeoutException {
        var caller = new ReleasingCaller(new Semaphore(MAX_IN_FLIGHT_REQUESTS));
        try (var cluster = new WarmUpCluster(
                context,
                traffic.campaigns(),
                Durability.LOCAL,
                WarmUpCluster.DEADLINE,
                /* embedsBidder= */ false,
                pricerJar,
                DiscardingReceiptLog::new)) {
            return runRounds(cluster, duration, minRoundCount, () -> {
                for (byte[] body : traffic.bodies()) {
                    if (isCancelled) {
                        break;
                    }
                    caller.permits().acquire();
                    context.loop().execute(() -> cluster.getCell().submitRequest(body, System.nanoTime(), caller));
                }
                caller.permits().acquire(MAX_IN_FLIGHT_REQUESTS);
                caller.permits().release(MAX_IN_FLIGHT_REQUESTS);
            });
        }
    }

    /** Runs an {@link AuctionWarmUp} on a thread of low priority, unless an outage has ended the warm-up. */
    public void startWarmingAuctions(BooleanSupplier shouldStop) {
        if (!duration.isZero() && !isCancelled) {
            Thread.ofPlatform().daemon().name("warm-up").start(() -> {
                BackgroundPriority.lowerCurrentThread();
                LOG.debug(
                        "Warmed up with winnerCount={}", AuctionWarmUp.runAuctions(pendingTraffic.join(), shouldStop));
            });
        }
    }

    /**
     * Uses three clusters in turn, also if the first has used up the duration. The first close of a TLS connection, and the first handshake after compilation,
     * deoptimize the transport, which must not happen just before the first real request. The second cluster has only
     * standalone bidders, which take the requests whenever the embedded one cannot.
     */
    private int runGatewayStages(
            NodeContext context,
            NodeProcess process,
            Durability durability,
            boolean embedsBidder,
            WarmUpTraffic traffic)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        Duration quarter = duration.dividedBy(4);
        int roundCount = runGatewayStage(
                context,
                process,
                durability,
                traffic,
                new Stage(WarmUpCluster.DEADLINE, quarter, minRoundCount, embedsBidder));
        if (isCancelled) {
            return roundCount;
        }
        // Any earlier, this would slow down the recovery of the gateway's money.
        Future<?> heapTouch = HeapSizer.startTouching(quarter.multipliedBy(2), () -> isCancelled);
        for (Stage stage : List.of(
                new Stage(SHORT_DEADLINE, quarter.multipliedBy(2), 1, /* embedsBidder= */ false),
                new Stage(WarmUpCluster.DEADLINE, duration, 1, embedsBidder))) {
            if (!isCancelled) {
                roundCount += runGatewayStage(context, process, durability, traffic, stage);
            }
        }
        heapTouch.get();
        return roundCount;
    }

    private int runGatewayStage(
            NodeContext context, NodeProcess process, Durability durability, WarmUpTraffic traffic, Stage stage)
            throws IOException, InterruptedException, TimeoutException {
        var token = new Token("warm-up", Scope.BID, UUID.randomUUID().toString());
        var binding = new HttpBinding(
                WarmUpCluster.ANY_LOOPBACK_PORT, process.getHttpBinding().tlsContext());
        Path directory = process.getOptions().getDataDirectory().resolve("warm-up.tmp");
        // The previous stage's log may still be creating a segment, so each stage has its own store.
        Path storeDirectory = directory.resolve(UUID.randomUUID().toString());
        try (ReceiptNode receipts = ReceiptNode.open(storeDirectory, process.getTls(), new PrometheusRegistry());
                var cluster = new WarmUpCluster(
                        context,
                        traffic.campaigns(),
                        durability,
                        stage.deadline(),
                        stage.embedsBidder(),
                        /* pricerJar= */ null,
                        receipts::startLog);
                var gateway = new GatewayNode(
                        cluster.getGatewayContext(),
                        cluster.getCell(),
                        process.getWorkerLoops(context.loop()),
                        binding,
                        new TokenStore(List.of(token)))) {
            var client = new WarmUpHttpClient(
                    gateway.getHttpPort(), binding.tlsContext() != null, token.secret(), traffic.bodies());
            return runRounds(
                    cluster, stage.endTime(), stage.minRoundCount(), () -> client.sendRequests(() -> isCancelled));
        } finally {
            FileUtils.deleteQuietly(directory.toFile());
        }
    }

    /** Returns the number of rounds. */
    private int runRounds(WarmUpCluster cluster, Duration endTime, int minRoundCount, Round round)
            throws IOException, InterruptedException, TimeoutException {
        cluster.getCell().waitUntilReady(WarmUpCluster.TIMEOUT, () -> isCancelled);
        long elapsedNanos = 0;
        int roundCount = 0;
        while (!isCancelled
                && (elapsedNanos < endTime.toNanos()
                        || (roundCount < minRoundCount && elapsedNanos < WarmUpCluster.TIMEOUT.toNanos()))) {
            cluster.editCampaign(roundCount);
            round.sendRequests();
            roundCount++;
            elapsedNanos = System.nanoTime() - startNanos;
        }
        return roundCount;
    }

    /** A node starts all the same: a gateway with a full disk must still serve its logs, so that money is recovered. */
    private static void logFailure(Exception exception) {
        LOG.warn("The warm-up failed, so the first requests may miss their deadline: {}", exception.toString());
    }

    /** Releases one permit for each answer. */
    private record ReleasingCaller(Semaphore permits) implements Caller {
        @Override
        public void sendBids(String requestId, List<Bid> bids) {
            permits.release();
        }

        @Override
        public void sendNoBid(NoBidReason reason) {
            permits.release();
        }

        @Override
        public void sendRejection(String error) {
            permits.release();
        }
    }
}
