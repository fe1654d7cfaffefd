package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.wire.WireFormatException;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;

/** The content of a backup file. The file is gzipped, whose trailer detects truncation and corruption. */
public record WalletBackup(long timeMillis, LedgerSnapshot snapshot) {
    private static final String FORMAT_NAME = "saltmarsh-wallet-backup";

    public byte[] encode() throws IOException {
        var content = new WireWriter();
        content.writeString(FORMAT_NAME);
        content.writeInt(LedgerSnapshot.FORMAT_VERSION);
        content.writeLong(timeMillis);
        LedgerSnapshot.CODEC.write(snapshot, content);
        var bytes = new ByteArrayOutputStream();
        try (var output = new FastGzipOutputStream(bytes)) {
            output.write(content.array(), 0, content.size());
        }
        return bytes.toByteArray();
    }

    public static WalletBackup decode(byte[] bytes) throws IOException {
        try (var input = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
            var content = new WireReader(input.readAllBytes());
            if (!content.readString().equals(FORMAT_NAME)) {
                throw new WireFormatException("it does not start with " + FORMAT_NAME);
            }
            content.readFormatVersion(LedgerSnapshot.FORMAT_VERSION);
            return new WalletBackup(content.readLong(), LedgerSnapshot.CODEC.read(content));
        } catch (ZipException | EOFException | WireFormatException exception) {
            throw new IOException(
                    "the file is damaged, truncated or not a wallet backup: " + exception.getMessage(), exception);
        }
    }

    private static final class FastGzipOutputStream extends GZIPOutputStream {
        FastGzipOutputStream(OutputStream output) throws IOException {
            super(output, 64 << 10);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }
}
