package com.saltmarsh.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Submits the entries of one leader term to JRaft, with bounded uncommitted bytes. Thread-safe, and never blocks.
 * Any refusal ends the term, because {@link EntrySequence} ignores the entries after it.
 */
final class TermAppender {
    static final int MAX_ENTRY_BYTES = 32 << 20;
    private static final Logger LOG = LoggerFactory.getLogger(TermAppender.class);
    /** More uncommitted data delays heartbeats enough to cause an election. */
    private static final long APPEND_WINDOW_BYTES = 16 << 20;
    /** Small, so that a bulk import does not delay the leader's own appends. */
    private static final long PROPOSAL_WINDOW_BYTES = 256 << 10;

    private static final long MAX_QUEUED_BYTES = 256 << 20;
    /** Added to each entry's size, which keeps the entry count of a window below JRaft's queue size of 16,384. */
    private static final int ENTRY_OVERHEAD_BYTES = 2 << 10;

    private record Entry(byte[] data, CompletableFuture<Void> committed) {
        long weightBytes() {
            return (long) data.length + ENTRY_OVERHEAD_BYTES;
        }
    }

    private final long term;
    private final Consumer<Task> taskConsumer;
    private final Runnable stepDownAction;
    private final EntryQueue appends = new EntryQueue(APPEND_WINDOW_BYTES);
    private final EntryQueue proposals = new EntryQueue(PROPOSAL_WINDOW_BYTES);
    private long nextSequence;
    private long acceptedCount;
    private boolean isClosed;

    TermAppender(long term, Consumer<Task> taskConsumer, Runnable stepDownAction) {
        this.term = term;
        this.taskConsumer = taskConsumer;
        this.stepDownAction = stepDownAction;
    }

    long term() {
        return term;
    }

    synchronized void appendEntry(byte[] data) {
        if (!isClosed && !appends.offer(new Entry(data, new CompletableFuture<>()))) {
            endTerm(appends.describeLimits(data));
        }
    }

    synchronized CompletableFuture<Void> proposeEntry(byte[] data) {
        var entry = new Entry(data, new CompletableFuture<>());
        if (isClosed) {
            return CompletableFuture.failedFuture(RaftRequestException.createNotLeader());
        }
        return proposals.offer(entry)
                ? entry.committed()
                : CompletableFuture.failedFuture(
                        new RaftRequestException(RaftError.EINVAL, proposals.describeLimits(data)));
    }

    synchronized long getUncommittedBytes() {
        return appends.queuedBytes + appends.submittedBytes + proposals.queuedBytes + proposals.submittedBytes;
    }

    synchronized void close() {
        isClosed = true;
        appends.entries.clear();
        for (Entry entry = proposals.entries.poll(); entry != null; entry = proposals.entries.poll()) {
            entry.committed().completeExceptionally(RaftRequestException.createNotLeader());
        }
    }

    private synchronized void completeEntry(EntryQueue queue, Entry entry, Status status) {
        queue.submittedBytes -= entry.weightBytes();
        if (status.isOk()) {
            acceptedCount++;
            queue.submitEntries();
        } else if (!isClosed) {
            endTerm(status.toString());
        }
        JRaftNode.completeFuture(entry.committed(), status);
    }

    private void endTerm(String reason) {
        LOG.warn("No further entry is appended in term={}: {}", term, reason);
        close();
        stepDownAction.run();
    }

    private final class EntryQueue {
        private final Queue<Entry> entries = new ArrayDeque<>();
        private final long windowBytes;
        private long queuedBytes;
        private long submittedBytes;

        EntryQueue(long windowBytes) {
            this.windowBytes = windowBytes;
        }

        boolean offer(Entry entry) {
            if (entry.data().length > MAX_ENTRY_BYTES || queuedBytes > MAX_QUEUED_BYTES) {
                return false;
            }
            entries.add(entry);
            queuedBytes += entry.weightBytes();
            submitEntries();
            return true;
        }

        String describeLimits(byte[] data) {
            return "entryBytes=%d must not exceed %d, and queuedBytes=%d must not exceed %d"
                    .formatted(data.length, MAX_ENTRY_BYTES, queuedBytes, MAX_QUEUED_BYTES);
        }

        void submitEntries() {
            while (submittedBytes < windowBytes && !entries.isEmpty()) {
                Entry entry = entries.remove();
                queuedBytes -= entry.weightBytes();
                submittedBytes += entry.weightBytes();
                ByteBuffer buffer = EntrySequence.addPrefix(nextSequence++, acceptedCount, entry.data());
                taskConsumer.accept(new Task(buffer, status -> completeEntry(this, entry, status), term));
            }
        }
    }
}
