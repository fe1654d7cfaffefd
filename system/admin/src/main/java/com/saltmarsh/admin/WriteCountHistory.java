package com.saltmarsh.admin;

import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The write counts of one replica's ledger over time. Times are from {@link System#nanoTime}. Thread-safe. */
public final class WriteCountHistory {
    private static final int MAX_SAMPLES = 1 << 15;

    private final NavigableMap<Long, Long> countsByNanos = new TreeMap<>();
    private long lastCount;

    /** Records that {@code writeCount} writes were committed before {@code nanos}. */
    public synchronized void recordCount(long nanos, long writeCount) {
        if (writeCount == lastCount) {
            return;
        }
        lastCount = writeCount;
        countsByNanos.put(nanos, writeCount);
        if (countsByNanos.size() > MAX_SAMPLES) {
            // Thins out the older half. A missing sample gives a lower count, which only refuses more writes.
            Iterator<Long> samples = countsByNanos.keySet().iterator();
            for (int removedCount = 0; removedCount < MAX_SAMPLES / 4; removedCount++) {
                samples.next();
                samples.remove();
                samples.next();
            }
        }
    }

    /** Returns a count that includes no write that was committed after {@code nanos}. */
    public synchronized long getCountAt(long nanos) {
        Map.Entry<Long, Long> sample = countsByNanos.floorEntry(nanos);
        return sample == null ? 0 : sample.getValue();
    }
}
