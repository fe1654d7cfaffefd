package com.saltmarsh.load;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.saltmarsh.load.RequestBatch.PendingRequest;
import com.saltmarsh.load.record.Answer;
import com.saltmarsh.load.record.Bid;
import com.saltmarsh.load.record.LatencyScale;
import com.saltmarsh.load.record.RequestOutcome;
import com.saltmarsh.load.workload.Workload;
import com.saltmarsh.transport.EventLoops;
import com.saltmarsh.wire.WireWriter;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends every {@code senderCount}th request when it is due, whatever became of earlier ones. Runs on one event loop. */
final class Sender {
    /** Requests that are due within one tick share a timer wake-up. The delay counts as latency. */
    private static final long TICK_NANOS = MICROSECONDS.toNanos(400);
    /** A request that could not be sent for this long is dropped, as its auction would be over. */
    private static final long SEND_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

    /** The initial connections are opened evenly over this period. */
    private static final long CONNECT_PERIOD_NANOS = TrafficDriver.LEAD_TIME.toNanos() / 2;

    private static final long PROGRESS_CHECK_NANOS = MILLISECONDS.toNanos(10);
    private static final long TIMEOUT_CHECK_NANOS = MILLISECONDS.toNanos(250);
    /** Lets the loop read responses while it catches up. */
    private static final int MAX_BURST_SIZE = 64;
    /** A gateway that answers {@code unavailable} keeps one request in this many, to show its state. */
    private static final int TRICKLE_PERIOD = 128;
    /** A slow gateway keeps one request in this many, so that its recovery is noticed. */
    private static final int LATENCY_PROBE_PERIOD = 32;

    private static final int LATENCY_CANDIDATE_COUNT = 4;

    /** What the senders of a generator share. The connection counts are for one sender, over all gateways. */
    record Context(
            Workload workload,
            LoadOptions options,
            RunClock clock,
            SslContext tlsContext,
            LiveStatistics statistics,
            Consumer<Exception> failureHandler,
            int senderCount,
            ConnectionOptions connections) {}

    private final Context context;
    private final EventLoop loop;
    private final int senderIndex;
    private final List<ConnectionPool> pools = new ArrayList<>();
    private final Queue<RequestBatch> batches = new ArrayDeque<>();
    private final WireWriter json = new WireWriter(2_048);
    /** Answers stay in memory for a second or more. Sharing equal bids spares the collector most of their objects. */
    private final Bid[] bidCache = new Bid[1 << 15];

    private int nextIndex;

    private boolean isClosed;

    Sender(Context context, EventLoop loop, int senderIndex) {
        this.context = context;
        this.loop = loop;
        this.senderIndex = senderIndex;
        nextIndex = senderIndex;
    }

    /** Thread-safe. */
    void addBatch(RequestBatch batch) {
        loop.execute(() -> {
            batches.add(batch);
            if (batches.size() == 1) {
                scheduleTask(this::sendDueRequests, 0);
            }
            if (pools.isEmpty()) {
                scheduleTask(this::checkProgress, PROGRESS_CHECK_NANOS);
                scheduleTask(this::checkTimeouts, TIMEOUT_CHECK_NANOS);
            }
            addPools(batch.gateways);
        });
    }

    /** Thread-safe. */
    void close() {
        loop.execute(() -> {
            isClosed = true;
            pools.forEach(ConnectionPool::closeConnections);
        });
    }

    static boolean isExpired(PendingRequest pending, long nowNanos) {
        return nowNanos - pending.getDueNanos() > SEND_TIMEOUT_NANOS;
    }

    int getMaxConnectionsPerGateway() {
        return Math.ceilDiv(context.connections().maxCount(), pools.size());
    }

    ConnectionOptions getConnectionOptions() {
        return context.connections();
    }

    void routeRequest(PendingRequest pending, long nowNanos) {
        int gatewayIndex = selectGateway(pending, nowNanos);
        if (isExpired(pending, nowNanos)) {
            recordAnswer(pending, gatewayIndex, RequestOutcome.NOT_SENT, null);
        } else {
            pools.get(gatewayIndex).submitRequest(pending, nowNanos);
        }
    }

    /** Returns the body, which is valid until the next call. */
    WireWriter encodeRequest(PendingRequest pending) {
        json.clear();
        context.workload().writeJson(pending.request(), json);
        return json;
    }

    /** Returns the latency in nanoseconds. */
    long recordAnswer(PendingRequest pending, int gatewayIndex, RequestOutcome outcome, @Nullable Bid bid) {
        long latencyNanos = outcome.isAnswered()
                ? context.clock().getNanos() - pending.getDueNanos()
                : context.options().responseTimeout().toNanos();
        Answer answer = new Answer(
                outcome,
                bid == null ? null : internBid(bid),
                Math.clamp(Math.ceilDiv(latencyNanos, 1_000), 0, LatencyScale.MAX_MICROS),
                gatewayIndex);
        if (senderIndex == 0) {
            context.statistics().recordAnswer(answer);
        }
        pending.batch().setAnswer(pending.index(), answer);
        return latencyNanos;
    }

    private Bid internBid(Bid bid) {
        int slot = HashCommon.mix(bid.hashCode()) & (bidCache.length - 1);
        if (!bid.equals(bidCache[slot])) {
            bidCache[slot] = bid;
        }
        return bidCache[slot];
    }

