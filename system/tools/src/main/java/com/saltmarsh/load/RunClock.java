package com.saltmarsh.load;

import java.time.Duration;
import java.time.Instant;

/** Monotonic time since the start of the run, negative before it. Later steps of the wall clock do not affect it. */
final class RunClock {
    final Instant startTime;
    private final long startNanos;

    RunClock(Instant startTime) {
        this.startTime = Instant.ofEpochMilli(startTime.toEpochMilli());
        Instant now = Instant.now();
        startNanos = System.nanoTime() + Duration.between(now, this.startTime).toNanos();
    }

    long getNanos() {
        return System.nanoTime() - startNanos;
    }

    long getMicros() {
        return getNanos() / 1_000;
    }

    Duration getElapsed() {
        return Duration.ofNanos(getNanos());
    }

    void sleepUntil(Duration elapsed) throws InterruptedException {
        Thread.sleep(elapsed.minus(getElapsed()));
    }
}
