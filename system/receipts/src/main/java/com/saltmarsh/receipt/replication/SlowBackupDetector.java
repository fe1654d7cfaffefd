package com.saltmarsh.receipt.replication;

import com.saltmarsh.protocol.model.NodeInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Finds a backup that answers within the timeout, but too slowly to keep up with the log. */
final class SlowBackupDetector {
    private static final Duration WINDOW = Duration.ofSeconds(1);

    private final Map<NodeInfo, Long> waitNanosByStore = new HashMap<>();
    private long initialLagRecords = Long.MAX_VALUE;

    void recordWait(NodeInfo store, long nanos) {
        waitNanosByStore.merge(store, nanos, Long::sum);
    }

    void onCaughtUp() {
        waitNanosByStore.clear();
        initialLagRecords = Long.MAX_VALUE;
    }

    /** Follows a batch that left a backlog. Returns the store that was awaited longest in a window in which the lag grew. */
    Optional<NodeInfo> findSlowStore(long lagRecords) {
        if (initialLagRecords == Long.MAX_VALUE) {
            initialLagRecords = lagRecords;
        }
        if (waitNanosByStore.values().stream().mapToLong(Long::longValue).sum() < WINDOW.toNanos()) {
            return Optional.empty();
        }
        Optional<NodeInfo> slowStore = waitNanosByStore.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .filter(_ -> lagRecords > initialLagRecords);
        waitNanosByStore.clear();
        initialLagRecords = lagRecords;
        return slowStore;
    }
}
