package com.saltmarsh.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class TimeSlicesTest {
    private static final Path SCHEDULER_STATE = Path.of("/proc/thread-self/sched");

    @Test
    void setsTheSliceOfTheCallingThreadOnly() throws Exception {
        assumeTrue(
                Files.exists(SCHEDULER_STATE)
                        && Files.readString(SCHEDULER_STATE).contains("se.slice"),
                "optional: needs Linux 6.12");
        try (var executor = Executors.newSingleThreadExecutor()) {
            assertThat(executor.submit(
                                    () -> TimeSlices.trySetSlice(TimeSlices.CURRENT_THREAD, Duration.ofNanos(123_000)))
                            .get())
                    .isTrue();
            assertThat(executor.submit(() -> Files.readString(SCHEDULER_STATE)).get())
                    .containsPattern("se.slice +: +123000");
        }
        assertThat(Files.readString(SCHEDULER_STATE)).doesNotContainPattern("se.slice +: +123000");
    }
}
