package com.saltmarsh.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretsTest {
    @TempDir
    Path directory;

    @BeforeEach
    void createSecrets() throws Exception {
        assertThat(SecretsDirectory.initialize(directory)).isTrue();
    }

    @Test
    void createsFilesForTheOwnerOnly() throws Exception {
        try (var files = Files.list(directory)) {
            assertThat(files)
                    .hasSize(4)
                    .allSatisfy(file -> assertThat(Files.getPosixFilePermissions(file))
                            .isEqualTo(PosixFilePermissions.fromString("rw-------")));
        }
    }

    @Test
    void neverOverwritesFiles() throws Exception {
        var tokens = new TokenFile(directory).readTokens();
        assertThat(SecretsDirectory.initialize(directory)).isFalse();
        Files.delete(directory.resolve("node.pem"));
        assertThatThrownBy(() -> SecretsDirectory.initialize(directory)).hasMessageContaining("lacks [node.pem]");
        assertThat(new TokenFile(directory).readTokens()).isEqualTo(tokens);
    }

    @Test
    void createsNoTokensBesideExistingCertificates() throws Exception {
        Files.delete(directory.resolve("tokens"));

        assertThat(SecretsDirectory.initialize(directory)).isFalse();

        assertThat(directory.resolve("tokens")).doesNotExist();
    }

    @Test
    void keepsTokensThatTheOperatorSupplied(@TempDir Path newDirectory) throws Exception {
        Files.copy(directory.resolve("tokens"), newDirectory.resolve("tokens"));

        assertThat(SecretsDirectory.initialize(newDirectory)).isTrue();

        assertThat(newDirectory.resolve("tokens")).hasSameTextualContentAs(directory.resolve("tokens"));
    }

    @Test
    void confirmsTokensUntilTheLatestExpiry() {
        var store = new TokenStore();
        long nowNanos = System.nanoTime();
        assertThat(store.isConfirmed(nowNanos)).isFalse();

        store.extendLease(nowNanos + 100);
        store.extendLease(nowNanos + 10);

        assertThat(store.isConfirmed(nowNanos + 99)).isTrue();
        assertThat(store.isConfirmed(nowNanos + 100)).isFalse();
    }

    @Test
    void authenticatesOnlyTheExactSecret() throws Exception {
        var tokens = new TokenFile(directory).readTokens();
        Token token = tokens.getFirst();
        var store = new TokenStore(tokens);

        assertThat(store.authenticate("bearer  " + token.secret())).isEqualTo(token);
        assertThat(store.authenticate("Bearer " + token.secret())).isEqualTo(token);
        assertThat(store.authenticate("Bearer " + token.secret() + "0")).isNull();
        assertThat(store.authenticate("Bearer ")).isNull();
        assertThat(store.authenticate(token.secret())).isNull();
        assertThat(token.toString()).doesNotContain(token.secret());
    }

    @Test
    void namesMalformedLineWithoutQuotingIt() throws Exception {
        Files.writeString(directory.resolve("tokens"), "saltmarsh-tokens 1\nops owner 0123456789abcdef\n");
        assertThatThrownBy(new TokenFile(directory)::readTokens)
                .hasMessageContaining("line 2")
                .hasMessageNotContaining("0123456789abcdef");
    }
}
