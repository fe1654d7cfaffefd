package com.saltmarsh.load;

import com.saltmarsh.load.workload.Workload;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Feeds the senders each second's batch ahead of time, and hands completed batches on in order. */
final class TrafficDriver {
    /** How long before its first request a batch reaches the senders. They open connections in this time. */
    static final Duration LEAD_TIME = Duration.ofSeconds(1);

    private static final Duration COMPLETION_POLL_INTERVAL = Duration.ofMillis(20);

    /** Receives a batch whose every request has an answer. */
    @FunctionalInterface
    interface BatchConsumer {
        void acceptBatch(RequestBatch batch) throws IOException;
    }

    final LiveStatistics statistics = new LiveStatistics();

    private final AtomicReference<Exception> senderFailure = new AtomicReference<>();
    private final Queue<RequestBatch> openBatches = new ConcurrentLinkedQueue<>();
    private final Sender.Context context;
    private final List<Sender> senders;

    TrafficDriver(
            Workload workload, LoadOptions options, RunClock clock, List<EventLoop> loops, SslContext tlsContext) {
        int requestsPerSecond = workload.getRequestsPerSecond(options.generatorIndex());
        context = new Sender.Context(
                workload,
                options,
                clock,
                tlsContext,
                statistics,
                senderFailure::set,
                loops.size(),
                options.connections().resolveForSender(requestsPerSecond, loops.size()));
        senders = IntStream.range(0, loops.size())
                .mapToObj(index -> new Sender(context, loops.get(index), index))
                .toList();
    }

    /** Returns when {@code consumer} has received every batch. */
    void sendTraffic(Supplier<List<Gateway>> gateways, BatchConsumer consumer)
            throws IOException, InterruptedException {
        int durationSeconds = context.workload().getSpec().durationSeconds();
        try (TaskGroup tasks = new TaskGroup()) {
            tasks.startTask(() -> {
                for (int second = 0; second < durationSeconds; second++) {
                    context.clock().sleepUntil(Duration.ofSeconds(second).minus(LEAD_TIME));
                    RequestBatch batch =
                            new RequestBatch(context.workload(), context.options(), second, gateways.get());
                    openBatches.add(batch);
                    senders.forEach(sender -> sender.addBatch(batch));
                }
            });
            for (int second = 0; second < durationSeconds; second++) {
                consumer.acceptBatch(awaitNextBatch());
            }
        } finally {
            senders.forEach(Sender::close);
        }
    }

    private RequestBatch awaitNextBatch() throws IOException, InterruptedException {
        while (openBatches.isEmpty() || !openBatches.element().isComplete()) {
            Exception failure = senderFailure.get();
            if (failure != null) {
                throw new IOException("a sender failed: " + failure.getMessage(), failure);
            }
            Thread.sleep(COMPLETION_POLL_INTERVAL);
        }
        return openBatches.remove();
    }
}
