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
import java.util.zip.GZIPOutputStream;
import org.apache.commons.io.function.Uncheck;
import org.apache.commons.io.output.CloseShieldOutputStream;
import org.apache.commons.io.output.CountingOutputStream;

/** Saves a response body of any size. The target is replaced only by a complete and synced file. */
final class FileDownload {
    private static final int GZIP_BUFFER_BYTES = 64 << 10;

    private FileDownload() {}

    /** Returns the number of bytes written. Only its owner can read the file, unless {@code file} names a descriptor. */
    static long saveStream(InputStream input, Path file, boolean compresses) throws IOException {
        if (OutputPaths.isDescriptor(file)) {
            try (OutputStream output = OutputPaths.openStream(file)) {
                return writeContent(input, output, compresses);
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
            long byteCount = writeContent(input, Channels.newOutputStream(channel), compresses);
            channel.force(true);
            Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
            PrivateFiles.syncDirectory(directory);
            return byteCount;
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    /** Leaves {@code output} open, and returns the number of bytes written to it. */
    private static long writeContent(InputStream input, OutputStream output, boolean compresses) throws IOException {
        var counter = new CountingOutputStream(CloseShieldOutputStream.wrap(output));
        try (OutputStream content = compresses ? new GZIPOutputStream(counter, GZIP_BUFFER_BYTES) : counter) {
            copyStream(input, content);
        }
        return counter.getByteCount();
    }

    static void copyStream(InputStream input, OutputStream output) throws IOException {
        try {
            input.transferTo(output);
        } catch (IOException exception) {
            throw new IOException("the download is incomplete, so repeat it: " + exception.getMessage(), exception);
        }
    }
}
