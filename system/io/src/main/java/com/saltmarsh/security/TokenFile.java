package com.saltmarsh.security;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The file {@code tokens} of a secrets directory: a version line, then one {@code NAME SCOPE SECRET} per line. The
 * comments {@code # added DIGEST} and {@code # revoked DIGEST} tell an edit from an outdated copy of the file.
 */
public final class TokenFile {
    private static final String VERSION_LINE = "saltmarsh-tokens 1";
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._@-]{0,63}");
    private static final Pattern LINE = Pattern.compile("(" + NAME + ")\\s+(bid|read-only|admin)\\s+(\\p{Graph}{16,})");
    private static final int SECRET_BYTES = 20;

    private static final Pattern MARK = Pattern.compile("# (added|revoked) (\\p{XDigit}{64})");

    /** The tokens and marks of a file. */
    public record Content(List<Token> tokens, Set<String> addedDigests, Set<String> revokedDigests) {}

    private final Path secretsDirectory;

    public TokenFile(Path secretsDirectory) {
        this.secretsDirectory = secretsDirectory;
    }

    public List<Token> readTokens() throws IOException {
        return readContent().tokens();
    }

    public Content readContent() throws IOException {
        Path file = SecretsDirectory.requireFile(secretsDirectory, SecretsDirectory.TOKENS);
        List<String> lines = Files.readAllLines(file);
        if (lines.isEmpty() || !lines.getFirst().strip().equals(VERSION_LINE)) {
            throw new IOException("line 1 of %s must be '%s'".formatted(file, VERSION_LINE));
        }
        var content = new Content(new ArrayList<>(), new TreeSet<>(), new TreeSet<>());
        for (int index = 1; index < lines.size(); index++) {
            String line = lines.get(index).strip();
            Matcher fields = LINE.matcher(line);
            Matcher mark = MARK.matcher(line);
            if (mark.matches()) {
                (mark.group(1).equals("added") ? content.addedDigests() : content.revokedDigests()).add(mark.group(2));
            } else if (fields.matches()) {
                content.tokens().add(new Token(fields.group(1), Scope.parse(fields.group(2)), fields.group(3)));
            } else if (!line.isEmpty() && !line.startsWith("#")) {
                // The line may hold a secret, so the message does not quote it.
                throw new IOException(
                        "line %d of %s must be 'NAME bid|read-only|admin SECRET', with a secret of 16 characters or more"
                                .formatted(index + 1, file));
            }
        }
        return content;
    }

    /** Adds a token with a new random secret, and returns it. */
    public Token addToken(String name, Scope scope) throws IOException {
        Token token = generateToken(name, scope);
        storeToken(token);
        return token;
    }

    public void storeToken(Token token) throws IOException {
        updateContent(content -> {
            if (content.tokens().stream().anyMatch(other -> other.name().equals(token.name()))) {
                throw new IllegalArgumentException("a token with name=%s already exists".formatted(token.name()));
            }
            content.tokens().add(token);
            content.addedDigests().add(token.getDigest());
        });
    }

    public void revokeToken(String name) throws IOException {
        List<String> digests = readTokens().stream()
                .filter(token -> token.name().equals(name))
                .map(Token::getDigest)
                .toList();
        if (digests.isEmpty()) {
            throw new IllegalArgumentException("no token has name=" + name);
        }
        revokeDigests(digests);
    }

    public void revokeDigests(List<String> digests) throws IOException {
        updateContent(content -> {
            content.tokens().removeIf(token -> digests.contains(token.getDigest()));
            digests.forEach(content.addedDigests()::remove);
            content.revokedDigests().addAll(digests);
        });
    }

    public static Token generateToken(String name, Scope scope) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("token name='%s' must match %s".formatted(name, NAME));
        }
        byte[] secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        return new Token(name, scope, HexFormat.of().formatHex(secret));
    }

    void writeTokens(List<Token> tokens) throws IOException {
        PrivateFiles.writeFile(
                secretsDirectory, SecretsDirectory.TOKENS, formatContent(new Content(tokens, Set.of(), Set.of())));
    }

    private static String formatContent(Content content) {
        var lines = new StringJoiner("\n", "", "\n").add(VERSION_LINE);
        content.tokens()
                .forEach(token ->
                        lines.add(String.join(" ", token.name(), token.scope().getLabel(), token.secret())));
        content.addedDigests().forEach(digest -> lines.add("# added " + digest));
        content.revokedDigests().forEach(digest -> lines.add("# revoked " + digest));
        return lines.toString();
    }

    /** Concurrent updates lock a file that is never replaced, so that an addition cannot undo a revocation. */
    private synchronized void updateContent(Consumer<Content> update) throws IOException {
        Path lockFile = SecretsDirectory.requireFile(secretsDirectory, SecretsDirectory.AUTHORITY_CERTIFICATE);
        try (FileChannel channel = FileChannel.open(lockFile, StandardOpenOption.WRITE);
                FileLock _ = channel.lock()) {
            Content content = readContent();
            update.accept(content);
            PrivateFiles.rewriteFile(secretsDirectory, SecretsDirectory.TOKENS, formatContent(content));
        }
    }
}
