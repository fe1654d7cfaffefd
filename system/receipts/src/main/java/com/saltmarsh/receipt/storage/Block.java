package com.saltmarsh.receipt.storage;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The records of one group sync, under one checksum. Blocks are copied between nodes unchanged, so the checksum is end
 * to end, and all copies of a log have the same block boundaries.
 *
 * <p>Layout: CRC-32C (4 bytes), payload length (4), first position (8), record count (4), payload. The checksum covers
 * the rest of the block, and is combined with the lease id so that a block is invalid in any other log.
 *
 * @param bytes the whole encoded block, on the heap
 */
public record Block(long firstPosition, long lastPosition, ByteBuffer bytes) {
    static final int HEADER_BYTES = 20;

    private static final int LENGTH_OFFSET = 4;
    private static final int POSITION_OFFSET = 8;
    private static final int COUNT_OFFSET = 16;

    public static Block encode(long leaseId, long firstPosition, long lastPosition, WireWriter payload) {
        ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + payload.size())
                .putInt(LENGTH_OFFSET, payload.size())
                .putLong(POSITION_OFFSET, firstPosition)
                .putInt(COUNT_OFFSET, Math.toIntExact(lastPosition - firstPosition + 1))
                .put(HEADER_BYTES, payload.array(), 0, payload.size());
        return new Block(firstPosition, lastPosition, bytes.putInt(0, computeChecksum(leaseId, bytes)));
    }

    /** Decodes consecutive blocks, and throws unless all of {@code bytes} is valid. */
    public static List<Block> decodeAll(long leaseId, byte[] bytes) throws IOException {
        return decodeAll(leaseId, List.of(bytes));
    }

    /** Each of {@code chunks} starts with a block, which follows the last one of the previous chunk. */
    public static List<Block> decodeAll(long leaseId, List<byte[]> chunks) throws IOException {
        List<Block> blocks = new ArrayList<>();
        for (byte[] bytes : chunks) {
            ByteBuffer buffer = ByteBuffer.wrap(bytes);
            int offset = 0;
            while (offset < bytes.length) {
                Block block = tryDecode(leaseId, buffer, offset);
                if (block == null || (!blocks.isEmpty() && block.firstPosition != blocks.getLast().lastPosition + 1)) {
                    throw new IOException("the block of leaseId=%d at offset=%d is invalid".formatted(leaseId, offset));
                }
                blocks.add(block);
                offset += block.getByteCount();
            }
        }
        return blocks;
    }

    public static byte[] concatenateBlocks(List<Block> blocks) {
        ByteBuffer output = ByteBuffer.allocate(
                blocks.stream().mapToInt(Block::getByteCount).sum());
        blocks.forEach(block -> output.put(block.bytes.duplicate()));
        return output.array();
    }

    /** Returns the block at {@code offset}, or null if it is incomplete or fails its checksum. */
    static @Nullable Block tryDecode(long leaseId, ByteBuffer buffer, int offset) {
        if (buffer.limit() - offset <= HEADER_BYTES) {
            return null;
        }
        long byteCount = peekByteCount(buffer, offset);
        int recordCount = buffer.getInt(offset + COUNT_OFFSET);
        if (recordCount <= 0 || recordCount > byteCount - HEADER_BYTES || byteCount > buffer.limit() - offset) {
            return null;
        }
        ByteBuffer bytes = buffer.slice(offset, (int) byteCount);
        long firstPosition = peekFirstPosition(buffer, offset);
        return bytes.getInt(0) == computeChecksum(leaseId, bytes)
                ? new Block(firstPosition, firstPosition + recordCount - 1, bytes)
                : null;
    }

    static long peekByteCount(ByteBuffer buffer, int offset) {
        return HEADER_BYTES + Integer.toUnsignedLong(buffer.getInt(offset + LENGTH_OFFSET));
    }

    static long peekFirstPosition(ByteBuffer buffer, int offset) {
        return buffer.getLong(offset + POSITION_OFFSET);
    }

    public int getByteCount() {
        return bytes.limit();
    }

    WireReader openPayload() {
        int payloadOffset = bytes.arrayOffset() + HEADER_BYTES;
        return new WireReader(bytes.array(), payloadOffset, bytes.limit() - HEADER_BYTES);
    }

    private static int computeChecksum(long leaseId, ByteBuffer bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes.slice(LENGTH_OFFSET, bytes.limit() - LENGTH_OFFSET));
        return (int) checksum.getValue() ^ Long.hashCode(leaseId);
    }
}
