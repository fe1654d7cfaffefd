package com.saltmarsh.protocol.cell;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * The unanswered requests of a lease, and their timeouts. Nearly all are answered before their cutoffs, so they are not
 * sorted: the list is scanned when the earliest cutoff that it has seen is due.
 */
final class AdmittedRequests {
    /** Stored offers are sent this long before the cutoff, at most a tenth of the timeout, in case their timer is late. */
    private static final long STORED_OFFER_MARGIN_NANOS = 10_000_000;

    private static final Comparator<PendingRequest> ADMISSION_ORDER =
            Comparator.comparingLong(request -> request.admissionIndex);

    private record RetryTimeout(long dueNanos, PendingRequest request) {}

    private final List<PendingRequest> requests = new ArrayList<>();

    /** When requests with stored offers stop waiting for their other impressions. */
    private final PriorityQueue<RetryTimeout> retryTimeouts =
            new PriorityQueue<>((first, second) -> Long.signum(first.dueNanos() - second.dueNanos()));

    private long admittedCount;

    /** No request has an earlier cutoff. */
    private long scanNanos;

    int size() {
        return requests.size();
    }

    void addRequest(PendingRequest request) {
        if (requests.isEmpty() || request.cutoffNanos - scanNanos < 0) {
            scanNanos = request.cutoffNanos;
        }
        request.admissionIndex = admittedCount++;
        request.listIndex = requests.size();
        requests.add(request);
    }

    /** Shortens the request's timeout. A {@code tmaxMillis} of 0 sets no limit. */
    void applyTmax(PendingRequest request, int tmaxMillis) {
        if (tmaxMillis > 0
                && request.tryShortenTimeout(tmaxMillis * 1_000_000L)
                && request.cutoffNanos - scanNanos < 0) {
            scanNanos = request.cutoffNanos;
        }
    }

    /** Makes a request with stored offers expire early enough to send them. */
    void addRetryTimeout(PendingRequest request) {
        long marginNanos = Math.min(STORED_OFFER_MARGIN_NANOS, request.getTimeoutNanos() / 10);
        retryTimeouts.add(new RetryTimeout(request.cutoffNanos - marginNanos, request));
    }

    /** Marks the request as answered, and returns the caller that must get the answer. */
    Caller finishRequest(PendingRequest request) {
        PendingRequest last = requests.removeLast();
        if (request.listIndex < requests.size()) {
            last.listIndex = request.listIndex;
            requests.set(last.listIndex, last);
        }
        return request.takeCaller();
    }

    /** Returns the requests in the order of their admission. */
    List<PendingRequest> listRequests() {
        return requests.stream().sorted(ADMISSION_ORDER).toList();
    }

    /** Passes each request whose time has ended to {@code answerer}, and returns the delay until the next call. */
    long expireRequests(long nowNanos, Consumer<PendingRequest> answerer) {
        long retryDelayNanos = expireRetries(nowNanos, answerer);
        if (!requests.isEmpty() && scanNanos - nowNanos <= 0) {
            findExpiredRequests(nowNanos).forEach(answerer);
        }
        return requests.isEmpty() ? Long.MAX_VALUE : Math.min(retryDelayNanos, scanNanos - nowNanos);
    }

    private List<PendingRequest> findExpiredRequests(long nowNanos) {
        List<PendingRequest> expiredRequests = new ArrayList<>();
        long delayNanos = Long.MAX_VALUE;
        for (PendingRequest request : requests) {
            long remainingNanos = request.cutoffNanos - nowNanos;
            if (remainingNanos > 0) {
                delayNanos = Math.min(delayNanos, remainingNanos);
            } else {
                expiredRequests.add(request);
            }
        }
        scanNanos = nowNanos + delayNanos;
        // An earlier request of a pipelined connection blocks the later ones.
        expiredRequests.sort(ADMISSION_ORDER);
        return expiredRequests;
    }

    private long expireRetries(long nowNanos, Consumer<PendingRequest> answerer) {
        for (; !retryTimeouts.isEmpty(); retryTimeouts.remove()) {
            RetryTimeout timeout = retryTimeouts.element();
            if (!timeout.request().isAnswered()) {
                if (timeout.dueNanos() - nowNanos > 0) {
                    return timeout.dueNanos() - nowNanos;
                }
                answerer.accept(timeout.request());
            }
        }
        return Long.MAX_VALUE;
    }
}
