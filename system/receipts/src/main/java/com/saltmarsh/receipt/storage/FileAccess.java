package com.saltmarsh.receipt.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Complete positional reads and writes, and durable directory changes. */
final class FileAccess {
    private FileAccess() {}

    /** Reads {@code byteCount} bytes, or fewer at the end of the file. */
    static ByteBuffer readBytes(FileChannel channel, long offset, long byteCount) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(Math.toIntExact(byteCount));
        while (buffer.hasRemaining()) {
            if (channel.read(buffer, offset + buffer.position()) < 0) {
                break;
            }
        }
        return buffer.flip();
    }

    static void writeBytes(FileChannel channel, long offset, ByteBuffer bytes) throws IOException {
        ByteBuffer remaining = bytes.slice();
        while (remaining.hasRemaining()) {
            channel.write(remaining, offset + remaining.position());
        }
    }

    static void createDirectory(Path directory) throws IOException {
        Files.createDirectories(directory);
        syncDirectory(directory.resolve(".."));
    }

    static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }

    static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.sorted().toList();
        }
    }
}
