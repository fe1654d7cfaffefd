package com.saltmarsh.security;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;

/** Creates files and directories that only their owner can access, whatever the umask. */
public final class PrivateFiles {
    private PrivateFiles() {}

    /** Creates {@code directory} durably, and returns it. An existing directory keeps its permissions. */
    public static Path createDirectory(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            List<Path> newDirectories = Stream.iterate(directory.toAbsolutePath(), Files::notExists, Path::getParent)
                    .toList();
            Files.createDirectories(directory);
            Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
            for (Path newDirectory : newDirectories) {
                syncDirectory(newDirectory.resolve(".."));
            }
        }
        return directory;
    }

    /** Replaces a file atomically and durably. */
    public static void writeFile(Path directory, String fileName, String content) throws IOException {
        Path temporaryFile = Files.createTempFile(
                directory,
                fileName,
                ".tmp",
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        try (FileChannel channel =
                FileChannel.open(temporaryFile, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS)) {
            Channels.newOutputStream(channel).write(content.getBytes(StandardCharsets.UTF_8));
            channel.force(true);
            Files.move(temporaryFile, directory.resolve(fileName), StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        syncDirectory(directory);
    }

    /** Makes the names in {@code directory} durable. */
    public static void syncDirectory(Path directory) throws IOException {
        try (FileChannel directoryChannel = FileChannel.open(directory)) {
            directoryChannel.force(true);
        }
    }
}
