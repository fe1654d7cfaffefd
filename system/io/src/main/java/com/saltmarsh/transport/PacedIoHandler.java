package com.saltmarsh.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Makes a loaded event loop poll its sockets at intervals, so that several requests share one wake-up and warm caches. A
 * task or a timer still wakes the loop at once, and it then polls too. See journal/worker-rounds.md.
 */
final class PacedIoHandler implements IoHandler {
    /** With fewer events in an interval, its timer would add more wake-ups than it saves. */
    private static final int MIN_EVENTS_PER_INTERVAL = 2;

    /** The event rate is measured over this period. */
    static final long WINDOW_NANOS = 16_000_000;

    private final IoHandler handler;
    private final long intervalNanos;
    private long lastPollNanos = System.nanoTime();
    private long windowStartNanos = lastPollNanos;
    private long windowEventCount;
    private boolean isLoaded;
    private volatile @Nullable Thread parkedThread;

    PacedIoHandler(IoHandler handler, long intervalNanos) {
        this.handler = handler;
        this.intervalNanos = intervalNanos;
    }

    @Override
    public int run(IoHandlerContext context) {
        if (isLoaded && context.canBlock()) {
            waitForInterval(context);
        }
        int eventCount = handler.run(context);
        lastPollNanos = System.nanoTime();
        windowEventCount += eventCount;
        long windowNanos = lastPollNanos - windowStartNanos;
        if (windowNanos >= WINDOW_NANOS) {
            isLoaded = windowEventCount * intervalNanos >= MIN_EVENTS_PER_INTERVAL * windowNanos;
            windowStartNanos = lastPollNanos;
            windowEventCount = 0;
        }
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
}
