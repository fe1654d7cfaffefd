package com.saltmarsh.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time at which the request that an event loop is reading reached the machine: after the last poll that found
 * its socket empty or, for a new connection, the accept queue. A request that has waited through a pause of the process
 * therefore counts from before that pause. Only that loop may call the methods that are not public.
 */
public final class ArrivalClock {
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(25);

    /** The kernel can overstate the age of data by a tick, which would reorder requests that were read at once. */
    private static final long KERNEL_TICK_MILLIS = 4;

    /** The loop skips the poll of an iteration if another thread submits a task just before it. */
    private static final int IDLE_ITERATION_COUNT = 3;

    /** A poll that returns this many sockets may have omitted others. */
    private static final int MAX_POLL_EVENT_COUNT = 1024;

    /** While a request is served, its socket is polled only until a pipelined one arrives, which bounds the buffered input. */
    private enum Polling {
        ON,
        UNTIL_INPUT,
        OFF
    }

    /** Tracks the input of one socket. It is the first handler of its connection. */
    final class InputTracker extends ChannelInboundHandlerAdapter {
        private long emptyNanos;
        private long lastInputNanos = System.nanoTime();
        private long lastEstimateNanos = Long.MIN_VALUE;
        private Polling polling = Polling.ON;
        private long readByteCount;

        /** The number of TCP segments that had arrived when all their data was last known to be read. */
        private int readSegmentCount;

        private InputTracker(long emptyNanos) {
            this.emptyNanos = emptyNanos;
        }

        /** Returns the arrival time of the input that is being read from {@code connection}. */
        ArrivalTime getArrivalTime(Channel connection) {
            long earliestNanos = getEarliestArrivalNanos();
            long nanos = System.nanoTime();
            var statistics = TcpInputStatistics.readStatistics(connection);
            if (statistics != null) {
                nanos -=
                        TimeUnit.MILLISECONDS.toNanos(Math.max(0, statistics.lastDataAgeMillis() - KERNEL_TICK_MILLIS));
            }
            lastEstimateNanos = Math.max(lastEstimateNanos, Math.max(earliestNanos, nanos));
            boolean isSingleSegment = statistics != null && statistics.segmentCount() - readSegmentCount == 1;
            return new ArrivalTime(earliestNanos, lastEstimateNanos, !isSingleSegment);
        }

        long getEarliestArrivalNanos() {
            return polling != Polling.OFF && lastInputNanos - pollStartNanos < 0 ? pollStartNanos : emptyNanos;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            readByteCount += ((ByteBuf) message).readableBytes();
            context.fireChannelRead(message);
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            recordInput();
            var statistics = TcpInputStatistics.readStatistics(context.channel());
            if (statistics != null && statistics.byteCount() == readByteCount) {
                readSegmentCount = statistics.segmentCount();
            }
            if (!context.channel().config().isAutoRead()) {
                polling = polling == Polling.ON ? Polling.UNTIL_INPUT : Polling.OFF;
                if (polling == Polling.UNTIL_INPUT) {
                    context.read();
                }
            }
            context.fireChannelReadComplete();
        }

        /** Must follow each activation of auto-read, which a pipelined request may have turned off again. */
        void recordResumption(Channel connection, boolean hasQueuedRequest) {
            boolean isAutoRead = connection.config().isAutoRead();
            if (polling == Polling.OFF || !isAutoRead) {
                emptyNanos = getEarliestArrivalNanos();
                lastInputNanos = System.nanoTime();
            }
            ChannelHandlerContext context = connection.pipeline().context(this);
            if (isAutoRead) {
                polling = Polling.ON;
            } else if (hasQueuedRequest || context == null) {
                polling = Polling.OFF;
            } else {
                polling = Polling.UNTIL_INPUT;
                context.read();
            }
        }

        private void recordInput() {
            emptyNanos = getEarliestArrivalNanos();
            lastInputNanos = System.nanoTime();
            inputCount++;
        }
    }

