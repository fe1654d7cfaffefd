package com.saltmarsh.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    void keepsOwnerGroupAndPermissionsOfEditedTokenFile() throws Exception {
        Path file = directory.resolve("tokens");
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r-----"));
        if (Files.getAttribute(file, "unix:uid").equals(0)) {
            // Only root can change an owner.
            Files.setAttribute(file, "unix:uid", 1234);
            Files.setAttribute(file, "unix:gid", 5678);
        }
        var expectedAttributes = Files.readAttributes(file, "unix:uid,gid,mode");

        new TokenFile(directory).revokeToken("bid");

        assertThat(Files.readAttributes(file, "unix:uid,gid,mode")).isEqualTo(expectedAttributes);
        assertThat(new TokenFile(directory).readTokens()).map(Token::name).containsExactly("read-only", "admin");
    }

    @Test
    void keepsHandEditMadeDuringUpdate() throws Exception {
        var file = new TokenFile(directory);
        Token newToken = TokenFile.generateToken("exchange", Scope.BID);

        file.updateContent(content -> {
            try {
                Path path = directory.resolve("tokens");
                Files.writeString(path, Files.readString(path).replaceAll("(?m)^admin .*\n", ""));
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
            content.tokens().add(newToken);
        });

        assertThat(file.readTokens()).map(Token::name).containsExactly("bid", "read-only", "exchange");
    }

    @Test
    void restoresHandEditMadeAfterFirstComparison() throws Exception {
        Path file = Files.writeString(directory.resolve("tokens"), "edited");
        Path temporaryFile = Files.writeString(directory.resolve("tokens.tmp"), "updated");

        assertThat(PrivateFiles.replaceIfUnchanged(temporaryFile, file, "original"))
                .isFalse();

        assertThat(file).hasContent("edited");
    }

    @Test
    @ExpectedToFail("An editor takes no lock, and its descriptor refers to the replaced file")
    void keepsHandEditThroughDescriptorOpenedBeforeUpdate() throws Exception {
        var file = new TokenFile(directory);
        try (var writer = Files.newBufferedWriter(directory.resolve("tokens"), StandardOpenOption.APPEND)) {
            file.revokeToken("bid");
            writer.write("exchange bid 0123456789abcdef\n");
        }

        assertThat(file.readTokens()).map(Token::name).contains("exchange");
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
