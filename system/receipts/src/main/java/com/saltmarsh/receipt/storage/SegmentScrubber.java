package com.saltmarsh.receipt.storage;

import com.saltmarsh.os.BackgroundPriority;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads all segments repeatedly, so that damage is found and re-replicated while the other copy is still intact. */
public final class SegmentScrubber implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentScrubber.class);
    private static final Duration PASS_INTERVAL = Duration.ofMinutes(1);

    /** Scrubbing shares its disk with the bid path. */
    private static final long BYTES_PER_SECOND = 8 << 20;

    private final ReceiptStore store;
    private final CountDownLatch closed = new CountDownLatch(1);
    private volatile long lastPassMillis;

    private SegmentScrubber(ReceiptStore store) {
        this.store = store;
    }

    public static SegmentScrubber start(ReceiptStore store) {
        var scrubber = new SegmentScrubber(store);
        Thread.ofPlatform().daemon().name("receipt-scrub").start(scrubber::runLoop);
        return scrubber;
    }

    /** Returns when the last complete pass ended, or 0. */
    public long getLastPassMillis() {
        return lastPassMillis;
    }

    private void runLoop() {
        BackgroundPriority.lowerCurrentThread();
        try {
            do {
                List<Segment> segments = store.listSegments();
                // In a fixed order, a node that restarts more often than a pass takes would never reach the end.
                Collections.shuffle(segments);
                for (Segment segment : segments) {
                    scrubSegment(segment);
                }
                lastPassMillis = System.currentTimeMillis();
            } while (!closed.await(PASS_INTERVAL.toNanos(), TimeUnit.NANOSECONDS));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void scrubSegment(Segment segment) throws InterruptedException {
        long position = segment.firstPosition;
        long lastPosition = segment.getLastPosition();
        boolean isClosed = closed.getCount() == 0;
        try {
            while (position <= lastPosition && !isClosed) {
                List<Block> blocks = store.readBlocks(segment, position);
                position = blocks.getLast().lastPosition() + 1;
                long byteCount = blocks.stream().mapToLong(Block::getByteCount).sum();
                isClosed =
                        closed.await(TimeUnit.SECONDS.toNanos(1) * byteCount / BYTES_PER_SECOND, TimeUnit.NANOSECONDS);
            }
        } catch (IOException | RuntimeException exception) {
            if (store.getSegments(segment.leaseId).containsValue(segment)) { // Otherwise it is pruned or quarantined.
                LOG.warn("Cannot scrub file={}: {}", segment.getFile(), exception.toString());
            }
        }
    }

    @Override
    public void close() {
        closed.countDown();
    }
}
