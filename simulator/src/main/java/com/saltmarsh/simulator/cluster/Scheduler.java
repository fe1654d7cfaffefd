package com.saltmarsh.simulator.cluster;

import java.time.Duration;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Virtual time and the only source of randomness. Events at the same time run in the order of their scheduling. */
public final class Scheduler {
    /** The true wall-clock time at virtual time 0: 2027-01-01T00:00:00Z. */
    public static final long START_EPOCH_MILLIS = 1_798_761_600_000L;

    private record Task(long timeNanos, long sequence, Runnable action) implements Comparable<Task> {
        @Override
        public int compareTo(Task other) {
            return timeNanos != other.timeNanos
                    ? Long.compare(timeNanos, other.timeNanos)
                    : Long.compare(sequence, other.sequence);
        }
    }

    private static final Duration CONDITION_INTERVAL = Duration.ofMillis(10);

    private final PriorityQueue<Task> tasks = new PriorityQueue<>();
    private final RandomGenerator random;
    private long nowNanos;
    private long eventCount;

    public Scheduler(long seed) {
        random = new SplittableRandom(seed);
    }

    public long getNanos() {
        return nowNanos;
    }

    public long getEpochMillis() {
        return START_EPOCH_MILLIS + nowNanos / 1_000_000;
    }

    public long getEventCount() {
        return eventCount;
    }

    public RandomGenerator getRandom() {
        return random;
    }

    public <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    public void scheduleAfter(long delayNanos, Runnable action) {
        tasks.add(new Task(nowNanos + Math.max(0, delayNanos), eventCount++, action));
    }

    public void scheduleEvery(Duration interval, Runnable action) {
        scheduleAfter(interval.toNanos(), () -> {
            action.run();
            scheduleEvery(interval, action);
        });
    }

    public void runFor(Duration duration) {
        long endNanos = nowNanos + duration.toNanos();
        while (!tasks.isEmpty() && tasks.element().timeNanos() <= endNanos) {
            Task task = tasks.remove();
            nowNanos = task.timeNanos();
            task.action().run();
        }
        nowNanos = endNanos;
    }

    /** Runs until {@code condition} holds, and throws if that takes longer than {@code timeout}. */
    public void runUntil(String description, Duration timeout, BooleanSupplier condition) {
        long endNanos = nowNanos + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (nowNanos >= endNanos) {
                throw new CheckFailure("progress: expected within timeout=%d ms: %s", timeout.toMillis(), description);
            }
            runFor(CONDITION_INTERVAL);
        }
    }
}
