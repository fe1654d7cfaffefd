package com.saltmarsh.receipt.storage;

import com.saltmarsh.protocol.model.Extent;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Where a reader gets the blocks of logs. */
public interface BlockSource {
    /** Reads the block that contains {@code position}, and enough following blocks for one network transfer. */
    List<Block> readBlocks(long leaseId, long position) throws IOException;

    /** Throws unless {@code other} has the same blocks in {@code extent}, which starts and ends with a block. */
    default void requireSameBlocks(BlockSource other, Extent extent) throws IOException {
        Deque<Block> otherBlocks = new ArrayDeque<>();
        long position = extent.firstPosition();
        while (position <= extent.lastPosition()) {
            for (Block block : readBlocks(extent.leaseId(), position)) {
                if (position > extent.lastPosition()) {
                    return;
                }
                if (otherBlocks.isEmpty()) {
                    otherBlocks.addAll(other.readBlocks(extent.leaseId(), position));
                }
                if (!block.equals(otherBlocks.removeFirst())) {
                    throw new IOException(
                            "the copies of leaseId=%d differ at position=%d".formatted(extent.leaseId(), position));
                }
                position = block.lastPosition() + 1;
            }
        }
    }
}
