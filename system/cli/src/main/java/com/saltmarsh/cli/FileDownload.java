package com.saltmarsh.cli;

import com.saltmarsh.security.PrivateFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import org.apache.commons.io.function.Uncheck;

/** Saves a response body of any size. The target is replaced only by a complete and synced file. */
final class FileDownload {
    private FileDownload() {}

    /** Returns the number of bytes written. Only its owner can read the file, unless {@code file} names a descriptor. */
    static long saveStream(InputStream input, Path file) throws IOException {
        if (OutputPaths.isDescriptor(file)) {
            try (OutputStream output = OutputPaths.openStream(file)) {
                return copyStream(input, output);
            }
        }
        boolean isPresent = Files.exists(file);
        if (isPresent && !Files.isRegularFile(file)) {
            throw new IOException(file + ": not a regular file");
        }
        Path target = isPresent ? file.toRealPath() : file.toAbsolutePath();
        Path directory = target.resolveSibling(".").toRealPath();
        Path temporaryFile = Files.createTempFile(directory, ".saltmarsh-", ".partial");
        // SIGINT and SIGTERM run no finally block.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> Uncheck.accept(Files::deleteIfExists, temporaryFile)));
        try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
            long byteCount = copyStream(input, Channels.newOutputStream(channel));
            channel.force(true);
            Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
            PrivateFiles.syncDirectory(directory);
            return byteCount;
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    static long copyStream(InputStream input, OutputStream output) throws IOException {
        try {
            return input.transferTo(output);
        } catch (IOException exception) {
            throw new IOException("the download is incomplete, so repeat it: " + exception.getMessage(), exception);
        }
    }
}
