package com.saltmarsh.cli;

import com.saltmarsh.os.FileDescriptors;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import org.apache.commons.io.output.CloseShieldOutputStream;
import org.apache.commons.io.output.ProxyOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Opens output paths. One that names a file descriptor, such as {@code /dev/stdout}, must not be truncated or replaced,
 * because the shell may have opened its file for appending.
 */
final class OutputPaths {
    private static final Path STANDARD_OUTPUT = Path.of("/proc/self/fd/1");

    private OutputPaths() {}

    static boolean isDescriptor(Path path) throws IOException {
        return findDescriptorLink(path) != null;
    }

    static boolean isStandardOutput(Path path) throws IOException {
        return isDescriptor(path) && Files.isSameFile(path, STANDARD_OUTPUT);
    }

    /** Appends if {@code path} names a file descriptor, and otherwise creates or truncates the file. */
    static OutputStream openStream(Path path) throws IOException {
        Path link = findDescriptorLink(path);
        if (link == null) {
            return Files.newOutputStream(path);
        }
        if (isStandardOutput(path)) {
            return CloseShieldOutputStream.wrap(new FileOutputStream(FileDescriptor.out));
        }
        // The link's permissions are the descriptor's access mode, which opening the link does not check.
        if (!Files.getPosixFilePermissions(link, LinkOption.NOFOLLOW_LINKS).contains(PosixFilePermission.OWNER_WRITE)) {
            throw new IOException(path + ": the file descriptor is not open for writing");
        }
        int descriptor = Integer.parseInt(link.getFileName().toString());
        Path ownLink = STANDARD_OUTPUT.resolveSibling(link.getFileName());
        boolean isOwnDescriptor = Files.exists(ownLink) && Files.isSameFile(link, ownLink);
        return new ProxyOutputStream(Files.newOutputStream(link, StandardOpenOption.APPEND)) {
            @Override
            public void close() throws IOException {
                super.close();
                // The reopened file has its own offset, so the shell's next write would overwrite the output.
                if (isOwnDescriptor) {
                    FileDescriptors.seekToEnd(descriptor);
                }
            }
        };
    }

    /** Returns the entry of {@code /proc/PID/fd} that {@code path} resolves through, or null. */
    private static @Nullable Path findDescriptorLink(Path path) throws IOException {
        Path link = path.toAbsolutePath();
        // Files.exists is false for a cycle of links.
        while (Files.isSymbolicLink(link) && Files.exists(link)) {
            Path directory = link.resolveSibling(".").toRealPath();
            if (directory.startsWith("/proc") && directory.endsWith("fd")) {
                return link;
            }
            link = directory.resolve(Files.readSymbolicLink(link));
        }
        return null;
    }
}
