package com.saltmarsh.receipt.storage;

import com.saltmarsh.wire.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends to the original log of one lease, from one thread. Blocks overwrite zeros that are already on disk, so a sync
 * writes no file system metadata. Segments start small and double in size, so an idle log takes little space.
 */
public final class LogAppender implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LogAppender.class);
    private static final int FIRST_SEGMENT_BYTES = 1 << 20;

    /** Zeros are synced in pieces of this size, so that a block's sync never queues behind much of them. */
    private static final int ZERO_SYNC_BYTES = 256 << 10;

    /** Linux caches a write in a folio of its size, and each later write and sync visits all blocks of its folio. */
    private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(16 << 10).asReadOnlyBuffer();

    private record PreparedFile(Path path, FileChannel channel, SegmentHeader.FileIdentity identity, int byteCount) {}

    private final ReceiptStore store;
    private final long leaseId;
    private final ExecutorService background;
    private final SyncWatermark watermark;
    private PreparedFile file;
    private Segment segment;
    private @Nullable Future<PreparedFile> nextFile;

    /** Creates the log. {@code background} prepares and seals its segments. */
    public LogAppender(ReceiptStore store, long leaseId, ExecutorService background) throws IOException {
        store.registerNewLog(leaseId);
        this.store = store;
        this.leaseId = leaseId;
        this.background = background;
        try {
            watermark = new SyncWatermark(store.getDirectory(), leaseId);
            try {
                file = prepareFile(FIRST_SEGMENT_BYTES);
            } catch (IOException exception) {
                watermark.close();
                throw exception;
            }
        } catch (IOException exception) {
            // A restore takes an empty directory for a log whose records were deleted.
            var _ = store.getDirectory().getLeaseDirectory(leaseId).toFile().delete();
            throw exception;
        }
        segment = new Segment(file.path(), leaseId, 1);
    }

    /** Writes and syncs {@code records}, which end at {@code lastPosition}. After an exception, the log must be closed. */
    public void appendRecords(WireWriter records, long lastPosition) throws IOException {
        if (!segment.isOpen()) {
            throw new IOException("segment file=%s was damaged or deleted while in use".formatted(file.path()));
        }
        Block block = Block.encode(leaseId, segment.getLastPosition() + 1, lastPosition, records);
        boolean isFull = segment.getByteCount() + block.getByteCount() + LogEnd.MARKER_BYTES > file.byteCount();
        // If the next file is late, this one grows: a slower sync costs less than waiting.
        if (isFull && nextFile != null && nextFile.isDone()) {
            startSegment(awaitFile(nextFile), block);
        } else {
            FileAccess.writeBytes(file.channel(), segment.getByteCount(), LogEnd.appendMarker(block.bytes()));
            file.channel().force(false);
        }
        watermark.writePosition(lastPosition);
        segment.publishBlock(block);
        if (block.firstPosition() == segment.firstPosition) {
            store.addSegment(segment);
        }
        if (nextFile == null && segment.getByteCount() > file.byteCount() / 2) {
            int byteCount = Math.min(file.byteCount() * 2, Segment.MAX_BYTES);
            nextFile = background.submit(() -> prepareFile(byteCount));
        }
    }

    private void startSegment(PreparedFile next, Block block) throws IOException {
        FileAccess.writeBytes(next.channel(), SegmentHeader.BYTE_COUNT, LogEnd.appendMarker(block.bytes()));
        next.channel().force(false);
        new SegmentHeader(leaseId, file.identity(), true).write(file.channel());
        file.channel().force(false);
        file.channel().close();
        Segment previous = segment;
        background.execute(() -> sealSegment(previous));
        file = next;
        nextFile = null;
        segment = new Segment(next.path(), leaseId, block.firstPosition());
    }

    private PreparedFile prepareFile(int byteCount) throws IOException {
        Path path = store.getDirectory().createFile(leaseId);
        FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE);
        try {
            for (long offset = 0; offset < byteCount; offset += ZEROS.capacity()) {
                FileAccess.writeBytes(channel, offset, ZEROS);
                if ((offset + ZEROS.capacity()) % ZERO_SYNC_BYTES == 0) {
                    channel.force(false);
                }
            }
            var identity = SegmentHeader.FileIdentity.read(path);
            new SegmentHeader(leaseId, identity, false).write(channel);
            FileAccess.writeBytes(channel, SegmentHeader.BYTE_COUNT, LogEnd.appendMarker(ByteBuffer.allocate(0)));
            channel.force(true);
            return new PreparedFile(path, channel, identity, byteCount);
        } catch (IOException exception) {
            channel.close();
            Files.deleteIfExists(path);
            throw new IOException(
                    "cannot allocate byteCount=%d for file=%s: %s".formatted(byteCount, path, exception.getMessage()),
                    exception);
        }
    }

    private static PreparedFile awaitFile(Future<PreparedFile> preparation) throws IOException {
        try {
            return preparation.get();
        } catch (ExecutionException exception) {
            throw new IOException(exception.getMessage(), exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while a segment file was being prepared", exception);
        }
    }

    static void sealSegment(Segment segment) {
        try {
            segment.sealFile();
        } catch (IOException exception) {
            LOG.warn(
                    "Cannot seal file={}, which stays open until the next start: {}",
                    segment.getFile(),
                    exception.toString());
        }
    }

    @Override
    public void close() throws IOException {
        watermark.close();
        file.channel().close();
        if (segment.getLastPosition() >= segment.firstPosition) {
            sealSegment(segment);
        }
        if (nextFile != null) {
            PreparedFile unusedFile = awaitFile(nextFile);
            unusedFile.channel().close();
            Files.delete(unusedFile.path());
        }
    }
}
