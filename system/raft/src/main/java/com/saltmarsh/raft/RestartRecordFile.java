package com.saltmarsh.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.saltmarsh.wire.WireFormatException;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The file of a {@link RestartRecord}, in a directory of a memory-backed file system that only this user can access. */
final class RestartRecordFile implements AutoCloseable {
    private static final int FORMAT_VERSION = 1;
    private static final List<String> MEMORY_FILE_SYSTEMS = List.of("tmpfs", "ramfs");
    private static final Set<PosixFilePermission> PERMISSIONS = PosixFilePermissions.fromString("rwx------");

    /** An interrupt would close a file channel. */
    private final RandomAccessFile output;

    RestartRecordFile(Path file) throws IOException {
        this(file, "rw");
    }

    private RestartRecordFile(Path file, String mode) throws IOException {
        output = new RandomAccessFile(file.toFile(), mode);
    }

    /** Opens a {@code file} of the same format on a disk, where each write is synced. */
    static RestartRecordFile openSynced(Path file) throws IOException {
        var result = new RestartRecordFile(file, "rwd");
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
        return result;
    }

    /** Returns the path of a replica's only record, and creates its directory. Throws if the path cannot be trusted. */
    static Path preparePath(Path runtimeDirectory, long clusterId, String address) throws IOException {
        String type = Files.getFileStore(runtimeDirectory).type();
        if (!MEMORY_FILE_SYSTEMS.contains(type)) {
            throw new IOException(
                    "its file system has type=%s, expected one of %s".formatted(type, MEMORY_FILE_SYSTEMS));
        }
        // The property user.name is "?" for a container's user without an entry in /etc/passwd.
        Path probeFile = Files.createTempFile(runtimeDirectory, "saltmarsh-", ".tmp");
        UserPrincipal user = Files.getOwner(probeFile);
        Files.delete(probeFile);
        Path directory = Files.createDirectories(
                runtimeDirectory.resolve("saltmarsh-" + user.getName()),
                PosixFilePermissions.asFileAttribute(PERMISSIONS));
        PosixFileAttributes attributes = Files.readAttributes(directory, PosixFileAttributes.class, NOFOLLOW_LINKS);
        if (!attributes.isDirectory()
                || !attributes.owner().equals(user)
                || !attributes.permissions().equals(PERMISSIONS)) {
            throw new IOException(
                    "%s must be a directory with owner=%s and mode=0700".formatted(directory, user.getName()));
        }
        return directory.resolve(UUID.nameUUIDFromBytes((clusterId + " " + address).getBytes(UTF_8))
                .toString());
    }

    /** Returns null if the file is missing, damaged or of another version. */
    static @Nullable WireReader readContent(Path file) throws IOException {
        try {
            var reader = new WireReader(Files.readAllBytes(file));
            if (reader.readInt() != FORMAT_VERSION) {
                return null;
            }
            byte[] content = reader.readBytes();
            return reader.readLong() == computeChecksum(content) ? new WireReader(content) : null;
        } catch (NoSuchFileException | WireFormatException _) {
            return null;
        }
    }

    /** Replaces the content with one system call. It needs no sync to outlive the process. */
    void writeContent(byte[] content) throws IOException {
        var writer = new WireWriter();
        writer.writeInt(FORMAT_VERSION);
        writer.writeBytes(content);
        writer.writeLong(computeChecksum(content));
        output.seek(0);
        output.write(writer.toByteArray());
    }

    @Override
    public void close() throws IOException {
        output.close();
    }

    private static long computeChecksum(byte[] content) {
        var checksum = new CRC32C();
        checksum.update(content);
        return checksum.getValue();
    }
}
