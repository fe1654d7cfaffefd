package com.saltmarsh.raft;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Requests a snapshot between the periodic ones when the log grows quickly, because a restart replays every entry after the
 * last snapshot. See journal/wallet-restart.md. Thread-safe.
 */
final class SnapshotTrigger {
    /** Replaying this much takes about 1 s. */
    static final long MAX_REPLAY_BYTES = 16 << 20;

    /** The pause after a snapshot, as a multiple of its duration. A large state is thus written for a fifth of the time. */
    static final int PAUSE_FACTOR = 4;

    private final Supplier<CompletableFuture<Void>> snapshotWriter;
    private final LongSupplier clock;
    private long replayBytes;
    private long pauseEndNanos;
    private boolean isWriting;

    /** {@code snapshotWriter} must not block. */
    SnapshotTrigger(Supplier<CompletableFuture<Void>> snapshotWriter, LongSupplier clock) {
        this.snapshotWriter = snapshotWriter;
        this.clock = clock;
        this.pauseEndNanos = clock.getAsLong();
    }

    synchronized void recordEntry(int byteCount) {
        replayBytes += byteCount;
        if (replayBytes >= MAX_REPLAY_BYTES && !isWriting) {
            long startNanos = clock.getAsLong();
            if (startNanos - pauseEndNanos >= 0) {
                isWriting = true;
                var _ = snapshotWriter.get().whenComplete((_, _) -> startPause(startNanos));
            }
        }
    }

    /** Records that a snapshot, whoever requested it, covers all entries so far. */
    synchronized void recordSnapshot() {
        replayBytes = 0;
    }

    private synchronized void startPause(long startNanos) {
        long nowNanos = clock.getAsLong();
        isWriting = false;
        pauseEndNanos = nowNanos + PAUSE_FACTOR * (nowNanos - startNanos);
    }
}
