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
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The file {@code tokens} of a secrets directory: a version line, then one {@code NAME SCOPE SECRET} per line. */
public final class TokenFile {
    private static final String VERSION_LINE = "saltmarsh-tokens 1";
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._@-]{0,63}");
    private static final Pattern LINE = Pattern.compile("(" + NAME + ")\\s+(bid|read-only|admin)\\s+(\\p{Graph}{16,})");
    private static final int SECRET_BYTES = 20;

    private final Path secretsDirectory;

    public TokenFile(Path secretsDirectory) {
        this.secretsDirectory = secretsDirectory;
    }

    public List<Token> readTokens() throws IOException {
        Path file = SecretsDirectory.requireFile(secretsDirectory, SecretsDirectory.TOKENS);
        List<String> lines = Files.readAllLines(file);
        if (lines.isEmpty() || !lines.getFirst().strip().equals(VERSION_LINE)) {
            throw new IOException("line 1 of %s must be '%s'".formatted(file, VERSION_LINE));
        }
        List<Token> tokens = new ArrayList<>();
        for (int index = 1; index < lines.size(); index++) {
            String line = lines.get(index).strip();
            Matcher fields = LINE.matcher(line);
            if (fields.matches()) {
                tokens.add(new Token(fields.group(1), Scope.parse(fields.group(2)), fields.group(3)));
            } else if (!line.isEmpty() && !line.startsWith("#")) {
                // The line may hold a secret, so the message does not quote it.
                throw new IOException(
                        "line %d of %s must be 'NAME bid|read-only|admin SECRET', with a secret of 16 characters or more"
                                .formatted(index + 1, file));
            }
        }
        return List.copyOf(tokens);
    }

    /** Adds a token with a new random secret, and returns it. */
    public Token addToken(String name, Scope scope) throws IOException {
        Token token = generateToken(name, scope);
        storeToken(token);
        return token;
    }

    /** Adds {@code token} unless the file has it. */
    public void storeToken(Token token) throws IOException {
        updateTokens(tokens -> {
            if (tokens.contains(token)) {
                return false;
            }
            if (tokens.stream().anyMatch(other -> other.name().equals(token.name()))) {
                throw new IllegalArgumentException("a token with name=%s already exists".formatted(token.name()));
            }
            return tokens.add(token);
        });
    }

    public void revokeToken(String name) throws IOException {
        if (!removeTokens(token -> token.name().equals(name))) {
            throw new IllegalArgumentException("no token has name=" + name);
        }
    }

    /** Returns whether any token matched {@code filter}. */
    public boolean removeTokens(Predicate<Token> filter) throws IOException {
        return updateTokens(tokens -> tokens.removeIf(filter));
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
        var content = new StringBuilder(VERSION_LINE).append('\n');
        for (Token token : tokens) {
            content.append(String.join(" ", token.name(), token.scope().getLabel(), token.secret()))
                    .append('\n');
        }
        PrivateFiles.writeFile(secretsDirectory, SecretsDirectory.TOKENS, content.toString());
    }

    /** Concurrent updates lock a file that is never replaced, so that an addition cannot undo a revocation. */
    private synchronized boolean updateTokens(Predicate<List<Token>> update) throws IOException {
        Path lockFile = SecretsDirectory.requireFile(secretsDirectory, SecretsDirectory.AUTHORITY_CERTIFICATE);
        try (FileChannel channel = FileChannel.open(lockFile, StandardOpenOption.WRITE);
                FileLock _ = channel.lock()) {
            List<Token> tokens = new ArrayList<>(readTokens());
            boolean isChanged = update.test(tokens);
            if (isChanged) {
                writeTokens(tokens);
            }
            return isChanged;
        }
    }
}
