package com.saltmarsh.node.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class YieldingExecutorTest {
    private final Queue<Runnable> loop = new ArrayDeque<>();
    private final List<String> completedNames = new ArrayList<>();
    private long nowNanos;
    private final YieldingExecutor executor = new YieldingExecutor(loop::add, () -> nowNanos);

    @Test
    void keepsOrderAndYieldsAfterEachTimeSlice() {
        for (String name : List.of("first", "second", "third")) {
            executor.execute(() -> {
                nowNanos += YieldingExecutor.TIME_SLICE_NANOS / 2;
                completedNames.add(name);
            });
        }
        loop.add(() -> completedNames.add("grant"));
        drainLoop();
        executor.execute(() -> completedNames.add("fourth"));
        drainLoop();

        assertThat(completedNames).containsExactly("first", "second", "grant", "third", "fourth");
    }

    private void drainLoop() {
        while (!loop.isEmpty()) {
            loop.remove().run();
        }
    }
}
