package com.saltmarsh.raft;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Sends one follower's append requests in order, and paces those whose entries are committed already. JRaft would fill
 * its whole window with them, and commits and grants would wait behind that on the leader's network link.
 *
 * <p>One such request is in flight at a time. More are sent only to outpace the log's growth, or when commits have
 * stopped, because the quorum may then need this follower. Thread-safe. See journal/failover.md.
 */
final class CatchUpPacer {
    static final int MAX_ENTRIES_PER_REQUEST = 32;
    static final long COMMIT_STALL_NANOS = 100_000_000;

    private static final double CREDIT_PER_COMMITTED_ENTRY = 1.25;
    private static final double MAX_UNUSED_CREDIT = 2 * MAX_ENTRIES_PER_REQUEST;

    private record QueuedRequest(
            long lastIndex,
            int entryCount,
            Supplier<CompletableFuture<byte[]>> sender,
            CompletableFuture<byte[]> response) {}

    private final LongSupplier nanoClock;
    private final Queue<QueuedRequest> queue = new ArrayDeque<>();
    private long committedIndex;
    private long lastCommitNanos;
    private double entryCredit;
    private int inFlightCount;

    CatchUpPacer(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    synchronized void recordCommittedIndex(long index) {
        if (index > committedIndex) {
            entryCredit += CREDIT_PER_COMMITTED_ENTRY * (index - committedIndex);
            committedIndex = index;
            lastCommitNanos = nanoClock.getAsLong();
        }
        sendDueRequests();
        // Only unused credit is limited, because one commit of a busy log covers hundreds of entries.
        entryCredit = Math.min(MAX_UNUSED_CREDIT, entryCredit);
    }

    /** Calls {@code sender}, which must not block, when {@code request} is due. Heartbeats must bypass this method. */
    synchronized CompletableFuture<byte[]> submitRequest(
            AppendEntriesRequest request, Supplier<CompletableFuture<byte[]>> sender) {
        int entryCount = request.getEntriesCount();
        if (entryCount == 0) {
            // JRaft probes the follower's log after it has abandoned its earlier requests.
            while (!queue.isEmpty()) {
                queue.remove()
                        .response()
                        .completeExceptionally(
                                new RaftRequestException(RaftError.ECANCELED, "a probe superseded the request"));
            }
            return sender.get();
        }
        var response = new CompletableFuture<byte[]>();
        queue.add(new QueuedRequest(request.getPrevLogIndex() + entryCount, entryCount, sender, response));
        sendDueRequests();
        return response;
    }

    private void sendDueRequests() {
        while (!queue.isEmpty() && isDue(queue.element())) {
            QueuedRequest request = queue.remove();
            entryCredit = Math.max(0, entryCredit - request.entryCount());
            inFlightCount++;
            var _ = request.sender().get().whenComplete((body, failure) -> {
                if (failure == null) {
                    request.response().complete(body);
                } else {
                    request.response().completeExceptionally(failure);
                }
                finishRequest();
            });
        }
    }

    private synchronized void finishRequest() {
        inFlightCount--;
        sendDueRequests();
    }

    private boolean isDue(QueuedRequest request) {
        return request.lastIndex() > committedIndex
                || inFlightCount == 0
                || entryCredit >= request.entryCount()
                || nanoClock.getAsLong() - lastCommitNanos > COMMIT_STALL_NANOS;
    }
}
