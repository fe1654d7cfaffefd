package com.saltmarsh.simulator.cluster;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A node's durable state: receipt logs, backups of other nodes' logs, and a ledger snapshot. */
public final class SimulatedDisk {
    /** The contents of a disk at one time. */
    public record Image(Map<Long, LogFile> logs, byte @Nullable [] ledgerSnapshot) {
        public static final Image EMPTY = new Image(Map.of(), null);
    }

    private final Map<Long, LogFile> logs = new TreeMap<>();
    private final Map<Long, Long> highestPositions = new HashMap<>();
    private long maxExtraDelayNanos;
    private long stallEndNanos;

    byte @Nullable [] ledgerSnapshot;

    /** Returns the log of {@code leaseId}, whose position is 0 if the disk does not have it. */
    public LogFile getLog(long leaseId) {
        return logs.getOrDefault(leaseId, new LogFile(List.of(), 0, false));
    }

    /** Returns whether this disk once had records of the lease that it no longer has. */
    public boolean hasLostRecords(long leaseId) {
        return getLog(leaseId).position() < highestPositions.getOrDefault(leaseId, 0L);
    }

    public void setMaxExtraDelay(Duration delay) {
        maxExtraDelayNanos = delay.toNanos();
    }

    public void stallUntil(long timeNanos) {
        stallEndNanos = timeNanos;
    }

    public Image captureImage() {
        return new Image(new TreeMap<>(logs), ledgerSnapshot);
    }

    /** Replaces the contents with copies of the files in {@code image}. */
    public void restoreImage(Image image) {
        logs.clear();
        image.logs().forEach((leaseId, log) -> logs.put(leaseId, new LogFile(log.records(), log.position(), false)));
        ledgerSnapshot = image.ledgerSnapshot();
    }

    /** Drops the synced records after {@code position} and leaves the file's identity, as a faulty device does. */
    public void truncateLog(long leaseId, long position) {
        logs.computeIfPresent(
                leaseId, (_, log) -> new LogFile(log.records(), Math.min(position, log.position()), log.original()));
    }

    void writeLog(long leaseId, LogFile log) {
        if (log.position() > getLog(leaseId).position()) {
            logs.put(leaseId, log);
            highestPositions.merge(leaseId, log.position(), Math::max);
        }
    }

    long sampleExtraDelayNanos(Scheduler scheduler) {
        return Math.max(
                stallEndNanos - scheduler.getNanos(),
                maxExtraDelayNanos == 0 ? 0 : scheduler.getRandom().nextLong(maxExtraDelayNanos));
    }
}
