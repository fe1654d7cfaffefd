package com.saltmarsh.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SnapshotTriggerTest {
    private static final int LIMIT_BYTES = Math.toIntExact(SnapshotTrigger.MAX_REPLAY_BYTES);

    private final List<CompletableFuture<Void>> requests = new ArrayList<>();
    private long nowNanos;
    private final SnapshotTrigger trigger = new SnapshotTrigger(this::requestSnapshot, () -> nowNanos);

    private CompletableFuture<Void> requestSnapshot() {
        requests.add(new CompletableFuture<>());
        return requests.getLast();
    }

    @Test
    void countsOnlyEntriesAfterLastSnapshot() {
        trigger.recordEntry(LIMIT_BYTES - 1);
        trigger.recordSnapshot();
        trigger.recordEntry(LIMIT_BYTES - 1);
        assertThat(requests).isEmpty();

        trigger.recordEntry(1);
        assertThat(requests).hasSize(1);
    }

    @Test
    void pausesInProportionToLastSnapshotsDuration() {
        trigger.recordEntry(LIMIT_BYTES);
        trigger.recordSnapshot();
        nowNanos += 100;
        trigger.recordEntry(LIMIT_BYTES);
        requests.getFirst().complete(null);
        nowNanos += 100 * SnapshotTrigger.PAUSE_FACTOR - 1;
        trigger.recordEntry(1);
        assertThat(requests).hasSize(1);

        nowNanos++;
        trigger.recordEntry(1);
        assertThat(requests).hasSize(2);
    }

    @Test
    void repeatsRefusedRequest() {
        trigger.recordEntry(LIMIT_BYTES);
        requests.getFirst().completeExceptionally(new IllegalStateException("another snapshot is in progress"));
        trigger.recordEntry(1);
        assertThat(requests).hasSize(2);
    }
}
