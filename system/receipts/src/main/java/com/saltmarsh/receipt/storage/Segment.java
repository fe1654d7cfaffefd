package com.saltmarsh.receipt.storage;

import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.Receipt;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A file of consecutive blocks of one log. It is named {@code *.open} while it can grow, and after its positions and
 * time range once it is sealed, so that a restart scans only the open files. Readers see only synced blocks, and never
 * block the one thread that appends.
 */
final class Segment {
    static final String OPEN_SUFFIX = ".open";
    static final int MAX_BYTES = 32 << 20;

    /** An array of 256 KiB makes ZGC commit a medium page, which stalls a gateway. See journal/catalog-deltas.md. */
    static final int CHUNK_BYTES = 128 << 10;

    private static final int MAX_BOUNDARY_COUNT = 32;

    /** The end of a block: its last position, and the file offset after it. */
    private record Boundary(long position, long offset) {}

    final long leaseId;
    final long firstPosition;

    /** Where recent reads ended, so that a sequential reader does not scan from the start again. */
    private final NavigableMap<Long, Boundary> readBoundaries = new TreeMap<>();

    private volatile Boundary end;
    private volatile Path file;
    private volatile TimeRange timeRange = TimeRange.ALL;
    private volatile boolean isRemoved;
    private volatile boolean isKnownCompressed;
    private volatile boolean hasOpenFailed;

    Segment(Path file, long leaseId, long firstPosition) {
        this.file = file;
        this.leaseId = leaseId;
        this.firstPosition = firstPosition;
        this.end = getStart();
    }

    /** Returns the sealed segment that {@code file} holds, or null if it holds none. An open file is recovered. */
    static @Nullable Segment load(Path file, long leaseId, long syncedPosition) throws IOException {
        Optional<SegmentName> name =
                SegmentName.parseFileName(file.getFileName().toString());
        if (name.isPresent()) {
            return openSealed(file, leaseId, name.get());
        }
        if (!file.toString().endsWith(OPEN_SUFFIX)) {
            return null;
        }
        SegmentContents contents = SegmentContents.read(file, leaseId, syncedPosition);
        if (!contents.isIntact()) {
            throw new CorruptSegmentException(file, "it is truncated, or has invalid bytes that may have been synced");
        }
        if (contents.blocks().isEmpty()) {
            Files.delete(file);
            return null;
        }
        var segment = new Segment(file, leaseId, contents.blocks().getFirst().firstPosition());
        contents.blocks().forEach(segment::publishBlock);
        segment.sealFile();
        return segment;
    }

    /** Returns the segment with {@code name} that {@code file} holds, whatever the file is called. */
    static Segment openSealed(Path file, long leaseId, SegmentName name) throws IOException {
        var segment = new Segment(file, leaseId, name.firstPosition());
        segment.end = new Boundary(name.lastPosition(), Files.size(file));
        segment.timeRange = name.timeRange();
        return segment;
    }

    SegmentName getName() {
        return new SegmentName(firstPosition, getLastPosition(), timeRange);
    }

    long getLastPosition() {
        return end.position();
    }

    Extent getExtent() {
        return new Extent(leaseId, firstPosition, getLastPosition());
    }

    /** Returns whether {@link #readHeader} has found the file compressed. */
    boolean isKnownCompressed() {
        return isKnownCompressed;
    }

    long getByteCount() {
        return end.offset();
    }

    Path getFile() {
        return file;
    }

    /** Returns a range that contains the time of every receipt. */
    TimeRange getTimeRange() {
        return timeRange;
    }

    synchronized boolean isSealed() {
        return !isRemoved && !isOpen();
    }

    boolean isOpen() {
        return !isRemoved && file.toString().endsWith(OPEN_SUFFIX);
    }

    /** Makes {@code block}, which is synced at the end of the file, visible to readers. */
    void publishBlock(Block block) {
        long offset = getByteCount() + block.getByteCount();
        end = new Boundary(block.lastPosition(), offset);
    }

    /** Frees the space after the last block, and gives the file its final name. */
    void sealFile() throws IOException {
        timeRange = computeTimeRange();
        renameAndTruncateFile();
    }

    private TimeRange computeTimeRange() throws IOException {
        var times = new LongSummaryStatistics();
        var visitor = new LogRecord.Visitor() {
            @Override
            public void onReceipt(long position, Receipt receipt) {
                times.accept(receipt.timeMillis());
            }

            @Override
            public boolean needsIds(Receipt receipt) {
                return false;
            }
        };
        long position = firstPosition;
        while (position <= getLastPosition()) {
            for (Block block : readBlocks(position)) {
                LogRecord.visitRecords(block, position, visitor);
                position = block.lastPosition() + 1;
            }
        }
        return times.getCount() == 0 ? new TimeRange(0, 0) : new TimeRange(times.getMin(), times.getMax() + 1);
    }

