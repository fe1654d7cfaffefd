package com.saltmarsh.node.gateway;

import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadEventLoop;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Lets a busy event loop sleep outside its selector between iterations, so that more requests share one write to a
 * bidder, one sync and their thread wake-ups. Confined to the event loop. See journal/speed.md.
 */
final class LoopPacer {
    private static final long PERIOD_NANOS = 500_000;

    private final EventLoop loop;
    private final BooleanSupplier canDelay;
    private final Runnable sleepTask = this::sleepUntilNextPeriod;
    private final Runnable deferralTask = this::deferSleep;
    private boolean isSleepScheduled;
    private long periodStartNanos = System.nanoTime();

    LoopPacer(EventLoop loop, BooleanSupplier canDelay) {
        this.loop = loop;
        this.canDelay = canDelay;
    }

    /** Call this after the iteration's poll has been requested. */
    void scheduleSleep() {
        if (!isSleepScheduled) {
            isSleepScheduled = true;
            EventLoops.runAfterIteration(loop, deferralTask);
        }
    }

    /** Queues the sleep behind the flushes that the poll has scheduled. */
    private void deferSleep() {
        EventLoops.runAfterIteration(loop, sleepTask);
    }

    private void sleepUntilNextPeriod() {
        isSleepScheduled = false;
        long remainingNanos = periodStartNanos + PERIOD_NANOS - System.nanoTime();
        // A very short sleep costs more CPU time than it saves.
        if (remainingNanos > PERIOD_NANOS / 8
                && ((SingleThreadEventLoop) loop).pendingTasks() == 0
                && canDelay.getAsBoolean()) {
            LockSupport.parkNanos(remainingNanos);
        }
        periodStartNanos = System.nanoTime();
    }
}
