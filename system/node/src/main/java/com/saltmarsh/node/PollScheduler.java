package com.saltmarsh.node;

import com.saltmarsh.protocol.ProtocolNode;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Calls {@link ProtocolNode#poll} after each batch of events, and when its delay ends. Confined to the event loop. */
public final class PollScheduler {
    /** The timer is kept unless the new deadline is earlier by more than this. */
    private static final long TIMER_SLACK_NANOS = 50_000;

    /** A deadline that is later by this much replaces the timer too, which saves an idle node a wake-up. */
    private static final long MIN_POSTPONEMENT_NANOS = Timeouts.TICK_NANOS;

    private final EventLoop loop;
    private final ProtocolNode node;
    private final Runnable pollTask = Halt.guardTask(this::pollIfRequested);
    private boolean isPollRequested;
    private boolean isStopped;
    private @Nullable Future<?> timer;
    private long timerDeadlineNanos;

    public PollScheduler(EventLoop loop, ProtocolNode node) {
        this.loop = loop;
        this.node = node;
    }

    /** Polls at the end of this loop iteration, before the flush of any frame that is sent after this call. */
    public void requestPoll() {
        if (!isPollRequested) {
            isPollRequested = true;
            EventLoops.runAfterIteration(loop, pollTask);
        }
    }

    /** Polls at once if an event is waiting for a poll. */
    void pollIfRequested() {
        if (isPollRequested) {
            pollNode();
        }
    }

    /** Ends polling for good. */
    public void stop() {
        isStopped = true;
    }

    private void pollNode() {
        if (isStopped) {
            return;
        }
        isPollRequested = false;
        long delayNanos = node.poll();
        long deadlineNanos = System.nanoTime() + delayNanos;
        if (timer != null) {
            long postponementNanos = deadlineNanos - timerDeadlineNanos;
            if (postponementNanos >= -TIMER_SLACK_NANOS && postponementNanos < MIN_POSTPONEMENT_NANOS) {
                return;
            }
            timer.cancel(false);
        }
        timerDeadlineNanos = deadlineNanos;
        timer = loop.schedule(this::expireTimer, delayNanos, TimeUnit.NANOSECONDS);
    }

    private void expireTimer() {
        timer = null;
        requestPoll();
    }
}
