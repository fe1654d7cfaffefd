package com.saltmarsh.receipt.storage;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.saltmarsh.wire.WireFormatException;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The unit of a compressed segment: a {@link Block} whose payload is consecutive blocks in one Zstandard frame. Its
 * checksum has another seed, so it is never mistaken for a block of records, even in a file without a valid header.
 */
final class CompressedFrame {
    /** See journal/receipt-archive.md. */
    private static final int COMPRESSION_LEVEL = 1;

    private static final long CHECKSUM_SALT = 0x5A535444; // "ZSTD"

    private CompressedFrame() {}

    static Block encode(long leaseId, List<Block> blocks) {
        byte[] bytes = Block.concatenateBlocks(blocks);
        var payload = new WireWriter();
        payload.writeInt(bytes.length);
        payload.writeBytes(Zstd.compress(bytes, COMPRESSION_LEVEL));
        long firstPosition = blocks.getFirst().firstPosition();
        long lastPosition = blocks.getLast().lastPosition();
        // A valid block has at least one byte per record.
        while (payload.size() <= lastPosition - firstPosition) {
            payload.writeInt(0);
        }
        return Block.encode(leaseId ^ CHECKSUM_SALT, firstPosition, lastPosition, payload);
    }

    /** Returns the frame at {@code offset}, or null if it is incomplete or fails its checksum. */
    static @Nullable Block tryDecode(long leaseId, ByteBuffer buffer, int offset) {
        return Block.tryDecode(leaseId ^ CHECKSUM_SALT, buffer, offset);
    }

    static List<Block> extractBlocks(long leaseId, Block frame) throws IOException {
        WireReader payload = frame.openPayload();
        try {
            int byteCount = payload.readInt();
            return Block.decodeAll(leaseId, Zstd.decompress(payload.readBytes(), byteCount));
        } catch (ZstdException | WireFormatException exception) {
            throw new IOException(
                    "the frame of leaseId=%d at position=%d is invalid".formatted(leaseId, frame.firstPosition()),
                    exception);
        }
    }
}
