package com.saltmarsh.node.wallet;

import com.saltmarsh.node.Halt;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.wallet.ReplicatedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Passes entries to Raft in groups, because a round of replication costs several packets, wake-ups and a sync on every
 * replica, whatever its size. Confined to the wallet's event loop.
 */
final class AppendBatcher {
    static final long INTERVAL_NANOS = ReplicatedLog.GROUP_INTERVAL_NANOS;

    /** Takes the entries in the order of their addition. */
    interface Sink {
        void appendEntry(long term, byte[] entry);
    }

    private record Entry(long term, byte[] bytes) {}

    private final Sink sink;
    private final ScheduledExecutorService loop;
    private final Clock clock;
    private final List<Entry> entries = new ArrayList<>();
    private long lastSubmitNanos;
    private boolean isTimerSet;

    AppendBatcher(Sink sink, ScheduledExecutorService loop, Clock clock) {
        this.sink = sink;
        this.loop = loop;
        this.clock = clock;
        this.lastSubmitNanos = clock.getNanos() - INTERVAL_NANOS;
    }

    void addEntry(long term, byte[] entry) {
        entries.add(new Entry(term, entry));
    }

    /** Submits the entries now if {@code isUrgent}, and otherwise one interval after the last group. */
    void flushEntries(boolean isUrgent) {
        if (entries.isEmpty()) {
            return;
        }
        long delayNanos = lastSubmitNanos + INTERVAL_NANOS - clock.getNanos();
        if (isUrgent || delayNanos <= 0) {
            lastSubmitNanos = clock.getNanos();
            entries.forEach(entry -> sink.appendEntry(entry.term(), entry.bytes()));
            entries.clear();
        } else if (!isTimerSet) {
            isTimerSet = true;
            var _ = loop.schedule(Halt.guardTask(this::expireTimer), delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void expireTimer() {
        isTimerSet = false;
        flushEntries(/* isUrgent= */ false);
    }
}
