package com.saltmarsh.load;

import com.saltmarsh.load.BlockingHttpClient.Reply;
import com.saltmarsh.load.record.SpendPoll;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides which failed polls of one wallet replica are refusals. A failure is excused only by a drain, after which the
 * replica stops responding, or by the start that follows. Times count from the start of the run. Thread-safe.
 */
final class RefusalTracker {
    /** Longer than a replica's drain, whose leadership transfer times out after 3 s. */
    static final long DRAIN_TIMEOUT_MICROS = 5_000_000;

    static final long START_TIMEOUT_MICROS = 60_000_000;

    private final List<SpendPoll> pendingFailures = new ArrayList<>();
    private boolean isStarting;
    private long startEndMicros = Long.MIN_VALUE;

    synchronized void addFailure(SpendPoll poll) {
        if (poll.sentMicros() >= startEndMicros) {
            pendingFailures.add(poll);
        }
    }

    synchronized boolean needsProbe() {
        return isStarting || !pendingFailures.isEmpty();
    }

    /** Applies the reply to a {@code /readyz} probe that was sent at {@code sentMicros}, and returns the new refusals. */
    synchronized List<SpendPoll> applyProbe(Reply reply, long sentMicros) {
        if (reply.status() == 0 || (isStarting && reply.isSuccess())) {
            isStarting = !reply.isSuccess();
            startEndMicros = sentMicros;
            pendingFailures.clear();
            return List.of();
        }
        long timeoutMicros = isStarting ? START_TIMEOUT_MICROS : DRAIN_TIMEOUT_MICROS;
        long maxReceivedMicros = reply.isSuccess() ? sentMicros : sentMicros - timeoutMicros;
        List<SpendPoll> refusals = pendingFailures.stream()
                .filter(poll -> poll.receivedMicros() <= maxReceivedMicros)
                .toList();
        pendingFailures.removeAll(refusals);
        return refusals;
    }
}
