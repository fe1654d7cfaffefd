package com.saltmarsh.node.gateway;

import com.saltmarsh.node.Halt;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One worker's unanswered requests, and their expiry. Nearly all are answered earlier, so they are not sorted: one timer
 * scans those that remain when the earliest would have expired.
 */
final class OpenRequests {
    /** A scan also takes the requests that expire this soon, which bounds the rate of scans during a stall. */
    private static final long SCAN_GRANULARITY_NANOS = 100_000;

    private final EventLoop loop;
    private final Consumer<List<WorkerRequest>> expiryListener;
    private final Runnable scanTask = Halt.guardTask(this::scanRequests);
    private final List<WorkerRequest> requests = new ArrayList<>();
    private @Nullable Future<?> timer;
    private long timerNanos;

    /** {@code expiryListener} must answer the requests that it gets. */
    OpenRequests(EventLoop loop, Consumer<List<WorkerRequest>> expiryListener) {
        this.loop = loop;
        this.expiryListener = expiryListener;
    }

    void addRequest(WorkerRequest request) {
        request.openIndex = requests.size();
        requests.add(request);
        scheduleScan(request.expiryNanos);
    }

    void removeRequest(WorkerRequest request) {
        WorkerRequest last = requests.removeLast();
        if (request.openIndex < requests.size()) {
            last.openIndex = request.openIndex;
            requests.set(last.openIndex, last);
        }
        request.openIndex = WorkerRequest.NO_INDEX;
        if (requests.isEmpty() && timer != null) {
            // At a low rate, the timer would wake the worker once more for each request.
            timer.cancel(false);
            timer = null;
        }
    }

    private void scheduleScan(long dueNanos) {
        if (timer != null) {
            if (timerNanos - dueNanos < SCAN_GRANULARITY_NANOS) {
                return;
            }
            timer.cancel(false);
        }
        timerNanos = dueNanos;
        timer = loop.schedule(scanTask, dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }

    private void scanRequests() {
        timer = null;
        long nowNanos = System.nanoTime();
        long delayNanos = Long.MAX_VALUE;
        List<WorkerRequest> expiredRequests = new ArrayList<>();
        for (WorkerRequest request : requests) {
            long remainingNanos = request.expiryNanos - nowNanos;
            if (remainingNanos < SCAN_GRANULARITY_NANOS) {
                expiredRequests.add(request);
            } else {
                delayNanos = Math.min(delayNanos, remainingNanos);
            }
        }
        if (delayNanos != Long.MAX_VALUE) {
            scheduleScan(nowNanos + delayNanos);
        }
        if (!expiredRequests.isEmpty()) {
            expiryListener.accept(expiredRequests);
        }
    }
}
