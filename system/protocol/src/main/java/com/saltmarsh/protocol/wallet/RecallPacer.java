package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.Clock;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Sends urgent recalls to one cell at a time. Each costs about five packets with its early report, so a recall from all
 * cells at once would delay the grants that it is meant to fund.
 */
final class RecallPacer {
    private static final long RECALL_INTERVAL_NANOS = 2_000_000;

    /** While followers answer most grants, the leader has more packets for recalls. */
    private static final long DELEGATED_RECALL_INTERVAL_NANOS = 500_000;

    private final Clock clock;
    private final SequencedSet<CellSession> queue = new LinkedHashSet<>();
    private long lastSendNanos;

    RecallPacer(Clock clock) {
        this.clock = clock;
        this.lastSendNanos = clock.getNanos() - RECALL_INTERVAL_NANOS;
    }

    void addSession(CellSession session) {
        queue.add(session);
    }

    /** Returns the delay until the next recall is due. */
    long sendRecallsIfDue(boolean areGrantsDelegated) {
        long intervalNanos = areGrantsDelegated ? DELEGATED_RECALL_INTERVAL_NANOS : RECALL_INTERVAL_NANOS;
        while (!queue.isEmpty()) {
            // A long deadline has time for a queue of packets, and none for a slow recall.
            long delayNanos = queue.getFirst().canAwaitRecall ? 0 : lastSendNanos + intervalNanos - clock.getNanos();
            if (delayNanos > 0) {
                return delayNanos;
            }
            if (queue.removeFirst().trySendUrgentRecalls(clock.getNanos())) {
                lastSendNanos = clock.getNanos();
            }
        }
        return Long.MAX_VALUE;
    }
}
