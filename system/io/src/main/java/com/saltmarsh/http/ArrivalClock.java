package com.saltmarsh.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time at which the request that an event loop is reading reached the machine: after the last poll that found
 * its socket empty or, for a new connection, the accept queue. A request that has waited through a pause of the process
 * therefore counts from before that pause. Only that loop may use the clock.
 */
final class ArrivalClock {
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(25);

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
        private Polling polling = Polling.ON;

        private InputTracker(long emptyNanos) {
            this.emptyNanos = emptyNanos;
        }

        long getEarliestArrivalNanos() {
            return polling != Polling.OFF && lastInputNanos - pollStartNanos < 0 ? pollStartNanos : emptyNanos;
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            recordInput();
            if (!context.channel().config().isAutoRead()) {
                polling = polling == Polling.ON ? Polling.UNTIL_INPUT : Polling.OFF;
                if (polling == Polling.UNTIL_INPUT) {
                    context.read();
                }
            }
            context.fireChannelReadComplete();
        }

        /** Must follow each activation of auto-read, which a pipelined request may have turned off again. */
        void recordResumption(boolean isAutoRead) {
            if (polling == Polling.OFF || !isAutoRead) {
                emptyNanos = getEarliestArrivalNanos();
                lastInputNanos = System.nanoTime();
            }
            polling = isAutoRead ? Polling.ON : Polling.OFF;
        }

        private void recordInput() {
            emptyNanos = getEarliestArrivalNanos();
            lastInputNanos = System.nanoTime();
            inputCount++;
        }
    }

    private final EventLoop loop;
    private final InputTracker acceptQueue = new InputTracker(System.nanoTime());

    private @Nullable AcceptQueueHistory acceptHistory;

    /** The reads and accepts of the running probe. */
    private int inputCount;

    /** The start of the latest finished probe, which included a complete poll. */
    private long pollStartNanos = System.nanoTime();

    private ArrivalClock(EventLoop loop) {
        this.loop = loop;
    }

    static ArrivalClock start(EventLoop loop) {
        var clock = new ArrivalClock(loop);
        loop.execute(clock::startProbe);
        return clock;
    }

    /** Must be called before the next connection is accepted. */
    InputTracker trackConnection(Channel connection) {
        acceptQueue.recordInput();
        if (acceptHistory == null && connection.parent() instanceof EpollServerSocketChannel listener) {
            acceptHistory = new AcceptQueueHistory(listener);
        }
        long emptyNanos = acceptQueue.getEarliestArrivalNanos();
        return new InputTracker(
                acceptHistory == null ? emptyNanos : Math.max(emptyNanos, acceptHistory.recordAccept()));
    }

    private void startProbe() {
        inputCount = 0;
        checkNextIteration(System.nanoTime(), IDLE_ITERATION_COUNT);
    }

    /** Unlike a submitted task, a scheduled one never runs in the current iteration. */
    private void checkNextIteration(long startNanos, int remainingCount) {
        scheduleTask(Duration.ZERO, () -> {
            if (inputCount > 0) {
                // Input proves that the iteration polled.
                if (inputCount < MAX_POLL_EVENT_COUNT) {
                    pollStartNanos = startNanos;
                }
                startProbe();
            } else if (remainingCount > 1) {
                checkNextIteration(startNanos, remainingCount - 1);
            } else {
                pollStartNanos = startNanos;
                scheduleTask(PROBE_INTERVAL, this::startProbe);
            }
        });
    }

    private void scheduleTask(Duration delay, Runnable task) {
        var _ = loop.schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
    }
}
