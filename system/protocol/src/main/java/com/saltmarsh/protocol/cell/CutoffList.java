package com.saltmarsh.protocol.cell;

import java.util.ArrayList;
import java.util.List;

/**
 * The admitted requests, for their cutoffs. Nearly all are answered earlier, so they are not sorted: the list is scanned
 * when the earliest cutoff that it has seen is due.
 */
final class CutoffList {
    /** With a long deadline, answered requests are also dropped whenever the list has doubled from at least this size. */
    private static final int MIN_COMPACTION_SIZE = 4096;

    private final List<PendingRequest> requests = new ArrayList<>();
    private int compactionSize = MIN_COMPACTION_SIZE;

    /** No unanswered request has an earlier cutoff. */
    private long scanNanos;

    void addRequest(PendingRequest request) {
        if (requests.isEmpty()) {
            scanNanos = request.cutoffNanos;
        } else if (requests.size() >= compactionSize) {
            requests.removeIf(PendingRequest::isAnswered);
            compactionSize = Math.max(MIN_COMPACTION_SIZE, 2 * requests.size());
        }
        requests.add(request);
        onCutoffChanged(request);
    }

    void onCutoffChanged(PendingRequest request) {
        if (request.cutoffNanos - scanNanos < 0) {
            scanNanos = request.cutoffNanos;
        }
    }

    /** Removes the unanswered requests whose cutoff has passed, and returns them in the order of their admission. */
    List<PendingRequest> takeExpiredRequests(long nowNanos) {
        if (getDelayNanos(nowNanos) > 0) {
            return List.of();
        }
        List<PendingRequest> expiredRequests = new ArrayList<>();
        long delayNanos = Long.MAX_VALUE;
        int keptCount = 0;
        for (int index = 0; index < requests.size(); index++) {
            PendingRequest request = requests.get(index);
            long remainingNanos = request.cutoffNanos - nowNanos;
            if (request.isAnswered()) {
                continue;
            }
            if (remainingNanos > 0) {
                delayNanos = Math.min(delayNanos, remainingNanos);
                requests.set(keptCount++, request);
            } else {
                expiredRequests.add(request);
            }
        }
        requests.subList(keptCount, requests.size()).clear();
        scanNanos = nowNanos + delayNanos;
        return expiredRequests;
    }

    /** Returns the delay until the next scan. */
    long getDelayNanos(long nowNanos) {
        return requests.isEmpty() ? Long.MAX_VALUE : scanNanos - nowNanos;
    }

    List<PendingRequest> listUnansweredRequests() {
        return requests.stream().filter(request -> !request.isAnswered()).toList();
    }

    /** Call this when every request is answered, so that an idle cell needs no timer. */
    void clear() {
        requests.clear();
    }
}
