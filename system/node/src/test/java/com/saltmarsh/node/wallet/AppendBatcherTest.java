package com.saltmarsh.node.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ManualClock;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AppendBatcherTest {
    private final ManualClock clock = new ManualClock();
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final List<Integer> submitted = new ArrayList<>();
    private final AppendBatcher batcher =
            new AppendBatcher((_, entry) -> submitted.add((int) entry[0]), channel.eventLoop(), clock);

    @BeforeEach
    void submitFirstEntry() {
        channel.freezeTime();
        appendEntry(1, false);
        assertThat(submitted).containsExactly(1);
    }

    @Test
    void submitsLaterEntriesTogetherAfterInterval() {
        appendEntry(2, false);
        advanceTime(AppendBatcher.INTERVAL_NANOS - 1);
        appendEntry(3, false);
        assertThat(submitted).containsExactly(1);
        advanceTime(1);
        assertThat(submitted).containsExactly(1, 2, 3);
    }

    @Test
    void submitsUrgentEntryWithItsPredecessorsAndRestartsInterval() {
        appendEntry(2, false);
        advanceTime(1000);
        appendEntry(3, true);
        appendEntry(4, false);
        advanceTime(AppendBatcher.INTERVAL_NANOS - 1000);
        assertThat(submitted).containsExactly(1, 2, 3);
        advanceTime(1000);
        assertThat(submitted).containsExactly(1, 2, 3, 4);
    }

    private void appendEntry(int value, boolean isUrgent) {
        batcher.addEntry(1, new byte[] {(byte) value});
        batcher.flushEntries(isUrgent);
    }

    private void advanceTime(long nanos) {
        clock.advanceTime(Duration.ofNanos(nanos));
        channel.advanceTimeBy(nanos, TimeUnit.NANOSECONDS);
        channel.runPendingTasks();
    }
}
