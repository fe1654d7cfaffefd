package com.saltmarsh.receipt.storage;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a compressed segment sequentially. It needs no disk space, so a full disk can still be archived. */
final class FrameStream implements Closeable {
    final long leaseId;
    final SegmentName name;
    private final InputStream input;
    private List<Block> blocks = List.of();
    private long nextPosition;

    /** Takes ownership of {@code input}. */
    FrameStream(InputStream input, long leaseId, SegmentName name) {
        this.input = input;
        this.leaseId = leaseId;
        this.name = name;
        nextPosition = name.firstPosition();
    }

    /** Returns whether {@code position} is in the current frame or after it. */
    boolean canReach(long position) {
        return blocks.isEmpty() || blocks.getFirst().firstPosition() <= position;
    }

    /** Returns the block that contains {@code position} and the rest of its frame, or nothing if the content is invalid. */
    List<Block> readBlocks(long position) throws IOException {
        if (blocks.isEmpty()) {
            try {
                SegmentHeader.decode(
                        ByteBuffer.wrap(input.readNBytes(SegmentHeader.BYTE_COUNT)),
                        Path.of(name.formatObjectName()),
                        leaseId);
            } catch (CorruptSegmentException _) {
                return List.of();
            }
        }
        while (nextPosition <= position) {
            Block frame = readFrame();
            if (frame == null || frame.firstPosition() != nextPosition) {
                return List.of();
            }
            nextPosition = frame.lastPosition() + 1;
            if (position < nextPosition) {
                blocks = CompressedFrame.extractBlocks(leaseId, frame);
            }
        }
        return blocks.stream().filter(block -> block.lastPosition() >= position).toList();
    }

    private @Nullable Block readFrame() throws IOException {
        byte[] header = input.readNBytes(Block.HEADER_BYTES);
        if (header.length < Block.HEADER_BYTES) {
            return null;
        }
        // A damaged length must not allocate more than the object has.
        byte[] payload = input.readNBytes(
                (int) Math.min(Block.peekByteCount(ByteBuffer.wrap(header), 0) - header.length, Integer.MAX_VALUE));
        return CompressedFrame.tryDecode(
                leaseId,
                ByteBuffer.allocate(header.length + payload.length)
                        .put(header)
                        .put(payload)
                        .flip(),
                0);
    }

    @Override
    public void close() throws IOException {
        input.close();
    }
}
