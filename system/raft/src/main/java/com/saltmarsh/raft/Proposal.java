package com.saltmarsh.raft;

import com.alipay.sofa.jraft.error.RaftError;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Gets one entry applied at most once, across elections.
 *
 * <p>A leader appends a proposal only in the term that it was sent for. After a read barrier in a later term, this
 * replica has applied every entry of that term that will ever commit. If the proposal was not among them, it is sent
 * again.
 */
final class Proposal {
    private static final long UNSENT = 0;

    private final RaftLog log;
    private final byte[] entry;
    private final CompletableFuture<?> applied;
    private final Duration timeout;
    private final int initialRestoreCount;
    private final AtomicLong sentTerm = new AtomicLong(UNSENT);

    Proposal(RaftLog log, byte[] entry, CompletableFuture<?> applied, Duration timeout) {
        this.log = log;
        this.entry = entry;
        this.applied = applied;
        this.timeout = timeout;
        this.initialRestoreCount = log.getRestoreCount();
    }

    /** Called periodically with the current leader, until {@code applied} is done. */
    void advanceProposal(RaftLog.Leadership leadership) {
        long term = sentTerm.compareAndExchange(UNSENT, leadership.term());
        if (term == UNSENT) {
            sendEntry(leadership);
        } else if (term < leadership.term()) {
            runAfterBarrierIfUnapplied(() -> sentTerm.compareAndSet(term, UNSENT));
        }
    }

    private void sendEntry(RaftLog.Leadership leadership) {
        var _ = log.sendProposal(leadership, entry).whenComplete((_, failure) -> {
            if (failure == null) {
                // The barrier makes a follower learn of the commit now, rather than from the next heartbeat.
                runAfterBarrierIfUnapplied(() -> {});
            } else if (RaftRequestException.from(failure).isRetryable()) {
                sentTerm.compareAndSet(leadership.term(), UNSENT);
            } else if (RaftRequestException.from(failure).error() == RaftError.EINVAL) {
                applied.completeExceptionally(failure);
            }
        });
    }

    private void runAfterBarrierIfUnapplied(Runnable action) {
        var _ = log.requestReadBarrier(timeout).thenRun(() -> {
            if (log.getRestoreCount() != initialRestoreCount) {
                applied.completeExceptionally(new RaftRequestException(
                        RaftError.ESTALE, "this replica restored a snapshot that may contain the entry"));
            } else if (!applied.isDone()) {
                action.run();
            }
        });
    }
}
