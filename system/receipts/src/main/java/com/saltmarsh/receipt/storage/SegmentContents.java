package com.saltmarsh.receipt.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that can be read from a segment file that was left open or is damaged.
 *
 * @param blocks the valid blocks in log order, including those after a damaged one
 * @param isIntact no synced byte is unreadable
 * @param isEndKnown false if the gateway's log may have ended in this file, and after {@code blocks}
 */
record SegmentContents(List<Block> blocks, boolean isIntact, boolean isEndKnown) {
    /** Throws if the file has an unknown format version. */
    static SegmentContents read(Path file, long leaseId) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            ByteBuffer bytes = FileAccess.readBytes(channel, 0, channel.size());
            try {
                return scanBlocks(bytes, leaseId, SegmentHeader.read(channel, file, leaseId));
            } catch (CorruptSegmentException _) {
                return scanBlocks(bytes, leaseId, null);
            }
        }
    }

    private static SegmentContents scanBlocks(ByteBuffer bytes, long leaseId, @Nullable SegmentHeader header)
            throws IOException {
        int paddingOffset = LogEnd.findPaddingOffset(bytes);
        if (paddingOffset == 0) {
            return new SegmentContents(List.of(), true, true);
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
        boolean isEndProven = header != null && LogEnd.isProven(bytes, endOffset, nextPosition, header.hasEndMarker());
        boolean canEndLog = header == null || header.isLastOriginal();
        boolean isTailIntact = isEndProven || (!canEndLog && paddingOffset <= endOffset);
        return new SegmentContents(blocks, !hasGap && isTailIntact, isEndProven || !canEndLog);
    }
}
