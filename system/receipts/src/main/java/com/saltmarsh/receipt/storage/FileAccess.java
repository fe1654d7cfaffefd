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

    /** Writes {@code blocks} in pieces of about {@link Segment#CHUNK_BYTES}. */
    static void writeBlocks(FileChannel channel, long offset, List<Block> blocks) throws IOException {
        long pieceOffset = offset;
        int pieceBytes = 0;
        int firstIndex = 0;
        for (int endIndex = 1; endIndex <= blocks.size(); endIndex++) {
            pieceBytes += blocks.get(endIndex - 1).getByteCount();
            if (endIndex == blocks.size() || pieceBytes + blocks.get(endIndex).getByteCount() > Segment.CHUNK_BYTES) {
                writeBytes(
                        channel,
                        pieceOffset,
                        ByteBuffer.wrap(Block.concatenateBlocks(blocks.subList(firstIndex, endIndex))));
                pieceOffset += pieceBytes;
                pieceBytes = 0;
                firstIndex = endIndex;
            }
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
