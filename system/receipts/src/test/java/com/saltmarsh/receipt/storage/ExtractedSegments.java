package com.saltmarsh.receipt.storage;

import com.saltmarsh.receipt.storage.SegmentHeader.FileIdentity;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;

/** Receipt segments from an archive, whose extraction changed their inode numbers and creation times. */
public final class ExtractedSegments {
    private ExtractedSegments() {}

    /** Makes the segments that the gateway in {@code dataDirectory} wrote originals again, as in an upgrade in place. */
    public static void restoreIdentities(Path dataDirectory) throws IOException {
        try (Stream<Path> files = Files.walk(dataDirectory.resolve("receipts"))) {
            for (Path file : files.filter(
                            path -> path.getParent().getFileName().toString().startsWith("lease-"))
                    .toList()) {
                long leaseId =
                        Long.parseLong(file.getParent().getFileName().toString().substring("lease-".length()));
                try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                    SegmentHeader header = SegmentHeader.decode(
                            FileAccess.readBytes(channel, 0, SegmentHeader.BYTE_COUNT), file, leaseId);
                    if (!header.identity().equals(FileIdentity.NONE)) {
                        new SegmentHeader(header.version(), leaseId, FileIdentity.read(file), header.hasSuccessor())
                                .write(channel);
                    }
                }
            }
        }
    }
}
