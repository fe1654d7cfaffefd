package com.saltmarsh.admin;

import com.saltmarsh.protocol.model.TokenTable;
import com.saltmarsh.raft.ChecksummedFile;
import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's durable copy of the ledger's token table, for {@link RestoredTokens}. It has no secret, and the gateway never
 * authenticates a caller with it.
 */
public final class TokenCopy {
    static final String FILE_NAME = "token-digests";

    private static final Logger LOG = LoggerFactory.getLogger(TokenCopy.class);
    private static final int FORMAT_VERSION = 1;
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(100);
    private static final Codec<TokenTable> CODEC =
            Codecs.deriveCodec(TokenTable.class).withClusterVersion();

    private final Path file;
    private final NodeTokens tokens;
    private TokenTable storedTokens;
    private TokenTable lastMergedTokens = TokenTable.EMPTY;

    private TokenCopy(Path file, NodeTokens tokens, TokenTable storedTokens) {
        this.file = file;
        this.tokens = tokens;
        this.storedTokens = storedTokens;
    }

    public static TokenCopy open(Path dataDirectory, NodeTokens tokens) throws IOException {
        Path file = dataDirectory.resolve(FILE_NAME);
        if (ChecksummedFile.isIntact(file)) {
            return new TokenCopy(file, tokens, ChecksummedFile.read(file, FORMAT_VERSION, CODEC::read));
        }
        if (Files.exists(file)) {
            LOG.warn("Ignoring the damaged file={}; it is written again from the wallet's tokens", file);
        }
        return new TokenCopy(file, tokens, TokenTable.of(List.of(), TokenMigration.readRevokedDigests(dataDirectory)));
    }

    public void startWriting() {
        TokenThreads.startRepeating("token-copy", WRITE_INTERVAL, this::writeTokens);
    }

    /** Reports the gateway's tokens after an attempt to store them. Blocks. */
    public synchronized TokenService.Report flushTokens() {
        String storageError = "";
        try {
            writeTokens();
        } catch (IOException exception) {
            storageError = "cannot write file=%s: %s".formatted(file, exception.getMessage());
        }
        return new TokenService.Report(tokens.getTable(), storedTokens, storageError);
    }

    /** An unconfirmed table may be a backup's, which must not pass for a copy that has every revocation. */
    private synchronized void writeTokens() throws IOException {
        if (!tokens.getStore().isConfirmed(System.nanoTime())) {
            return;
        }
        TokenTable table = tokens.getTable();
        if (table.equals(lastMergedTokens)) {
            return;
        }
        if (storedTokens.isFromOtherCluster(table)) {
            throw new IOException(
                    "it holds another cluster's tokens; if this gateway has moved to a new cluster, delete it and restart the gateway");
        }
        TokenTable mergedTokens = storedTokens.mergeTable(table);
        if (!mergedTokens.equals(storedTokens)) {
            try {
                ChecksummedFile.write(file, FORMAT_VERSION, output -> CODEC.write(mergedTokens, output));
            } catch (UncheckedIOException exception) {
                throw exception.getCause();
            }
        }
        storedTokens = mergedTokens;
        lastMergedTokens = table;
    }
}
