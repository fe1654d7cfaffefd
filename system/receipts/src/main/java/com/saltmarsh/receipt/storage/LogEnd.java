package com.saltmarsh.receipt.storage;

import java.nio.ByteBuffer;

/**
 * Distinguishes a torn write from a damaged block at the end of a gateway's open segment. Each write ends with a marker
 * and overwrites the previous marker, and zeros follow. A power loss leaves each sector either old or new, so the old
 * marker proves that the write was never synced and that none of its bids was sent. Zeros instead of the new one prove
 * nothing: synced sectors that a disk has lost look the same.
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
        // A file of version 1 never has better evidence.
        return hasEndMarker ? isMarkerAt(file, offset) : mayBeTorn(file, offset, nextPosition, false);
    }

    /** Returns whether the bytes from {@code offset} on look like a write that lacks its last sectors. */
    static boolean mayBeTorn(ByteBuffer file, int offset, long nextPosition, boolean hasEndMarker) {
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
                && paddingOffset <= (writeEnd - 1) / SECTOR_BYTES * SECTOR_BYTES
                && !isMarkerAt(file, paddingOffset - MARKER_BYTES);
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
