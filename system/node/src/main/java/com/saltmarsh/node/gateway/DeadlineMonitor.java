package com.saltmarsh.node.gateway;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Decides whether a gateway cannot meet its deadline, from one sample of its answers every {@link #SAMPLE_INTERVAL}. A
 * gateway that then gets no traffic has no answers to judge by, so it recovers once its disk has been fast for a while.
 */
final class DeadlineMonitor {
    static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);

    /** More than one stall explains. Samples without any answer do not count, and do not interrupt the series. */
    static final int SLOW_SAMPLE_COUNT = 5;

    /** Also the period at which a gateway with another cause than its disk tries again. */
    static final int RECOVERY_SAMPLE_COUNT = 20;

    /** A sample is slow if it has more than this many missed deadlines for each bid. */
    private static final int MISSES_PER_BID = 3;

    private static final int PROBE_BYTES = 4096;

    private final BooleanSupplier diskProbe;
    private long lastBidCount;
    private long lastMissCount;
    private int slowSampleCount;
    private int remainingRecoveryCount;

    /** {@code diskProbe} returns whether a sync leaves time for a bid, and is called only while the gateway is slow. */
    DeadlineMonitor(BooleanSupplier diskProbe) {
        this.diskProbe = diskProbe;
    }

    /** Takes the totals since the start, and returns whether the gateway cannot meet its deadline. */
    boolean recordSample(long bidCount, long missCount) {
        long newBidCount = bidCount - lastBidCount;
        long newMissCount = missCount - lastMissCount;
        lastBidCount = bidCount;
        lastMissCount = missCount;
        boolean isSlowSample = newMissCount > MISSES_PER_BID * newBidCount;
        if (newBidCount + newMissCount > 0) {
            slowSampleCount = isSlowSample ? slowSampleCount + 1 : 0;
        }
        if (isSlowSample && slowSampleCount >= SLOW_SAMPLE_COUNT) {
            remainingRecoveryCount = RECOVERY_SAMPLE_COUNT;
        } else if (remainingRecoveryCount > 0) {
            // One slow sync of a sound disk must not restart the recovery.
            remainingRecoveryCount =
                    Math.min(RECOVERY_SAMPLE_COUNT, remainingRecoveryCount + (diskProbe.getAsBoolean() ? -1 : 1));
        }
        return remainingRecoveryCount > 0;
    }

    /** Returns whether a write to {@code file} is synced within {@code limit}. */
    static boolean probeDisk(Path file, Duration limit) {
        try {
            try (var channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                // Like a receipt, the timed write changes no metadata.
                channel.write(ByteBuffer.allocate(PROBE_BYTES), 0);
                channel.force(false);
                long startNanos = System.nanoTime();
                channel.write(ByteBuffer.allocate(PROBE_BYTES), 0);
                channel.force(false);
                return System.nanoTime() - startNanos < limit.toNanos();
            } finally {
                Files.deleteIfExists(file);
            }
        } catch (IOException _) {
            return false;
        }
    }
}
