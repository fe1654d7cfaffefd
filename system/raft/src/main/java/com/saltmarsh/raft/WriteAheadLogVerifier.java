package com.saltmarsh.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Tells damage in RocksDB's write-ahead log from a last write that a power loss interrupted. RocksDB can only refuse both, or
 * drop everything from the first invalid record.
 *
 * <p>The file has blocks of records, each a masked CRC32C, a 16-bit length, a type and data. A write can span several records.
 */
final class WriteAheadLogVerifier {
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int SECTOR_BYTES = 512;
    private static final int HEADER_BYTES = 7;
    private static final int LENGTH_OFFSET = 4;
    private static final int TYPE_OFFSET = 6;
    private static final byte FULL_TYPE = 1;
    private static final byte FIRST_TYPE = 2;

    private WriteAheadLogVerifier() {}

    /** Accepts an invalid record only if it is truncated or has a sector of zeros, and no later write follows it. */
    static void verifyFile(Path file) throws IOException {
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
        int offset = 0;
        while (isValidRecord(content, offset)) {
            offset = findRecordEnd(content, offset);
            int remainingBytes = BLOCK_BYTES - offset % BLOCK_BYTES;
            offset += remainingBytes < HEADER_BYTES ? remainingBytes : 0;
        }
        if (!isIncomplete(content, offset) || hasLaterWrite(content, offset)) {
            throw new DamagedFileException(file, "the record at offset=%d has a wrong checksum".formatted(offset));
        }
    }

    private static boolean isIncomplete(ByteBuffer content, int offset) {
        int recordEnd = findRecordEnd(content, offset);
        if (recordEnd > content.limit()) {
            return true;
        }
        return IntStream.rangeClosed(offset / SECTOR_BYTES, (recordEnd - 1) / SECTOR_BYTES)
                .anyMatch(sector -> IntStream.range(
                                Math.max(offset, sector * SECTOR_BYTES),
                                Math.min(content.limit(), (sector + 1) * SECTOR_BYTES))
                        .allMatch(index -> content.get(index) == 0));
    }

    private static boolean hasLaterWrite(ByteBuffer content, int offset) {
        return IntStream.range(offset + 1, content.limit() - HEADER_BYTES).anyMatch(start -> {
            byte type = content.get(start + TYPE_OFFSET);
            return (type == FULL_TYPE || type == FIRST_TYPE) && isValidRecord(content, start);
        });
    }

    private static boolean isValidRecord(ByteBuffer content, int offset) {
        int recordEnd = findRecordEnd(content, offset);
        if (recordEnd > content.limit()) {
            return false;
        }
        var checksum = new CRC32C();
        checksum.update(content.slice(offset + TYPE_OFFSET, recordEnd - offset - TYPE_OFFSET));
        return content.getInt(offset) == Integer.rotateRight((int) checksum.getValue(), 15) + 0xa282ead8;
    }

    private static int findRecordEnd(ByteBuffer content, int offset) {
        int dataOffset = offset + HEADER_BYTES;
        return dataOffset > content.limit()
                ? dataOffset
                : dataOffset + Short.toUnsignedInt(content.getShort(offset + LENGTH_OFFSET));
    }
}
