package com.saltmarsh.receipt.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The directory of a {@link ReceiptStore}: its file names and its free space. Any thread may call any method. */
public final class StoreDirectory {
    private static final String TEMPORARY_SUFFIX = ".tmp";
    private static final String TEMPORARY_PREFIX = "segment-";

    private static final Pattern LEASE_DIRECTORY_NAME = Pattern.compile("lease-(\\d{1,18})");
    private static final Pattern CHANGE_FILE_NAME = Pattern.compile("[a-z]+(-\\p{XDigit}{1,16}){2}");

    private final Map<String, ChangeFile> changeFiles = new ConcurrentHashMap<>();
    private final Path directory;
    private final long reservedBytes;
    private final MembershipFiles membershipFiles;

    private StoreDirectory(Path directory, long reservedBytes) {
        this.directory = directory;
        this.reservedBytes = reservedBytes;
        membershipFiles = new MembershipFiles(directory);
    }

    /** Creates {@code directory} if necessary, and deletes the temporary files of an earlier process. */
    static StoreDirectory open(Path directory, long reservedBytes) throws IOException {
        FileAccess.createDirectory(directory);
        for (Path file : FileAccess.listFiles(directory)) {
            if (file.getFileName().toString().startsWith(TEMPORARY_PREFIX)) {
                Files.delete(file);
            }
        }
        return new StoreDirectory(directory, reservedBytes);
    }

    /** Returns every lease of which this store has ever held records: pruning leaves a lease's directory. */
    public List<Long> listLeaseIds() throws IOException {
        return FileAccess.listFiles(directory).stream()
                .map(path -> LEASE_DIRECTORY_NAME.matcher(path.getFileName().toString()))
                .filter(Matcher::matches)
                .map(name -> Long.parseLong(name.group(1)))
                .toList();
    }

    Path getLeaseDirectory(long leaseId) {
        return directory.resolve("lease-" + leaseId);
    }

    /** Creates an empty open segment file with a durable name. */
    Path createFile(long leaseId) throws IOException {
        Path leaseDirectory = getLeaseDirectory(leaseId);
        // An earlier attempt can have created the directory without syncing its name.
        FileAccess.createDirectory(leaseDirectory);
        Path file = Files.createTempFile(leaseDirectory, "", Segment.OPEN_SUFFIX);
        FileAccess.syncDirectory(leaseDirectory);
        return file;
    }

    /** Creates a file for up to one segment, which the caller deletes or moves. It may use half of the reserve. */
    Path createTemporaryFile() throws IOException {
        long freeBytes = getFreeBytes();
        if (freeBytes < reservedBytes / 2) {
            throw new IOException("directory=%s has freeBytes=%d, and a temporary file needs %d"
                    .formatted(directory, freeBytes, reservedBytes / 2));
        }
        return createEmptyFile();
    }

    /** Creates a temporary file, even if the disk is almost full. */
    Path createEmptyFile() throws IOException {
        return Files.createTempFile(directory, TEMPORARY_PREFIX, TEMPORARY_SUFFIX);
    }

    public long getFreeBytes() {
        return directory.toFile().getUsableSpace();
    }

    /** Returns whether the disk has space for a log's current and next segments, and syncs a new file. */
    public boolean probeDisk() {
        if (getFreeBytes() < 2L * Segment.MAX_BYTES) {
            return false;
        }
        try (FileChannel channel = FileChannel.open(
                directory.resolve("probe"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE,
                StandardOpenOption.SYNC,
                StandardOpenOption.DELETE_ON_CLOSE)) {
            FileAccess.writeBytes(channel, 0, ByteBuffer.allocate(LogEnd.SECTOR_BYTES));
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    public MembershipFiles getMembershipFiles() {
        return membershipFiles;
    }

    public ChangeFile getChangeFile(String fileName) throws IOException {
        if (!CHANGE_FILE_NAME.matcher(fileName).matches()) {
            throw new IOException("fileName=%s must match %s".formatted(fileName, CHANGE_FILE_NAME));
        }
        return changeFiles.computeIfAbsent(fileName, _ -> new ChangeFile(this, directory.resolve(fileName)));
    }

    void syncNames() throws IOException {
        FileAccess.syncDirectory(directory);
    }

    void requireSpaceForCopies() throws IOException {
        long freeBytes = getFreeBytes();
        if (freeBytes < reservedBytes) {
            throw new IOException("directory=%s has freeBytes=%d, below the reservedBytes=%d that copies may not use"
                    .formatted(directory, freeBytes, reservedBytes));
        }
    }

    @Override
    public String toString() {
        return directory.toString();
    }
}
