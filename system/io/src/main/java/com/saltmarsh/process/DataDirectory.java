package com.saltmarsh.process;

import com.saltmarsh.security.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * A node's exclusive use of its data directory. The operating system releases the lock when the process ends, so the
 * file {@code pid} is valid exactly while the file {@code lock} is locked.
 */
public final class DataDirectory implements AutoCloseable {
    private static final String LOCK_FILE = "lock";
    private static final String PID_FILE = "pid";
    private static final int LOCK_ATTEMPTS = 50;
    private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final FileChannel lockChannel;

    private DataDirectory(FileChannel lockChannel) {
        this.lockChannel = lockChannel;
    }

    /** Creates {@code directory} if necessary, locks it, and writes this process's pid there. */
    public static DataDirectory lock(Path directory) throws IOException {
        PrivateFiles.createDirectory(directory);
        FileChannel channel =
                FileChannel.open(directory.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        // A killed predecessor or a call of findRunningPid can hold the lock briefly.
        for (int attempt = 1; channel.tryLock() == null; attempt++) {
            if (attempt == LOCK_ATTEMPTS) {
                channel.close();
                throw new IOException("data directory %s is in use by the process with pid=%d"
                        .formatted(directory, readPid(directory)));
            }
            LockSupport.parkNanos(RETRY_INTERVAL_NANOS);
        }
        writePid(directory);
        return new DataDirectory(channel);
    }

    /** Overwriting needs no free space. A node must start on a full disk, because only it deletes its pruned receipts. */
    private static void writePid(Path directory) throws IOException {
        String line = ProcessHandle.current().pid() + "\n";
        try (FileChannel channel = FileChannel.open(directory.resolve(PID_FILE), StandardOpenOption.WRITE)) {
            channel.write(StandardCharsets.US_ASCII.encode(line));
            channel.truncate(line.length());
        } catch (NoSuchFileException _) {
            Path temporaryFile = Files.writeString(directory.resolve(PID_FILE + ".tmp"), line);
            Files.move(temporaryFile, directory.resolve(PID_FILE), StandardCopyOption.ATOMIC_MOVE);
        }
    }

    /** Returns the pid of the other process that has locked {@code directory}, if there is one. */
    public static OptionalLong findRunningPid(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory.resolve(LOCK_FILE))) {
            boolean isLocked = channel.tryLock(0, Long.MAX_VALUE, true) == null;
            return isLocked ? OptionalLong.of(readPid(directory)) : OptionalLong.empty();
        } catch (NoSuchFileException _) {
            return OptionalLong.empty();
        }
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
    }

    private static long readPid(Path directory) throws IOException {
        return Long.parseLong(Files.readString(directory.resolve(PID_FILE))
                .lines()
                .findFirst()
                .orElse(""));
    }
}
