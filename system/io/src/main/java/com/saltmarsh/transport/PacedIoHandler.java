package com.saltmarsh.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Measures how long an event loop waits, and makes a busy one poll its sockets at intervals, so that several requests
 * share one wake-up and warm caches. A task or a timer still wakes the loop at once, and it then polls too. See
 * journal/worker-rounds.md.
 */
final class PacedIoHandler implements IoHandler {
    /** Below this, the saved CPU time is not worth the delay. */
    static final double MIN_PACED_BUSY_SHARE = 0.5;

    private final IoHandler handler;
    private final long intervalNanos;
    private final BusyMeter meter;
    private long lastPollNanos = System.nanoTime();
    private volatile @Nullable Thread parkedThread;

    /** With an {@code intervalNanos} of 0, the loop always polls at once. */
    PacedIoHandler(IoHandler handler, long intervalNanos, BusyMeter meter) {
        this.handler = handler;
        this.intervalNanos = intervalNanos;
        this.meter = meter;
    }

    @Override
    public int run(IoHandlerContext context) {
        long startNanos = System.nanoTime();
        boolean canBlock = context.canBlock();
        if (canBlock && intervalNanos > 0 && meter.getBusyShare() >= MIN_PACED_BUSY_SHARE) {
            waitForInterval(context);
        }
        var timedContext = new TimedContext(context);
        int eventCount = handler.run(timedContext);
        lastPollNanos = System.nanoTime();
        meter.recordIteration(canBlock ? lastPollNanos - startNanos - timedContext.activeNanos : 0, lastPollNanos);
        return eventCount;
    }

    private void waitForInterval(IoHandlerContext context) {
        // A submitter adds its task and then reads this field, so either it sees the thread or canBlock sees the task.
        parkedThread = Thread.currentThread();
        if (context.canBlock()) {
            long nowNanos = System.nanoTime();
            LockSupport.parkNanos(Math.min(lastPollNanos + intervalNanos - nowNanos, context.delayNanos(nowNanos)));
        }
        parkedThread = null;
    }

    @Override
    public void wakeup() {
        Thread thread = parkedThread;
        if (thread == null) {
            handler.wakeup();
        } else {
            LockSupport.unpark(thread);
        }
    }

    @Override
    public void initialize() {
        handler.initialize();
    }

    @Override
    public void prepareToDestroy() {
        handler.prepareToDestroy();
    }

    @Override
    public void destroy() {
        handler.destroy();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return handler.register(handle);
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return handler.isCompatible(handleType);
    }

    /** Asks the handler for the time that it spent on events. */
    private static final class TimedContext implements IoHandlerContext {
        private final IoHandlerContext context;
        private long activeNanos;

        TimedContext(IoHandlerContext context) {
            this.context = context;
        }

        @Override
        public boolean canBlock() {
            return context.canBlock();
        }

        @Override
        public long delayNanos(long nowNanos) {
            return context.delayNanos(nowNanos);
        }

        @Override
        public long deadlineNanos() {
            return context.deadlineNanos();
        }

        @Override
        public boolean shouldReportActiveIoTime() {
            return true;
        }

        @Override
        public void reportActiveIoTime(long nanos) {
            activeNanos += nanos;
        }
    }
}
