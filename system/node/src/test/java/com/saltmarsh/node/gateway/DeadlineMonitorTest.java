package com.saltmarsh.node.gateway;

import static com.saltmarsh.node.gateway.DeadlineMonitor.RECOVERY_SAMPLE_COUNT;
import static com.saltmarsh.node.gateway.DeadlineMonitor.SLOW_SAMPLE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeadlineMonitorTest {
    private boolean isDiskFast;
    private final DeadlineMonitor monitor = new DeadlineMonitor(() -> isDiskFast);
    private long bidCount;
    private long missCount;

    @Test
    void ignoresShortStallsAndPartialLosses() {
        for (int stall = 0; stall < 3; stall++) {
            assertThat(recordSamples(SLOW_SAMPLE_COUNT - 1, 0, 100)).isFalse();
            assertThat(recordSamples(100, 50, 50)).isFalse();
        }
    }

    @Test
    void detectsMissesAtALowRate() {
        for (int index = 1; index < SLOW_SAMPLE_COUNT; index++) {
            recordSamples(1, 0, 1);
            assertThat(recordSamples(3, 0, 0)).isFalse();
        }
        assertThat(recordSamples(1, 0, 1)).isTrue();
    }

    @Test
    void recoversWithoutTrafficOnlyOnceTheDiskIsFast() {
        assertThat(recordSamples(SLOW_SAMPLE_COUNT, 0, 100)).isTrue();
        assertThat(recordSamples(10 * RECOVERY_SAMPLE_COUNT, 0, 0)).isTrue();

        isDiskFast = true;

        assertThat(recordSamples(RECOVERY_SAMPLE_COUNT - 1, 0, 0)).isTrue();
        assertThat(recordSamples(1, 0, 0)).isFalse();
    }

    @Test
    void probeComparesTheSyncWithItsLimitAndLeavesNoFile(@TempDir Path directory) {
        Path file = directory.resolve("probe");

        assertThat(DeadlineMonitor.probeDisk(file, Duration.ofMinutes(1))).isTrue();
        assertThat(DeadlineMonitor.probeDisk(file, Duration.ZERO)).isFalse();
        assertThat(DeadlineMonitor.probeDisk(file.resolve("missing"), Duration.ofMinutes(1)))
                .isFalse();
        assertThat(directory).isEmptyDirectory();
    }

    private boolean recordSamples(int sampleCount, int bidsPerSample, int missesPerSample) {
        boolean isSlow = false;
        for (int index = 0; index < sampleCount; index++) {
            bidCount += bidsPerSample;
            missCount += missesPerSample;
            isSlow = monitor.recordSample(bidCount, missCount);
        }
        return isSlow;
    }
}
