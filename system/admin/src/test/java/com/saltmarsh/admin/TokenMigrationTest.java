package com.saltmarsh.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.TokenTable;
import com.saltmarsh.raft.ChecksummedFile;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.Token;
import com.saltmarsh.security.TokenFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts a replica on the files of earlier releases. */
class TokenMigrationTest {
    private final InMemoryWallet wallet = new InMemoryWallet();
    private final Token admin = Token.generate("admin", Scope.ADMIN);
    private final Token bid = Token.generate("bid", Scope.BID);
    private final Token agency = Token.generate("agency", Scope.ADMIN);

    @TempDir
    private Path dataDirectory;

    @TempDir
    private Path secretsDirectory;

    @BeforeEach
    void createOldDataDirectory() throws IOException {
        Files.createFile(dataDirectory.resolve("cluster-id"));
    }

    @Test
    void commitsTheFileOfLedgerWithoutTokensAndNeverReadsItAgain() throws IOException {
        new TokenFile(secretsDirectory).writeTokens(List.of(admin, bid));
        // This process ends before it reaches a quorum.
        var _ = TokenMigration.open(dataDirectory, secretsDirectory);

        startReplica();
        assertThat(listTokens()).containsExactly("admin admin", "bid bid");

        Files.writeString(secretsDirectory.resolve("tokens"), "malformed");
        startReplica();
        assertThat(listTokens()).containsExactly("admin admin", "bid bid");
    }

    @Test
    void commitsUncommittedEditsButNoLineOfOutdatedCopy() throws IOException {
        Token deleted = Token.generate("deleted", Scope.BID);
        Token added = Token.generate("added", Scope.BID);
        initializeLedger(admin, bid, agency, deleted);
        Files.write(
                secretsDirectory.resolve("tokens"),
                List.of(
                        "saltmarsh-tokens 2 revision-id=1",
                        "admin admin " + admin.secret(),
                        "agency read-only " + agency.secret(),
                        "added bid " + added.secret(),
                        "outdated admin 0123456789abcdef",
                        "# added " + added.getDigest(),
                        "# added " + deleted.getDigest(),
                        "# revoked " + bid.getDigest(),
                        "# known %s name=viewer scope=read-only".formatted(Token.computeDigest("viewer"))));

        startReplica();

        assertThat(listTokens()).containsExactly("admin admin", "agency read-only", "added bid", "viewer read-only");
    }

    @Test
    void revivesNoRevokedTokenFromTheOriginalFile() throws IOException {
        initializeLedger(admin, bid);
        wallet.applyCommand(new AdminCommand.RevokeToken("bid", 0));
        new TokenFile(secretsDirectory).writeTokens(List.of(admin, bid));

        startReplica();

        assertThat(listTokens()).containsExactly("admin admin");
    }

    @Test
    void keepsTheRevocationsInTheDataDirectoryOfReplicaAndGateway() throws IOException {
        initializeLedger(admin, bid);
        ChecksummedFile.write(
                dataDirectory.resolve("revoked-tokens"),
                1,
                output -> output.writeList(List.of(bid.getDigest()), (digest, writer) -> writer.writeString(digest)));

        startReplica();

        assertThat(listTokens()).containsExactly("admin admin");
        assertThat(TokenCopy.open(dataDirectory, new NodeTokens())
                        .flushTokens()
                        .storedTokens()
                        .revokedDigests())
                .containsExactly(bid.getDigest());
    }

    @Test
    void readsNoFileOnReplicaThatStartedWithAnEmptyDisk() throws IOException {
        Files.delete(dataDirectory.resolve("cluster-id"));
        new TokenFile(secretsDirectory).writeTokens(List.of(admin));

        startReplica();
        createOldDataDirectory();
        startReplica();

        assertThat(listTokens()).isEmpty();
    }

    @Test
    void readsTheFileAfterOldBackupIsRestoredIntoUsedDirectory() throws IOException {
        new TokenFile(secretsDirectory).writeTokens(List.of(admin));
        TokenMigration.markComplete(dataDirectory);

        TokenMigration.recordRestore(dataDirectory, 1);
        startReplica();

        assertThat(listTokens()).containsExactly("admin admin");
    }

    private void initializeLedger(Token... tokens) {
        wallet.applyCommand(new AdminCommand.InitializeTokens(NodeTokens.createTable(List.of(tokens))));
    }

    private void startReplica() throws IOException {
        TokenMigration.open(dataDirectory, secretsDirectory).commitTokens(new LedgerClient(wallet));
    }

    private List<String> listTokens() {
        TokenTable tokens = wallet.readLedger(LedgerView::getTokens).join();
        return tokens.entries().stream()
                .map(token -> token.name() + " " + token.scope())
                .toList();
    }
}
