package com.saltmarsh.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.alipay.sofa.jraft.util.Utils;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** A file that is replaced atomically and durably: format version, CRC32C of the content, content. */
final class ChecksummedFile {
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    /** Bounds the dirty pages behind which an fdatasync of the Raft log can wait. */
    private static final int SYNC_INTERVAL_BYTES = 1 << 20;

    private ChecksummedFile() {}

    static void write(Path file, int formatVersion, byte[] content) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        try (FileChannel channel = FileChannel.open(temporaryFile, CREATE, TRUNCATE_EXISTING, WRITE)) {
            OutputStream output = Channels.newOutputStream(channel);
            output.write(ByteBuffer.allocate(HEADER_BYTES)
                    .putInt(formatVersion)
                    .putInt(computeChecksum(content))
                    .array());
            for (int offset = 0; offset < content.length; offset += SYNC_INTERVAL_BYTES) {
                output.write(content, offset, Math.min(SYNC_INTERVAL_BYTES, content.length - offset));
                channel.force(false);
            }
            channel.force(true);
        }
        Utils.atomicMoveFile(temporaryFile.toFile(), file.toAbsolutePath().toFile(), true);
    }

    static byte[] read(Path file, int expectedVersion) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            ByteBuffer header = ByteBuffer.wrap(input.readNBytes(HEADER_BYTES));
            byte[] content = input.readAllBytes();
            if (header.remaining() < HEADER_BYTES || header.getInt(Integer.BYTES) != computeChecksum(content)) {
                throw new IOException("file=%s is corrupt: its checksum does not match".formatted(file));
            }
            if (header.getInt(0) != expectedVersion) {
                throw new IOException(
                        "file=%s has formatVersion=%d, expected %d".formatted(file, header.getInt(0), expectedVersion));
            }
            return content;
        }
    }

    private static int computeChecksum(byte[] content) {
        var checksum = new CRC32C();
        checksum.update(content);
        return (int) checksum.getValue();
    }
}