    private record ProbeWaiter(long requestNanos, Runnable action) {}

    private final EventLoop loop;
    private final Queue<ProbeWaiter> probeWaiters = new ArrayDeque<>();
    private final InputTracker acceptQueue = new InputTracker(System.nanoTime());

    private @Nullable AcceptQueueHistory acceptHistory;

    /** The reads and accepts of the running probe. */
    private int inputCount;

    /** The start of the latest finished probe, which included a complete poll. */
    private long pollStartNanos = System.nanoTime();

    /** A time before the last accepted connection entered the accept queue. */
    private long lastAcceptEarliestNanos = Long.MIN_VALUE;

    /** Starts the next probe. Null while one runs. */
    private @Nullable Future<?> probeTimer;

    private ArrivalClock(EventLoop loop) {
        this.loop = loop;
    }

    /** Starts a clock, which wakes {@code loop} often. */
    public static ArrivalClock start(EventLoop loop) {
        var clock = new ArrivalClock(loop);
        loop.execute(clock::startProbe);
        return clock;
    }

    /** Completes once the loop has read the input that reached the machine before this call, except behind a pipelined request. */
    public CompletableFuture<Void> drainSockets() {
        long startNanos = System.nanoTime();
        var drained = new CompletableFuture<Void>();
        loop.execute(() -> drainAcceptQueue(startNanos, () -> runAfterProbe(() -> drained.complete(null))));
        return drained;
    }

    EventLoop getLoop() {
        return loop;
    }

    private void drainAcceptQueue(long startNanos, Runnable action) {
        runAfterProbe(() -> {
            if (Math.max(acceptQueue.getEarliestArrivalNanos(), lastAcceptEarliestNanos) - startNanos >= 0) {
                action.run();
            } else {
                drainAcceptQueue(startNanos, action);
            }
        });
    }

    /** Runs {@code action} after a probe that starts after this call. */
    private void runAfterProbe(Runnable action) {
        probeWaiters.add(new ProbeWaiter(System.nanoTime(), action));
        if (probeTimer != null) {
            probeTimer.cancel(false);
            startProbe();
        }
    }

    /** Must be called before the next connection is accepted. */
    InputTracker trackConnection(Channel connection) {
        acceptQueue.recordInput();
        if (acceptHistory == null && connection.parent() instanceof EpollServerSocketChannel listener) {
            acceptHistory = new AcceptQueueHistory(listener);
        }
        long emptyNanos = acceptQueue.getEarliestArrivalNanos();
        lastAcceptEarliestNanos =
                acceptHistory == null ? emptyNanos : Math.max(emptyNanos, acceptHistory.recordAccept());
        return new InputTracker(lastAcceptEarliestNanos);
    }

    private void startProbe() {
        probeTimer = null;
        inputCount = 0;
        checkNextIteration(System.nanoTime(), IDLE_ITERATION_COUNT);
    }

    /** Unlike a submitted task, a scheduled one never runs in the current iteration. */
    private void checkNextIteration(long startNanos, int remainingCount) {
        var _ = scheduleTask(Duration.ZERO, () -> {
            // Input proves that the iteration polled.
            if (inputCount == 0 && remainingCount > 1) {
                checkNextIteration(startNanos, remainingCount - 1);
                return;
            }
            if (inputCount < MAX_POLL_EVENT_COUNT) {
                finishProbe(startNanos);
            }
            if (inputCount > 0 || !probeWaiters.isEmpty()) {
                startProbe();
            } else {
                probeTimer = scheduleTask(PROBE_INTERVAL, this::startProbe);
            }
        });
    }

    private void finishProbe(long startNanos) {
        pollStartNanos = startNanos;
        while (!probeWaiters.isEmpty() && probeWaiters.element().requestNanos() - startNanos <= 0) {
            probeWaiters.remove().action().run();
        }
    }

    private Future<?> scheduleTask(Duration delay, Runnable task) {
        return loop.schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
    }
}
