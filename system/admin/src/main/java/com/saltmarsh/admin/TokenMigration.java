package com.saltmarsh.admin;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.TokenTable;
import com.saltmarsh.raft.ChecksummedFile;
import com.saltmarsh.raft.ClusterIdentity;
import com.saltmarsh.security.PrivateFiles;
import com.saltmarsh.security.TokenFile;
import com.saltmarsh.wire.WireReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits, once, what releases before 0.4.0 kept only in a replica's files: all tokens of 0.1.0, and the edits that 0.2.0
 * and 0.3.0 had not committed. The files are read before the replica opens a port, and only if such a release wrote its data.
 */
public final class TokenMigration {
    /** The first ledger format whose release keeps tokens only in the ledger. */
    private static final int FIRST_FORMAT_WITHOUT_FILE = 4;

    private static final Logger LOG = LoggerFactory.getLogger(TokenMigration.class);

    /** An empty file in each data directory that has nothing to migrate. */
    private static final String MARKER_FILE_NAME = "tokens-in-ledger";

    private static final String REVOCATION_FILE_NAME = "revoked-tokens";
    private static final int REVOCATION_FILE_VERSION = 1;
    private static final Pattern MARK = Pattern.compile("# (added|revoked) (\\p{XDigit}{64})");
    private static final Pattern KNOWN_TOKEN =
            Pattern.compile("# known (\\p{XDigit}{64}) name=(\\S+) scope=(bid|read-only|admin)");

    private final Path dataDirectory;
    private TokenTable fileTokens = TokenTable.EMPTY;

    /** The tokens that a command or a replica added to the file. Another line may be from an outdated copy. */
    private final Set<String> addedDigests = new HashSet<>();

    private boolean isComplete;

    private TokenMigration(Path dataDirectory) {
        this.dataDirectory = dataDirectory;
    }

    public static TokenMigration open(Path dataDirectory, Path secretsDirectory) throws IOException {
        var migration = new TokenMigration(dataDirectory);
        if (Files.exists(dataDirectory.resolve(MARKER_FILE_NAME))) {
            migration.isComplete = true;
        } else if (!ClusterIdentity.exists(dataDirectory)) {
            markComplete(dataDirectory);
            migration.isComplete = true;
        } else {
            migration.fileTokens = TokenTable.of(List.of(), readRevokedDigests(dataDirectory));
            migration.readTokenFile(new TokenFile(secretsDirectory));
        }
        return migration;
    }

    /** Records that the ledger in {@code dataDirectory} needs no token from a file. */
    public static void markComplete(Path dataDirectory) throws IOException {
        PrivateFiles.writeFile(dataDirectory, MARKER_FILE_NAME, "");
    }

    /** The directory may have a marker from a start without a cluster, which an older backup makes untrue. */
    public static void recordRestore(Path dataDirectory, int backupFormatVersion) throws IOException {
        if (backupFormatVersion >= FIRST_FORMAT_WITHOUT_FILE) {
            markComplete(dataDirectory);
        } else {
            Files.deleteIfExists(dataDirectory.resolve(MARKER_FILE_NAME));
            PrivateFiles.syncDirectory(dataDirectory);
        }
    }

    /** Returns the revocations that a replica or a gateway of release 0.3.0 stored in {@code dataDirectory}. */
    static List<String> readRevokedDigests(Path dataDirectory) throws IOException {
        Path file = dataDirectory.resolve(REVOCATION_FILE_NAME);
        return ChecksummedFile.isIntact(file)
                ? ChecksummedFile.read(file, REVOCATION_FILE_VERSION, input -> input.readList(WireReader::readString))
                : List.of();
    }

    private void readTokenFile(TokenFile file) throws IOException {
        if (Files.notExists(file.getPath())) {
            LOG.info("There is no file={}, so no token is migrated from it", file.getPath());
            return;
        }
        TokenTable secretTokens = NodeTokens.createTable(file.readTokens());
        List<TokenTable.Entry> knownTokens = new ArrayList<>();
        List<String> revokedDigests = new ArrayList<>();
        for (String line : Files.readAllLines(file.getPath())) {
            Matcher mark = MARK.matcher(line.strip());
            Matcher knownToken = KNOWN_TOKEN.matcher(line.strip());
            if (mark.matches()) {
                // An added token whose line was deleted by hand is revoked.
                boolean isValid = mark.group(1).equals("added") && secretTokens.hasEntry(mark.group(2));
                (isValid ? addedDigests : revokedDigests).add(mark.group(2));
            } else if (knownToken.matches()) {
                addedDigests.add(knownToken.group(1));
                knownTokens.add(new TokenTable.Entry(knownToken.group(1), knownToken.group(2), knownToken.group(3)));
            }
        }
        fileTokens = fileTokens.mergeTable(secretTokens).mergeTable(TokenTable.of(knownTokens, revokedDigests));
    }

    /** Call it after a read barrier. Its commands have the same effect when they are repeated, also by another replica. */
    void commitTokens(LedgerClient ledgerClient) throws IOException {
        if (isComplete) {
            return;
        }
        if (!fileTokens.entries().isEmpty()) {
            var _ = LedgerClient.awaitProposal(
                    ledgerClient.startProposal(new AdminCommand.InitializeTokens(fileTokens)));
        }
        TokenTable tokens = ledgerClient.readLocalLedger(LedgerView::getTokens);
        if (tokens.equals(TokenTable.EMPTY)) {
            return;
        }
        // The file's line of a token that the ledger has can only lower its scope.
        TokenTable edits = fileTokens.filterEntries(digest -> addedDigests.contains(digest) || tokens.hasEntry(digest));
        var _ = LedgerClient.awaitProposal(ledgerClient.startProposal(new AdminCommand.MergeTokens(edits)));
        markComplete(dataDirectory);
        isComplete = true;
        LOG.info("The ledger has every token; this replica no longer reads the token file");
    }
}
