package com.saltmarsh.receipt.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that can be read from a segment file that was left open or is damaged.
 *
 * @param blocks the valid blocks in log order, including those after a damaged one
 * @param isIntact no synced byte is unreadable
 * @param isEndKnown false if the gateway's log may have ended in this file, and after {@code blocks}
 * @param mayLackLastBlock the end is unknown for another reason than an invalid header
 */
record SegmentContents(List<Block> blocks, boolean isIntact, boolean isEndKnown, boolean mayLackLastBlock) {
    private static final int PAGE_BYTES = 4096;

    /** Throws if the file has an unknown format version. */
    static SegmentContents read(Path file, long leaseId) throws IOException {
        return read(file, leaseId, 0);
    }

    /** The gateway's last file is damaged if it ends before {@code syncedPosition}. */
    static SegmentContents read(Path file, long leaseId, long syncedPosition) throws IOException {
        ByteBuffer bytes = readPages(file);
        try {
            return scanBlocks(bytes, leaseId, syncedPosition, SegmentHeader.decode(bytes.duplicate(), file, leaseId));
        } catch (CorruptSegmentException _) {
            return scanBlocks(bytes, leaseId, syncedPosition, null);
        }
    }

    /** Fills each page that cannot be read with bytes that are neither a block nor padding. */
    private static ByteBuffer readPages(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            var bytes = new byte[Math.toIntExact(channel.size())];
            for (int offset = 0; offset < bytes.length; offset += PAGE_BYTES) {
                int byteCount = Math.min(PAGE_BYTES, bytes.length - offset);
                try {
                    ByteBuffer page = FileAccess.readBytes(channel, offset, byteCount);
                    page.get(bytes, offset, page.limit());
                } catch (ClosedChannelException exception) {
                    throw exception;
                } catch (IOException _) {
                    Arrays.fill(bytes, offset, offset + byteCount, (byte) -1);
                }
            }
            return ByteBuffer.wrap(bytes);
        }
    }

    private static SegmentContents scanBlocks(
            ByteBuffer bytes, long leaseId, long syncedPosition, @Nullable SegmentHeader header) throws IOException {
        int paddingOffset = LogEnd.findPaddingOffset(bytes);
        if (paddingOffset == 0) {
            return new SegmentContents(List.of(), true, true, false);
        }
        List<Block> blocks = new ArrayList<>();
        boolean hasGap = header == null;
        int endOffset = SegmentHeader.BYTE_COUNT;
        long nextPosition = 0;
        int offset = endOffset;
        while (offset < Math.min(paddingOffset, bytes.limit() - Block.HEADER_BYTES)) {
            long position = Block.peekFirstPosition(bytes, offset);
            // Positions are far below 2^48. Testing that first avoids most checksum computations.
            boolean isPlausible = position >= nextPosition && position >>> 48 == 0;
            Block plain = isPlausible ? Block.tryDecode(leaseId, bytes, offset) : null;
            Block block = isPlausible && plain == null ? CompressedFrame.tryDecode(leaseId, bytes, offset) : plain;
            if (block == null) {
                offset++;
                continue;
            }
            hasGap |= offset != endOffset || (!blocks.isEmpty() && position != nextPosition);
            blocks.addAll(plain != null ? List.of(plain) : CompressedFrame.extractBlocks(leaseId, block));
            nextPosition = block.lastPosition() + 1;
            offset += block.getByteCount();
            endOffset = offset;
        }
        if (blocks.isEmpty() && bytes.limit() >= endOffset + Block.HEADER_BYTES) {
            nextPosition = Block.peekFirstPosition(bytes, endOffset);
        }
        boolean hasEndMarker = header == null || header.hasEndMarker();
        boolean isEndProven = LogEnd.isProven(bytes, endOffset, nextPosition, hasEndMarker);
        if (header == null) {
            // A copy ends with its last block.
            return new SegmentContents(blocks, false, false, !isEndProven && endOffset != bytes.limit());
        }
        boolean canEndLog = header.isLastOriginal();
        boolean isTailIntact = isEndProven || (!canEndLog && paddingOffset <= endOffset);
        boolean isEndKnown = isEndProven || !canEndLog;
        if (canEndLog && !blocks.isEmpty() && blocks.getLast().lastPosition() < syncedPosition) {
            return new SegmentContents(blocks, false, false, true);
        }
        return new SegmentContents(blocks, !hasGap && isTailIntact, isEndKnown, !isEndKnown);
    }
}
