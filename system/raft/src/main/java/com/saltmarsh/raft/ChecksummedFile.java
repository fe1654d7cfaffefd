package com.saltmarsh.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import com.alipay.sofa.jraft.util.Utils;
import com.github.luben.zstd.ZstdIOException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import com.saltmarsh.wire.UnknownVersionException;
import com.saltmarsh.wire.WireFormatException;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.io.BufferedOutputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.commons.io.function.IOBiFunction;
import org.apache.commons.io.function.Uncheck;
import org.apache.commons.io.input.CloseShieldInputStream;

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
        return readAnyVersion(file, (version, reader) -> {
            if (version != expectedVersion) {
                throw new IOException(
                        "file=%s has formatVersion=%d, expected %d".formatted(file, version, expectedVersion));
            }
            return contentReader.apply(reader);
        });
    }

    /** Returns false if {@code file} is missing, unreadable or damaged. */
    public static boolean isIntact(Path file) {
        try {
            return readAnyVersion(file, (_, _) -> true);
        } catch (IOException _) {
            return false;
        }
    }

    /** Like {@link #read}, but passes the format version to {@code contentReader}. */
    public static <T> T readAnyVersion(Path file, IOBiFunction<Integer, WireReader, T> contentReader)
            throws IOException {
        // Both passes use one descriptor, because a repair can replace the file between them.
        try (var source = new RandomAccessFile(file.toFile(), "r");
                var fileInput = new FileInputStream(source.getFD())) {
            try (var input = new ZstdInputStreamNoFinalizer(CloseShieldInputStream.wrap(fileInput))) {
                input.transferTo(OutputStream.nullOutputStream());
            }
            source.seek(0);
            try (var input = new ZstdInputStreamNoFinalizer(fileInput)) {
                var reader = new WireReader(
                        (bytes, offset, length) -> Uncheck.getAsInt(() -> input.readNBytes(bytes, offset, length)));
                return contentReader.apply(reader.readInt(), reader);
            } catch (UncheckedIOException exception) {
                throw exception.getCause();
            }
        } catch (UnknownVersionException exception) {
            throw new IOException("cannot read file=%s: %s".formatted(file, exception.getMessage()), exception);
        } catch (ZstdIOException | WireFormatException exception) {
            throw new DamagedFileException(file, exception);
        }
    }
}
