package com.saltmarsh.receipt.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;

/**
 * The start of a segment file.
 *
 * @param identity the file in which the gateway wrote this header; {@link FileIdentity#NONE} in a backup copy
 * @param hasSuccessor set before any position of the next segment is published, so a log that lacks its later segments
 *     is recognized
 */
record SegmentHeader(int version, long leaseId, FileIdentity identity, boolean hasSuccessor) {
    static final int BYTE_COUNT = 40;

    private static final int MAGIC = 0x534D524C; // "SMRL"
    private static final int PLAIN_VERSION = 2;
    private static final int COMPRESSED_VERSION = 3;
    private static final int CHECKSUM_OFFSET = BYTE_COUNT - Integer.BYTES;

    /** What a rename preserves and a copy does not. Inode numbers alone are reused. */
    record FileIdentity(long inodeNumber, long creationNanos) {
        static final FileIdentity NONE = new FileIdentity(0, 0);

        static FileIdentity read(Path file) throws IOException {
            return new FileIdentity(
                    (Long) Files.getAttribute(file, "unix:ino"),
                    ((FileTime) Files.getAttribute(file, "creationTime")).to(TimeUnit.NANOSECONDS));
        }
    }

    SegmentHeader(long leaseId, FileIdentity identity, boolean hasSuccessor) {
        this(PLAIN_VERSION, leaseId, identity, hasSuccessor);
    }

    /** Returns whether the file holds {@link CompressedFrame}s instead of blocks. */
    boolean isCompressed() {
        return version == COMPRESSED_VERSION;
    }

    SegmentHeader toCompressed(FileIdentity newIdentity) {
        return new SegmentHeader(COMPRESSED_VERSION, leaseId, newIdentity, hasSuccessor);
    }

    /** Returns whether the gateway wrote a {@link LogEnd} marker with each block. */
    boolean hasEndMarker() {
        return version >= 2;
    }

    /** Returns whether the gateway wrote this file, and published no record in a later one. */
    boolean isLastOriginal() {
        return !hasSuccessor && !identity.equals(FileIdentity.NONE);
    }

    static SegmentHeader decode(ByteBuffer bytes, Path file, long leaseId) throws IOException {
        if (bytes.limit() < BYTE_COUNT
                || bytes.getInt() != MAGIC
                || bytes.getInt(CHECKSUM_OFFSET) != computeChecksum(bytes)) {
            throw new CorruptSegmentException(file, 0, "the header is invalid");
        }
        int version = bytes.getInt();
        if (version < 1 || version > COMPRESSED_VERSION) {
            throw new IOException("receipt segment file=%s has version=%d, but this build reads versions 1 to %d"
                    .formatted(file, version, COMPRESSED_VERSION));
        }
        var header = new SegmentHeader(
                version, bytes.getLong(), new FileIdentity(bytes.getLong(), bytes.getLong()), bytes.getInt() != 0);
        if (header.leaseId != leaseId) {
            throw new CorruptSegmentException(file, 0, "it belongs to leaseId=" + header.leaseId);
        }
        return header;
    }

    void write(FileChannel channel) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(BYTE_COUNT)
                .putInt(MAGIC)
                .putInt(version)
                .putLong(leaseId)
                .putLong(identity.inodeNumber())
                .putLong(identity.creationNanos())
                .putInt(hasSuccessor ? 1 : 0);
        FileAccess.writeBytes(channel, 0, bytes.putInt(computeChecksum(bytes)).flip());
    }

    private static int computeChecksum(ByteBuffer bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes.slice(0, CHECKSUM_OFFSET));
        return (int) checksum.getValue();
    }
}
