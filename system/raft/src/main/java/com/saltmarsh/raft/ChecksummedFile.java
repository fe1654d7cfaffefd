package com.saltmarsh.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import com.alipay.sofa.jraft.util.Utils;
import com.github.luben.zstd.ZstdIOException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import com.saltmarsh.wire.WireFormatException;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.commons.io.function.Uncheck;

/**
 * A file that is replaced atomically and durably: one Zstandard frame with a checksum, which holds a format version
 * and the content. The content is streamed, so its size has no limit.
 */
public final class ChecksummedFile {
    private static final int COMPRESSION_LEVEL = 1;
    /** Bounds the dirty pages behind which an fdatasync of the Raft log can wait. */
    private static final int SYNC_INTERVAL_BYTES = 1 << 20;

    private ChecksummedFile() {}

    public static void write(Path file, int formatVersion, Consumer<WireWriter> contentWriter) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        try (OutputStream fileOutput = Files.newOutputStream(temporaryFile, CREATE, TRUNCATE_EXISTING, DSYNC);
                var output = new ZstdOutputStreamNoFinalizer(
                        new BufferedOutputStream(fileOutput, SYNC_INTERVAL_BYTES), COMPRESSION_LEVEL)) {
            output.setChecksum(true);
            var writer = new WireWriter((bytes, length) -> Uncheck.run(() -> output.write(bytes, 0, length)));
            writer.writeInt(formatVersion);
            contentWriter.accept(writer);
            writer.flush();
        }
        Utils.atomicMoveFile(temporaryFile.toFile(), file.toAbsolutePath().toFile(), true);
    }

    /** Verifies the whole file before {@code contentReader} sees any of it. */
    public static <T> T read(Path file, int expectedVersion, Function<WireReader, T> contentReader) throws IOException {
        try (InputStream verifiedInput = new ZstdInputStreamNoFinalizer(Files.newInputStream(file));
                InputStream input = new ZstdInputStreamNoFinalizer(Files.newInputStream(file))) {
            verifiedInput.transferTo(OutputStream.nullOutputStream());
            var reader = new WireReader(
                    (bytes, offset, length) -> Uncheck.getAsInt(() -> input.readNBytes(bytes, offset, length)));
            int version = reader.readInt();
            if (version != expectedVersion) {
                throw new IOException(
                        "file=%s has formatVersion=%d, expected %d".formatted(file, version, expectedVersion));
            }
            return contentReader.apply(reader);
        } catch (ZstdIOException | WireFormatException exception) {
            throw new IOException(
                    "file=%s is corrupt or of another version: %s".formatted(file, exception.getMessage()), exception);
        }
    }
}
