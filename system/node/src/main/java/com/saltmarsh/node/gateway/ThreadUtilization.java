package com.saltmarsh.node.gateway;

import io.netty.channel.EventLoop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** The share of the recent time for which one event loop's thread ran on a CPU. */
final class ThreadUtilization implements AutoCloseable {
    private static final long PERIOD_NANOS = 100_000_000;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Future<?> timer;
    private long lastNanos = System.nanoTime();
    private long lastCpuNanos = -1;
    private volatile double utilization;

    ThreadUtilization(EventLoop loop) {
        timer = loop.scheduleWithFixedDelay(this::sampleCpuTime, PERIOD_NANOS, PERIOD_NANOS, TimeUnit.NANOSECONDS);
    }

    /** Returns a value from 0 to 1. Any thread may call this. */
    double getUtilization() {
        return utilization;
    }

    private void sampleCpuTime() {
        long nowNanos = System.nanoTime();
        long cpuNanos = THREADS.getCurrentThreadCpuTime();
        if (lastCpuNanos >= 0) {
            double sample = Math.min(1, (double) (cpuNanos - lastCpuNanos) / (double) (nowNanos - lastNanos));
            utilization = (utilization + sample) / 2;
        }
        lastNanos = nowNanos;
        lastCpuNanos = cpuNanos;
    }

    @Override
    public void close() {
        timer.cancel(false);
    }
}
