package com.saltmarsh.http;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the time at which the request that an event loop is reading reached the machine: after the last poll that found
 * the accept queue and every socket empty. A request that has waited through a pause of the process therefore counts from
 * before that pause. It is the first handler of each connection, and only that loop may use it.
 */
@ChannelHandler.Sharable
final class ArrivalClock extends ChannelInboundHandlerAdapter {
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(25);

    /** The loop skips the poll of an iteration if another thread submits a task just before it. */
    private static final int IDLE_ITERATION_COUNT = 3;

    private final EventLoop loop;
    private boolean hasInput;
    private long idleNanos = System.nanoTime();

    private ArrivalClock(EventLoop loop) {
        this.loop = loop;
    }

    static ArrivalClock start(EventLoop loop) {
        var clock = new ArrivalClock(loop);
        loop.execute(clock::startProbe);
        return clock;
    }

    long getEarliestArrivalNanos() {
        return idleNanos;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        hasInput = true;
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        hasInput = true;
        context.fireChannelReadComplete();
    }

    private void startProbe() {
        hasInput = false;
        checkNextIteration(System.nanoTime(), IDLE_ITERATION_COUNT);
    }

    /** Unlike a submitted task, a scheduled one never runs in the current iteration. */
    private void checkNextIteration(long startNanos, int remainingCount) {
        scheduleTask(Duration.ZERO, () -> {
            if (hasInput) {
                startProbe();
            } else if (remainingCount > 1) {
                checkNextIteration(startNanos, remainingCount - 1);
            } else {
                idleNanos = startNanos;
                scheduleTask(PROBE_INTERVAL, this::startProbe);
            }
        });
    }

    private void scheduleTask(Duration delay, Runnable task) {
        var _ = loop.schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
    }
}
