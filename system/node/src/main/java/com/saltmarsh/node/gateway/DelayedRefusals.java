package com.saltmarsh.node.gateway;

import com.saltmarsh.node.Halt;
import com.saltmarsh.node.gateway.http.BidExchange;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * One worker's refused requests, whose no-bids wait for a part of the deadline. A caller with a fixed number of
 * connections sends its next request when it gets an answer, so immediate refusals would keep the worker busy with more
 * refusals. Other callers are refused at once, while their socket is in the CPU's caches. See
 * journal/worker-admission.md and journal/worker-overload.md.
 */
final class DelayedRefusals {
    /** The timer also sends the refusals that are due this soon, so that they share its wake-up. */
    private static final long GRANULARITY_NANOS = 200_000;

    private final EventLoop loop;
    private final long delayNanos;
    private final Consumer<BidExchange> sender;
    private final Runnable timerTask = Halt.guardTask(this::sendDueRefusals);

    /** In the order of reading, which is nearly that of arrival. */
    private final ArrayDeque<BidExchange> exchanges = new ArrayDeque<>();

    private boolean isScheduled;

    /** {@code sender} gets each exchange {@code delayNanos} after its arrival. */
    DelayedRefusals(EventLoop loop, long delayNanos, Consumer<BidExchange> sender) {
        this.loop = loop;
        this.delayNanos = delayNanos;
        this.sender = sender;
    }

    void addRefusal(BidExchange exchange, long nowNanos) {
        exchanges.add(exchange);
        scheduleTimer(nowNanos);
    }

    boolean isDue(BidExchange exchange, long nowNanos) {
        return getRemainingNanos(exchange, nowNanos) < GRANULARITY_NANOS;
    }

    void sendAllRefusals() {
        while (!exchanges.isEmpty()) {
            sender.accept(exchanges.remove());
        }
    }

    private void sendDueRefusals() {
        isScheduled = false;
        long nowNanos = System.nanoTime();
        while (!exchanges.isEmpty() && isDue(exchanges.getFirst(), nowNanos)) {
            sender.accept(exchanges.remove());
        }
        scheduleTimer(System.nanoTime());
    }

    private void scheduleTimer(long nowNanos) {
        if (!isScheduled && !exchanges.isEmpty()) {
            isScheduled = true;
            var _ = loop.schedule(timerTask, getRemainingNanos(exchanges.getFirst(), nowNanos), TimeUnit.NANOSECONDS);
        }
    }

    private long getRemainingNanos(BidExchange exchange, long nowNanos) {
        return exchange.getArrivalNanos() + delayNanos - nowNanos;
    }
}
