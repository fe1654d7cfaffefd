package com.saltmarsh.receipt.storage;

import com.saltmarsh.os.BackgroundPriority;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces each sealed segment by a compressed file of the same name, on a thread of low priority. */
public final class SegmentCompressor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentCompressor.class);
    private static final Duration PASS_INTERVAL = Duration.ofSeconds(5);
    private static final Duration FAILURE_DELAY = Duration.ofMinutes(1);
    private static final Duration IDLE_COPY_AGE = Duration.ofHours(1);
    /** Keeps the log's syncs from queueing behind much data. */
    private static final int SYNC_INTERVAL_BYTES = 512 << 10;

    /** After each sync, so that compression writes at most 32 MiB/s to the bid path's disk. */
    private static final Duration SYNC_PAUSE = Duration.ofMillis(16);

    private final ReceiptStore store;
    private final CountDownLatch closed = new CountDownLatch(1);

    SegmentCompressor(ReceiptStore store) {
        this.store = store;
    }

    public static SegmentCompressor start(ReceiptStore store) {
        var compressor = new SegmentCompressor(store);
        Thread.ofPlatform().daemon().name("receipt-compress").start(compressor::runLoop);
        return compressor;
    }

    private void runLoop() {
        BackgroundPriority.lowerCurrentThread();
        try {
            Duration delay = PASS_INTERVAL;
            while (!closed.await(delay.toNanos(), TimeUnit.NANOSECONDS)) {
                delay = compressSegments() ? PASS_INTERVAL : FAILURE_DELAY;
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns whether every sealed segment is compressed. */
    boolean compressSegments() {
        store.sealIdleCopies(System.currentTimeMillis() - IDLE_COPY_AGE.toMillis());
        boolean isComplete = true;
        List<Segment> segments = store.streamSegments()
                .filter(segment -> !segment.isKnownCompressed())
                .toList();
        for (Segment segment : segments) {
            try {
                if (closed.getCount() > 0
                        && segment.isSealed()
                        && !segment.readHeader().isCompressed()) {
                    compressSegment(segment);
                }
            } catch (IOException | RuntimeException exception) {
                if (isComplete && segment.isSealed()) { // Otherwise it is pruned or quarantined.
                    LOG.warn("Cannot compress file={}: {}", segment.getFile(), exception.toString());
                    isComplete = false;
                }
            }
        }
        return isComplete;
    }

    private void compressSegment(Segment segment) throws IOException {
        Path file = store.getDirectory().createTemporaryFile();
        try {
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                // Recovery trusts a log only in the file that the gateway wrote, so the new file inherits that trust.
                SegmentHeader header = segment.readHeader();
                header.toCompressed(segment.isOriginal() ? SegmentHeader.FileIdentity.read(file) : header.identity())
                        .write(channel);
                long offset = SegmentHeader.BYTE_COUNT;
                long syncedOffset = 0;
                long position = segment.firstPosition;
                while (position <= segment.getLastPosition()) {
                    Block frame = CompressedFrame.encode(segment.leaseId, store.readBlocks(segment, position));
                    FileAccess.writeBytes(channel, offset, frame.bytes());
                    offset += frame.getByteCount();
                    position = frame.lastPosition() + 1;
                    if (offset - syncedOffset >= SYNC_INTERVAL_BYTES) {
                        channel.force(false);
                        syncedOffset = offset;
                        LockSupport.parkNanos(SYNC_PAUSE.toNanos());
                    }
                }
                channel.force(true);
            }
            Segment compressed = Segment.openSealed(file, segment.leaseId, segment.getName());
            store.requireSameBlocks((_, position) -> compressed.readBlocks(position), segment.getExtent());
            segment.replaceFile(compressed);
        } finally {
            Files.deleteIfExists(file);
        }
    }

    @Override
    public void close() {
        closed.countDown();
    }
}
