package com.saltmarsh.receipt.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * The last position that a gateway synced. A torn write and synced sectors that were lost can have the same bytes, and
 * this tells them apart. Its file is written after each sync and is never synced itself, so it is exact after a crash
 * of the process, and a lower bound after a power loss.
 */
final class SyncWatermark implements Closeable {
    static final String FILE_NAME = "synced-position";
    private static final int BYTE_COUNT = 3 * Long.BYTES;

    private final FileChannel channel;
    private final long leaseId;
    private final ByteBuffer bytes = ByteBuffer.allocateDirect(BYTE_COUNT);

    SyncWatermark(StoreDirectory directory, long leaseId) throws IOException {
        this.leaseId = leaseId;
        channel =
                FileChannel.open(resolveFile(directory, leaseId), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    private static Path resolveFile(StoreDirectory directory, long leaseId) {
        return directory.getLeaseDirectory(leaseId).resolveSibling(FILE_NAME);
    }

    /** Returns 0 unless the file is valid, and {@code leaseId} is the last log that was written in {@code directory}. */
    static long readPosition(StoreDirectory directory, long leaseId) {
        try (FileChannel channel = FileChannel.open(resolveFile(directory, leaseId))) {
            ByteBuffer bytes = FileAccess.readBytes(channel, 0, BYTE_COUNT);
            if (bytes.limit() < BYTE_COUNT || bytes.getLong() != leaseId) {
                return 0;
            }
            long position = bytes.getLong();
            return bytes.getLong() == ~(leaseId ^ position) ? position : 0;
        } catch (IOException _) {
            return 0;
        }
    }

    void writePosition(long position) throws IOException {
        FileAccess.writeBytes(
                channel,
                0,
                bytes.clear()
                        .putLong(leaseId)
                        .putLong(position)
                        .putLong(~(leaseId ^ position))
                        .flip());
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
