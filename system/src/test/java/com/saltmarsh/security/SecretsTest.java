package com.saltmarsh.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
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
    @Timeout(30)
    void rotatesTokensWithoutRestart() throws Exception {
        var file = new TokenFile(directory);
        Token oldToken = file.readTokens().getFirst();
        try (TokenStore store = TokenStore.open(directory)) {
            assertThat(store.authenticate("bearer  " + oldToken.secret())).isEqualTo(oldToken);
            assertThat(store.authenticate("Bearer " + oldToken.secret() + "0")).isNull();
            assertThat(store.authenticate("Bearer ")).isNull();
            assertThat(store.authenticate(oldToken.secret())).isNull();

            Token newToken = file.addToken("exchange-2", Scope.BID);
            file.revokeToken(oldToken.name());
            while (store.authenticate("Bearer " + oldToken.secret()) != null) {
                Thread.sleep(20);
            }
            assertThat(store.authenticate("Bearer " + newToken.secret())).isEqualTo(newToken);
            assertThat(newToken.toString()).doesNotContain(newToken.secret());
        }
    }

    @Test
    void namesMalformedLineWithoutQuotingIt() throws Exception {
        Files.writeString(directory.resolve("tokens"), "saltmarsh-tokens 1\nops owner 0123456789abcdef\n");
        assertThatThrownBy(new TokenFile(directory)::readTokens)
                .hasMessageContaining("line 2")
                .hasMessageNotContaining("0123456789abcdef");
    }
}
