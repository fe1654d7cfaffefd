package com.saltmarsh.node;

import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.ProtocolNode;
import com.saltmarsh.protocol.message.Message;
import io.netty.channel.EventLoop;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/** Runs a node's protocol logic on one event loop, and polls it after every event. */
public final class ProtocolDriver implements Executor {
    private static final Duration WAIT_INTERVAL = Duration.ofMillis(10);

    private final EventLoop loop;
    private final ProtocolNode node;
    private final PollScheduler scheduler;

    public ProtocolDriver(EventLoop loop, ProtocolNode node) {
        this.loop = loop;
        this.node = node;
        this.scheduler = new PollScheduler(loop, node);
    }

    /** Runs {@code task} on the event loop, from any thread. */
    @Override
    public void execute(Runnable task) {
        loop.execute(Halt.guardTask(() -> {
            requestPoll();
            task.run();
        }));
    }

    /** Evaluates {@code query} on the event loop, and blocks the calling thread until then. */
    public <T> T readState(Supplier<T> query) {
        return CompletableFuture.supplyAsync(query, loop).join();
    }

    /** Blocks until {@code condition} holds on the event loop. */
    public void waitUntil(BooleanSupplier condition, Duration timeout, String description)
            throws InterruptedException, TimeoutException {
        long startNanos = System.nanoTime();
        while (!readState(condition::getAsBoolean)) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                throw new TimeoutException(
                        "timeout=%d ms elapsed before %s".formatted(timeout.toMillis(), description));
            }
            Thread.sleep(WAIT_INTERVAL);
        }
    }

    /** Registers a gauge that each scrape reads on the event loop. */
    public void addGauge(PrometheusRegistry registry, String name, String help, DoubleSupplier value) {
        GaugeWithCallback.builder()
                .name(name)
                .help(help)
                .callback(gauge -> gauge.call(readState(value::getAsDouble)))
                .register(registry);
    }

    /** On the event loop, precedes each direct call of the protocol logic. */
    public void requestPoll() {
        scheduler.requestPoll();
    }

    /** On the event loop, completes the earlier events of this iteration before a long one starts. */
    public void pollIfRequested() {
        scheduler.pollIfRequested();
    }

    public void stopPolling() {
        loop.execute(scheduler::stop);
    }

    void deliverMessage(Connection connection, Message message) {
        requestPoll();
        node.onMessage(connection, message);
    }

    void deliverClose(Connection connection) {
        requestPoll();
        node.onClosed(connection);
    }

    EventLoop getLoop() {
        return loop;
    }
}
