package com.saltmarsh.simulator.cluster;

import com.saltmarsh.receipt.storage.Block;
import com.saltmarsh.receipt.storage.LogEnd;
import com.saltmarsh.receipt.storage.LogRecord;
import com.saltmarsh.wire.WireWriter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A node's durable state: receipt logs, backups of other nodes' logs, and a ledger snapshot. */
public final class SimulatedDisk {
    /** The contents of a disk at one time. */
    public record Image(Map<Long, LogFile> logs, byte @Nullable [] ledgerSnapshot) {
        public static final Image EMPTY = new Image(Map.of(), null);
    }

    private static final int PADDING_BYTES = 4096;

    private final Map<Long, LogFile> logs = new TreeMap<>();
    private final Map<Long, Long> highestPositions = new HashMap<>();
    private long maxExtraDelayNanos;
    private long stallEndNanos;
    long logWriteDelayNanos;

    byte @Nullable [] ledgerSnapshot;

    /** Returns the log of {@code leaseId}, whose position is 0 if the disk does not have it. */
    public LogFile getLog(long leaseId) {
        return logs.getOrDefault(leaseId, new LogFile(List.of(), 0, false));
    }

    /** Returns whether this disk once had records of the lease that it no longer has. */
    public boolean hasLostRecords(long leaseId) {
        return getLog(leaseId).position() < highestPositions.getOrDefault(leaseId, 0L);
    }

    public long getHighestPosition(long leaseId) {
        return highestPositions.getOrDefault(leaseId, 0L);
    }

    public void setMaxExtraDelay(Duration delay) {
        maxExtraDelayNanos = delay.toNanos();
    }

    public void stallUntil(long timeNanos) {
        stallEndNanos = timeNanos;
    }

    /** From now on no write to a receipt log completes, but Raft continues, as on a replica whose disk is nearly full. */
    public void blockLogWrites() {
        logWriteDelayNanos = Duration.ofDays(1).toNanos();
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

    /** Flips one bit in the log's last block. The production decoder decides whether the rest is still a valid log. */
    public void damageLastBlock(long leaseId, RandomGenerator random) {
        LogFile log = getLog(leaseId);
        if (log.position() < 2) {
            return;
        }
        long intactPosition = Math.max(1, log.position() - random.nextLong(1, 20));
        var payload = new WireWriter();
        for (LogFile.Entry entry : log.listRecordsAfter(intactPosition)) {
            if (entry.type() == LogFile.EntryType.RECEIPT) {
                LogRecord.writeReceipt(entry.receipt(), payload);
            } else {
                LogRecord.writeOutcome(
                        entry.receipt().streamId(),
                        entry.receipt().sequence(),
                        entry.type() == LogFile.EntryType.SENT,
                        payload);
            }
        }
        Block block = Block.encode(leaseId, intactPosition + 1, log.position(), payload);
        ByteBuffer file =
                ByteBuffer.allocate(block.getByteCount() + PADDING_BYTES).put(LogEnd.appendMarker(block.bytes()));
        int offset = random.nextInt(block.getByteCount());
        file.put(offset, (byte) (file.get(offset) ^ (1 << random.nextInt(Byte.SIZE))));
        truncateLog(leaseId, LogEnd.isProven(file, 0, block.firstPosition(), true) ? intactPosition : 0);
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
