package com.example.pricer;

import com.saltmarsh.pricing.Auction;
import com.saltmarsh.pricing.BidPricer;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/**
 * Stands for a model in benchmarks: takes the CPU time in the system property {@code pricer.work.us} for each request,
 * and changes no price.
 */
public final class CpuPricer implements BidPricer {
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final long workNanos = 1000 * Long.parseLong(System.getProperty("pricer.work.us", "300"));

    @Override
    public String getName() {
        return "cpu";
    }

    @Override
    public void priceAuction(Auction auction) {
        // Time without a CPU must not count as work. Reading the CPU time is a system call, so it is read rarely.
        long endNanos = threads.getCurrentThreadCpuTime() + workNanos;
        for (long remainingNanos = workNanos;
                remainingNanos > 0;
                remainingNanos = endNanos - threads.getCurrentThreadCpuTime()) {
            spinFor(remainingNanos);
        }
    }

    private static void spinFor(long durationNanos) {
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < durationNanos) {
            Thread.onSpinWait();
        }
    }
}
