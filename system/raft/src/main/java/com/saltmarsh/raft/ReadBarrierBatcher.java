package com.saltmarsh.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Confirms all waiting read barriers with one read-index request, so that the leader's work does not grow with the
 * number of reads that wait at a lagging replica. Thread-safe. See journal/failover.md.
 *
 * <p>A request confirms only the barriers that were added before it started. The next one starts when it succeeds, or
 * after the retry interval, because it can hang on a paused leader. Its success still counts after that.
 */
final class ReadBarrierBatcher {
    private record Barrier(long firstRequestNumber, CompletableFuture<Void> confirmed) {}

    private final Supplier<CompletableFuture<Void>> readIndexRequester;
    private final Executor retryExecutor;
    private final Queue<Barrier> barriers = new ArrayDeque<>();
    private long lastRequestNumber;
    private boolean isIdle = true;

    /**
     * Creates an idle batcher.
     *
     * @param readIndexRequester starts a read-index request without blocking
     * @param retryExecutor runs each task after the retry interval
     */
    ReadBarrierBatcher(Supplier<CompletableFuture<Void>> readIndexRequester, Executor retryExecutor) {
        this.readIndexRequester = readIndexRequester;
        this.retryExecutor = retryExecutor;
    }

    /** Completes {@code confirmed} when a later request succeeds. The caller must fail it after a timeout. */
    void addBarrier(CompletableFuture<Void> confirmed) {
        long previousNumber;
        synchronized (this) {
            previousNumber = lastRequestNumber;
            barriers.add(new Barrier(previousNumber + 1, confirmed));
            if (!isIdle) {
                return;
            }
            isIdle = false;
        }
        startRequest(previousNumber + 1);
    }

    /** Does nothing if the request with {@code requestNumber} has started, or if no barrier waits. */
    private void startRequest(long requestNumber) {
        synchronized (this) {
            if (requestNumber <= lastRequestNumber) {
                return;
            }
            barriers.removeIf(barrier -> barrier.confirmed().isDone());
            isIdle = barriers.isEmpty();
            if (isIdle) {
                return;
            }
            lastRequestNumber = requestNumber;
        }
        retryExecutor.execute(() -> startRequest(requestNumber + 1));
        var _ = readIndexRequester.get().thenRun(() -> {
            removeBarriers(requestNumber).forEach(confirmed -> confirmed.complete(null));
            startRequest(requestNumber + 1);
        });
    }

    private synchronized List<CompletableFuture<Void>> removeBarriers(long requestNumber) {
        List<CompletableFuture<Void>> removed = new ArrayList<>();
        while (!barriers.isEmpty() && barriers.element().firstRequestNumber() <= requestNumber) {
            removed.add(barriers.remove().confirmed());
        }
        return removed;
    }
}