    private synchronized void renameAndTruncateFile() throws IOException {
        if (!isOpen()) {
            return;
        }
        Path sealedFile = file.resolveSibling(getName().formatFileName());
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.force(false);
            Files.move(file, sealedFile, StandardCopyOption.ATOMIC_MOVE);
            file = sealedFile;
            // An open file that ends at its last block would count as truncated.
            FileAccess.syncDirectory(sealedFile.resolveSibling("."));
            channel.truncate(getByteCount());
        }
    }

    /** Moves the synced file of {@code view} over this one, unless this segment was removed. */
    synchronized void replaceFile(Segment view) throws IOException {
        if (!isRemoved) {
            Files.move(view.file, file, StandardCopyOption.ATOMIC_MOVE);
            end = view.end;
            readBoundaries.clear();
        }
    }

    /** Returns the file, which the caller deletes or renames. */
    synchronized Path markRemoved() {
        isRemoved = true;
        return file;
    }

    /** Returns whether the last read could not open the file. The cause can be temporary, so it is not damage. */
    boolean hasOpenFailed() {
        return hasOpenFailed;
    }

    private FileChannel openFile() throws IOException {
        try {
            FileChannel channel = FileChannel.open(file);
            hasOpenFailed = false;
            return channel;
        } catch (IOException exception) {
            hasOpenFailed = true;
            throw exception;
        }
    }

    private SegmentHeader readHeader(FileChannel channel) throws IOException {
        return SegmentHeader.decode(readBytes(channel, 0, SegmentHeader.BYTE_COUNT), file, leaseId);
    }

    synchronized SegmentHeader readHeader() throws IOException {
        try (FileChannel channel = openFile()) {
            SegmentHeader header = readHeader(channel);
            isKnownCompressed = header.isCompressed();
            return header;
        }
    }

    synchronized boolean isOriginal() throws IOException {
        return readHeader().identity().equals(SegmentHeader.FileIdentity.read(file));
    }

    /** Reads the block that contains {@code position}, and the following blocks up to about {@link #CHUNK_BYTES}. */
    synchronized List<Block> readBlocks(long position) throws IOException {
        Map.Entry<Long, Boundary> nearest = readBoundaries.lowerEntry(position);
        Boundary boundary = nearest == null ? getStart() : nearest.getValue();
        List<Block> blocks = new ArrayList<>();
        try (FileChannel channel = openFile()) {
            boolean isCompressed = readHeader(channel).isCompressed();
            while (blocks.isEmpty()) {
                for (Block block : readChunk(channel, boundary, isCompressed)) {
                    boundary = new Boundary(block.lastPosition(), boundary.offset() + block.getByteCount());
                    if (block.lastPosition() >= position) {
                        blocks.addAll(isCompressed ? CompressedFrame.extractBlocks(leaseId, block) : List.of(block));
                        if (isCompressed) {
                            break; // One frame holds a whole chunk.
                        }
                    }
                }
            }
        }
        blocks.removeIf(block -> block.lastPosition() < position);
        if (readBoundaries.size() == MAX_BOUNDARY_COUNT) {
            readBoundaries.pollFirstEntry();
        }
        readBoundaries.put(boundary.position(), boundary);
        return blocks;
    }

    /** Reads at least one block or frame after {@code start}. */
    private List<Block> readChunk(FileChannel channel, Boundary start, boolean isCompressed) throws IOException {
        long availableBytes = Math.max(0, getByteCount() - start.offset());
        ByteBuffer bytes = readBytes(channel, start.offset(), Math.min(CHUNK_BYTES, availableBytes));
        if (bytes.limit() >= Block.HEADER_BYTES && Block.peekByteCount(bytes, 0) > bytes.limit()) {
            bytes = readBytes(channel, start.offset(), Math.min(Block.peekByteCount(bytes, 0), availableBytes));
        }
        List<Block> blocks = new ArrayList<>();
        long nextPosition = start.position() + 1;
        int offset = 0;
        Block block;
        while (nextPosition <= getLastPosition()
                && (block = isCompressed
                                ? CompressedFrame.tryDecode(leaseId, bytes, offset)
                                : Block.tryDecode(leaseId, bytes, offset))
                        != null
                && block.firstPosition() == nextPosition) {
            blocks.add(block);
            nextPosition = block.lastPosition() + 1;
            offset += block.getByteCount();
        }
        if (blocks.isEmpty()) {
            throw new CorruptSegmentException(file, start.offset(), "no valid block has position=" + nextPosition);
        }
        return blocks;
    }

    /** A read error, such as that of a bad sector, is damage too. */
    private ByteBuffer readBytes(FileChannel channel, long offset, long byteCount) throws IOException {
        try {
            return FileAccess.readBytes(channel, offset, byteCount);
        } catch (IOException exception) {
            throw channel.isOpen() ? new CorruptSegmentException(file, offset, exception.toString()) : exception;
        }
    }

    private Boundary getStart() {
        return new Boundary(firstPosition - 1, SegmentHeader.BYTE_COUNT);
    }
}
