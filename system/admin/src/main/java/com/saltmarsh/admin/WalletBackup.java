package com.saltmarsh.admin;

import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.wire.UnknownVersionException;
import com.saltmarsh.wire.WireFormatException;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import org.apache.commons.io.function.Uncheck;

/** The content of a backup file. The file is gzipped, whose trailer detects truncation and corruption. */
public record WalletBackup(long timeMillis, LedgerSnapshot snapshot, List<Path> historyFiles, int formatVersion) {
    private static final String FORMAT_NAME = "saltmarsh-wallet-backup";
    private static final int BUFFER_BYTES = 64 << 10;

    public WalletBackup(long timeMillis, LedgerSnapshot snapshot, List<Path> historyFiles) {
        this(timeMillis, snapshot, historyFiles, snapshot.selectFormatVersion());
    }

    public void write(OutputStream destination) throws IOException {
        // A failure must not write the trailer, so the stream is closed only after success.
        var output = new FastGzipOutputStream(destination);
        var content = new WireWriter((bytes, length) -> Uncheck.run(() -> output.write(bytes, 0, length)));
        content.writeString(FORMAT_NAME);
        content.writeFormatVersion(snapshot.selectFormatVersion());
        content.writeLong(timeMillis);
        LedgerSnapshot.CODEC.write(snapshot, content);
        content.writeInt(historyFiles.size());
        for (Path file : historyFiles) {
            content.writeString(file.getFileName().toString());
            content.writeBytes(Files.readAllBytes(file));
        }
        content.flush();
        output.close();
    }

    /** Verifies and reads {@code file}, and extracts its history files into {@code historyDirectory}. */
    public static WalletBackup read(Path file, Path historyDirectory) throws IOException {
        try (var verifiedInput = new GZIPInputStream(Files.newInputStream(file), BUFFER_BYTES);
                var input = new GZIPInputStream(Files.newInputStream(file), BUFFER_BYTES)) {
            verifiedInput.transferTo(OutputStream.nullOutputStream());
            var content = new WireReader(
                    (bytes, offset, length) -> Uncheck.getAsInt(() -> input.readNBytes(bytes, offset, length)));
            if (!content.readString().equals(FORMAT_NAME)) {
                throw new WireFormatException("it does not start with " + FORMAT_NAME);
            }
            content.readFormatVersion(LedgerSnapshot.FORMAT_VERSION);
            long timeMillis = content.readLong();
            LedgerSnapshot snapshot = LedgerSnapshot.CODEC.read(content);
            List<Path> historyFiles = new ArrayList<>();
            for (int remaining = content.getFormatVersion() >= 2 ? content.readCount() : 0;
                    remaining > 0;
                    remaining--) {
                historyFiles.add(Files.write(
                        historyDirectory.resolve(readFileName(content)),
                        content.readBytes(),
                        StandardOpenOption.CREATE_NEW,
                        StandardOpenOption.DSYNC));
            }
            return new WalletBackup(timeMillis, snapshot, historyFiles, content.getFormatVersion());
        } catch (UnknownVersionException exception) {
            throw new IOException("cannot read the backup: " + exception.getMessage(), exception);
        } catch (ZipException | EOFException | WireFormatException exception) {
            String reason = exception instanceof EOFException ? "unexpected end of file" : exception.getMessage();
            throw new IOException("the file is damaged, truncated or not a wallet backup: " + reason, exception);
        }
    }

    private static String readFileName(WireReader content) {
        String name = content.readString();
        if (!name.matches("[a-z]+-\\d{1,18}")) {
            throw new WireFormatException("fileName=%s is not that of a history file".formatted(name));
        }
        return name;
    }

    private static final class FastGzipOutputStream extends GZIPOutputStream {
        FastGzipOutputStream(OutputStream output) throws IOException {
            super(output, BUFFER_BYTES);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }
}