    private void addPools(List<Gateway> gateways) {
        while (pools.size() < gateways.size()) {
            ConnectionPool pool =
                    new ConnectionPool(this, loop, context.tlsContext(), gateways.get(pools.size()), pools.size());
            pools.add(pool);
            int count = Math.ceilDiv(context.connections().initialCount(), gateways.size());
            for (int index = 0; index < count; index++) {
                scheduleTask(pool::openConnection, CONNECT_PERIOD_NANOS * index / count);
            }
        }
    }

    private void sendDueRequests() {
        long nowNanos = context.clock().getNanos();
        int sentCount = 0;
        for (RequestBatch batch = batches.peek(); batch != null; batch = batches.peek()) {
            if (nextIndex >= batch.dueNanos.length) {
                batches.remove();
                nextIndex = senderIndex;
                continue;
            }
            long dueNanos = batch.dueNanos[nextIndex];
            if (dueNanos > nowNanos || sentCount++ == MAX_BURST_SIZE) {
                scheduleNextTick(nowNanos, dueNanos);
                return;
            }
            if (senderIndex == 0 && batch.second >= context.options().warmupSeconds()) {
                context.statistics().recordSendLag(nowNanos - dueNanos);
            }
            routeRequest(batch.createRequest(nextIndex), nowNanos);
            nextIndex += context.senderCount();
        }
    }

    /** A busy sender sleeps after its flushes and outside the selector, so that no response has to wake it. */
    private void scheduleNextTick(long tickStartNanos, long dueNanos) {
        if (dueNanos > tickStartNanos + TICK_NANOS) {
            scheduleTask(this::sendDueRequests, dueNanos - context.clock().getNanos());
        } else {
            EventLoops.runAfterIteration(loop, () -> {
                LockSupport.parkNanos(
                        tickStartNanos + TICK_NANOS - context.clock().getNanos());
                scheduleTask(this::sendDueRequests, 0);
            });
        }
    }

    /** Spreads a failed gateway's requests evenly over the healthy ones, or else over those that still answer. */
    private int selectGateway(PendingRequest pending, long nowNanos) {
        List<Gateway> gateways = pending.batch().gateways;
        int preferredIndex = pending.batch().weights.selectGatewayIndex(pending.request());
        Gateway preferred = gateways.get(preferredIndex);
        int randomBits = (int) pending.request().id() >>> 1;
        if (context.options().routing() == Routing.LATENCY && randomBits % LATENCY_PROBE_PERIOD != 0) {
            int fastestIndex = selectFastestGateway(
                    gateways, preferredIndex, pending.request().id(), nowNanos);
            if (fastestIndex != preferredIndex) {
                return fastestIndex;
            }
        }
        if (preferred.isHealthy
                || context.options().routing() == Routing.FIXED
                || (preferred.isRefusing && randomBits % TRICKLE_PERIOD == 0)) {
            return preferredIndex;
        }
        int selector = randomBits / TRICKLE_PERIOD;
        int index = selectAmong(gateways, gateway -> gateway.isHealthy, selector);
        if (index < 0) {
            index = selectAmong(gateways, gateway -> gateway.isRefusing, selector);
        }
        return index < 0 ? preferredIndex : index;
    }

    private int selectFastestGateway(List<Gateway> gateways, int preferredIndex, long seed, long nowNanos) {
        int fastestIndex = preferredIndex;
        // Only a clearly faster gateway overrides the weights.
        long fastestNanos = pools.get(preferredIndex).estimateLatencyNanos(nowNanos) * 15 / 16;
        for (int draw = 1; draw < LATENCY_CANDIDATE_COUNT; draw++) {
            int index = Math.floorMod(HashCommon.murmurHash3(seed + draw), gateways.size());
            long latencyNanos = pools.get(index).estimateLatencyNanos(nowNanos);
            if (gateways.get(index).isHealthy && latencyNanos < fastestNanos) {
                fastestIndex = index;
                fastestNanos = latencyNanos;
            }
        }
        return fastestIndex;
    }

    /** Returns the index of a gateway that {@code filter} accepts, or -1. */
    private static int selectAmong(List<Gateway> gateways, Predicate<Gateway> filter, int selector) {
        int[] indexes = new int[gateways.size()];
        int count = 0;
        for (int index = 0; index < indexes.length; index++) {
            if (filter.test(gateways.get(index))) {
                indexes[count++] = index;
            }
        }
        return count == 0 ? -1 : indexes[selector % count];
    }

    private void checkProgress() {
        scheduleTask(this::checkProgress, PROGRESS_CHECK_NANOS);
        long nowNanos = context.clock().getNanos();
        pools.forEach(pool -> pool.checkProgress(nowNanos));
    }

    private void checkTimeouts() {
        scheduleTask(this::checkTimeouts, TIMEOUT_CHECK_NANOS);
        long limitNanos =
                context.clock().getNanos() - context.options().responseTimeout().toNanos();
        pools.forEach(pool -> pool.abandonRequestsDueBefore(limitNanos));
    }

    private void scheduleTask(Runnable task, long delayNanos) {
        loop.schedule(() -> runTask(task), delayNanos, NANOSECONDS);
    }

    private void runTask(Runnable task) {
        try {
            if (!isClosed) {
                task.run();
            }
        } catch (RuntimeException exception) {
            context.failureHandler().accept(exception);
        }
    }
}
