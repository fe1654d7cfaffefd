package com.saltmarsh.security;

import com.saltmarsh.os.FileExchange;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
        writeAtomically(directory, fileName, content, null, null);
    }

    /**
     * Like {@link #writeFile}, but keeps the file's owner, group and permissions, so that its readers keep their access.
     * Returns false, and keeps the file, if it no longer has {@code expectedContent}.
     */
    static boolean rewriteFile(Path directory, String fileName, String expectedContent, String content)
            throws IOException {
        return writeAtomically(
                directory,
                fileName,
                content,
                expectedContent,
                Files.readAttributes(directory.resolve(fileName), PosixFileAttributes.class));
    }

    private static boolean writeAtomically(
            Path directory,
            String fileName,
            String content,
            @Nullable String expectedContent,
            @Nullable PosixFileAttributes attributes)
            throws IOException {
        Path file = directory.resolve(fileName);
        boolean isReplaced = true;
        Path temporaryFile = Files.createTempFile(
                directory,
                fileName,
                ".tmp",
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        try (FileChannel channel =
                FileChannel.open(temporaryFile, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS)) {
            Channels.newOutputStream(channel).write(content.getBytes(StandardCharsets.UTF_8));
            if (attributes != null) {
                copyAttributes(attributes, temporaryFile);
            }
            channel.force(true);
            if (expectedContent == null) {
                Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            } else {
                // The first comparison hides an outdated copy from readers, and is the only one without an exchange.
                isReplaced = Files.readString(file).equals(expectedContent)
                        && replaceIfUnchanged(temporaryFile, file, expectedContent);
            }
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        syncDirectory(directory);
        return isReplaced;
    }

    /** Exchanges the files, and moves the old {@code file} back unless it has {@code expectedContent}. */
    static boolean replaceIfUnchanged(Path temporaryFile, Path file, String expectedContent) throws IOException {
        if (!FileExchange.tryExchangeFiles(temporaryFile, file)) {
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            return true;
        }
        boolean isUnchanged = false;
        try {
            isUnchanged = Files.readString(temporaryFile).equals(expectedContent);
        } finally {
            if (!isUnchanged) {
                Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            }
        }
        return isUnchanged;
    }

    private static void copyAttributes(PosixFileAttributes attributes, Path file) throws IOException {
        PosixFileAttributeView view =
                Files.getFileAttributeView(file, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
        Set<PosixFilePermission> permissions = attributes.permissions();
        try {
            // An owner cannot set a group that it is not in, so it sets only one that grants access.
            if (!view.getOwner().equals(attributes.owner())
                    || (permissions.contains(PosixFilePermission.GROUP_READ)
                            && !permissions.contains(PosixFilePermission.OTHERS_READ))) {
                view.setGroup(attributes.group());
            }
            view.setPermissions(permissions);
            view.setOwner(attributes.owner());
        } catch (FileSystemException exception) {
            throw new IOException(
                    "cannot keep owner=%s and group=%s of a file in %s; run the command as root"
                            .formatted(attributes.owner(), attributes.group(), file.getParent()),
                    exception);
        }
    }

    /** Makes the names in {@code directory} durable. */
    public static void syncDirectory(Path directory) throws IOException {
        try (FileChannel directoryChannel = FileChannel.open(directory)) {
            directoryChannel.force(true);
        }
    }
}
