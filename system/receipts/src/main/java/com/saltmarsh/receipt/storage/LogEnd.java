package com.saltmarsh.receipt.storage;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/**
 * Distinguishes a torn write from a damaged block at the end of a gateway's open segment. Each write ends with a marker
 * and overwrites the previous marker, and zeros follow. A power loss leaves each sector either old or new, so the old
 * marker, or zeros instead of a sector of the last write, show that it was never synced and that none of its bids was
 * sent. A disk that loses synced sectors can leave the same bytes, which only a known later position reveals.
 */
public final class LogEnd {
    static final int MARKER_BYTES = Long.BYTES;
    static final int SECTOR_BYTES = 512;

    /** No block starts with it, because the second half is not a possible length. */
    private static final long MARKER = 0x534D524C_2D454E44L; // "SMRL-END"

    private LogEnd() {}

    public static ByteBuffer appendMarker(ByteBuffer bytes) {
        return ByteBuffer.allocate(bytes.remaining() + MARKER_BYTES)
                .put(bytes.duplicate())
                .putLong(MARKER)
                .flip();
    }

    /** Returns whether {@code file} proves that no synced block starts at {@code offset}, where no valid one does. */
    public static boolean isProven(ByteBuffer file, int offset, long nextPosition, boolean hasEndMarker) {
        if (isMarkerAt(file, offset)) {
            return true;
        }
        if (file.limit() - offset <= Block.HEADER_BYTES) {
            return false; // The file is truncated.
        }
        int paddingOffset = findPaddingOffset(file);
        if (paddingOffset <= offset) {
            return !hasEndMarker || offset % SECTOR_BYTES == 0;
        }
        if (paddingOffset <= offset + Block.HEADER_BYTES) {
            return true; // A part of a marker or of a block header has no records.
        }
        // A damaged length also points into the padding, but leaves the block's marker before it.
        long writeEnd = offset + Block.peekByteCount(file, offset) + MARKER_BYTES;
        return hasEndMarker
                && Block.peekFirstPosition(file, offset) == nextPosition
                && writeEnd <= file.limit()
                && (isMarkerAt(file, paddingOffset - MARKER_BYTES)
                        ? paddingOffset == writeEnd && hasZeroSector(file, offset, paddingOffset)
                        : paddingOffset <= (writeEnd - 1) / SECTOR_BYTES * SECTOR_BYTES);
    }

    private static boolean hasZeroSector(ByteBuffer file, int fromOffset, int toOffset) {
        return IntStream.range(Math.ceilDiv(fromOffset + MARKER_BYTES, SECTOR_BYTES), toOffset / SECTOR_BYTES)
                .anyMatch(sector -> findPaddingOffset(file.slice(sector * SECTOR_BYTES, SECTOR_BYTES)) == 0);
    }

    /** Returns the offset from which {@code file} has only zeros. */
    static int findPaddingOffset(ByteBuffer file) {
        int offset = file.limit();
        while (offset > 0 && file.get(offset - 1) == 0) {
            offset--;
        }
        return offset;
    }

    private static boolean isMarkerAt(ByteBuffer file, int offset) {
        return offset + MARKER_BYTES <= file.limit() && file.getLong(offset) == MARKER;
    }
}
