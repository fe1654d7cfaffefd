package com.saltmarsh.security;

import com.saltmarsh.security.TokenStore.Identity;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The file {@code tokens} of a secrets directory: a version line, then one {@code NAME SCOPE SECRET} per line. Comments
 * hold the other components of {@link Content}.
 */
public final class TokenFile {
    private static final String VERSION_LINE = "saltmarsh-tokens 1";
    /** Starts the first line of version 2. Unlike a comment, that line cannot be deleted by an edit. */
    private static final String REVISION_PREFIX = "saltmarsh-tokens 2 revision-id=";

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._@-]{0,63}");
    private static final Pattern LINE = Pattern.compile("(" + NAME + ")\\s+(bid|read-only|admin)\\s+(\\p{Graph}{16,})");
    private static final int SECRET_BYTES = 20;

    private static final Pattern MARK = Pattern.compile("# (added|revoked) (\\p{XDigit}{64})");
    private static final Pattern KNOWN_TOKEN =
            Pattern.compile("# known (\\p{XDigit}{64}) name=(" + NAME + ") scope=(bid|read-only|admin)");

    /**
     * The tokens and marks of a file.
     *
     * @param addedDigests the tokens that a command stored, unlike those that may come from an outdated copy of the file
     * @param knownTokens by digest, the cluster's tokens whose secret the file lacks
     * @param revisionId changes whenever a command or a replica adds a token, and is empty before that
     */
    public record Content(
            List<Token> tokens,
            Set<String> addedDigests,
            Set<String> revokedDigests,
            Map<String, Identity> knownTokens,
            String revisionId) {
        /** Returns the tokens with and without a secret, by digest. */
        public Map<String, Identity> listIdentities() {
            Map<String, Identity> identities = new LinkedHashMap<>();
            tokens.forEach(
                    token -> identities.putIfAbsent(token.getDigest(), new Identity(token.name(), token.scope())));
            knownTokens.forEach(identities::putIfAbsent);
            return identities;
        }

        public void revokeDigests(List<String> digests) {
            tokens.removeIf(token -> digests.contains(token.getDigest()));
            digests.forEach(addedDigests::remove);
            digests.forEach(knownTokens::remove);
            revokedDigests.addAll(digests);
        }

        /** Returns a copy with {@code update} applied. */
        public Content applyUpdate(Consumer<Content> update) {
            Content result = copyContent(revisionId);
            update.accept(result);
            boolean lacksRevisionId =
                    revisionId.isEmpty() && !(result.addedDigests.isEmpty() && result.knownTokens.isEmpty());
            return lacksRevisionId
                            || !listIdentities()
                                    .keySet()
                                    .containsAll(result.listIdentities().keySet())
                    ? result.copyContent(UUID.randomUUID().toString())
                    : result;
        }

        public Content copyContent(String newRevisionId) {
            return new Content(
                    new ArrayList<>(tokens),
                    new TreeSet<>(addedDigests),
                    new TreeSet<>(revokedDigests),
                    new LinkedHashMap<>(knownTokens),
                    newRevisionId);
        }
    }

    private final Path secretsDirectory;

    public TokenFile(Path secretsDirectory) {
        this.secretsDirectory = secretsDirectory;
    }

    public List<Token> readTokens() throws IOException {
        return readContent().tokens();
    }

    public Content readContent() throws IOException {
        Path file = SecretsDirectory.requireFile(secretsDirectory, SecretsDirectory.TOKENS);
        return parseContent(file, Files.readString(file));
    }

    private static Content parseContent(Path file, String text) throws IOException {
        List<String> lines = text.lines().toList();
        String firstLine = lines.isEmpty() ? "" : lines.getFirst().strip();
        String revisionId = firstLine.startsWith(REVISION_PREFIX) ? firstLine.substring(REVISION_PREFIX.length()) : "";
        if (revisionId.isEmpty() && !firstLine.equals(VERSION_LINE)) {
            throw new IOException("line 1 of %s must be '%s' or '%sID'".formatted(file, VERSION_LINE, REVISION_PREFIX));
        }
        var content =
                new Content(new ArrayList<>(), new TreeSet<>(), new TreeSet<>(), new LinkedHashMap<>(), revisionId);
        for (int index = 1; index < lines.size(); index++) {
            String line = lines.get(index).strip();
            Matcher fields = LINE.matcher(line);
            Matcher mark = MARK.matcher(line);
            Matcher knownToken = KNOWN_TOKEN.matcher(line);
            if (mark.matches()) {
                (mark.group(1).equals("added") ? content.addedDigests() : content.revokedDigests()).add(mark.group(2));
            } else if (knownToken.matches()) {
                content.knownTokens()
                        .put(knownToken.group(1), new Identity(knownToken.group(2), Scope.parse(knownToken.group(3))));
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
            content.knownTokens().remove(token.getDigest());
            content.addedDigests().add(token.getDigest());
        });
    }

    public void revokeToken(String name) throws IOException {
        updateContent(content -> {
            Map<String, Identity> identities = content.listIdentities();
            identities.values().removeIf(token -> !token.name().equals(name));
            if (identities.isEmpty()) {
                throw new IllegalArgumentException("no token has name=" + name);
            }
            content.revokeDigests(List.copyOf(identities.keySet()));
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
                secretsDirectory,
                SecretsDirectory.TOKENS,
                formatContent(new Content(tokens, Set.of(), Set.of(), Map.of(), "")));
    }

    private static String formatContent(Content content) {
        var lines = new StringJoiner("\n", "", "\n")
                .add(content.revisionId().isEmpty() ? VERSION_LINE : REVISION_PREFIX + content.revisionId());
        content.tokens()
                .forEach(token ->
                        lines.add(String.join(" ", token.name(), token.scope().getLabel(), token.secret())));
        content.addedDigests().forEach(digest -> lines.add("# added " + digest));
        content.revokedDigests().forEach(digest -> lines.add("# revoked " + digest));
        content.knownTokens()
                .forEach((digest, token) -> lines.add("# known %s name=%s scope=%s"
                        .formatted(digest, token.name(), token.scope().getLabel())));
        return lines.toString();
    }

    /**
     * Concurrent updates lock a file that is never replaced, so that an addition cannot undo a revocation. An editor takes
     * no lock, so {@code update} runs again if the file changes between the read and the replacement.
     */
    public synchronized void updateContent(Consumer<Content> update) throws IOException {
        Path lockFile = SecretsDirectory.requireFile(secretsDirectory, SecretsDirectory.AUTHORITY_CERTIFICATE);
        try (FileChannel channel = FileChannel.open(lockFile, StandardOpenOption.WRITE);
                FileLock _ = channel.lock()) {
            while (true) {
                Path file = SecretsDirectory.requireFile(secretsDirectory, SecretsDirectory.TOKENS);
                String oldText = Files.readString(file);
                Content oldContent = parseContent(file, oldText);
                Content content = oldContent.applyUpdate(update);
                if (content.equals(oldContent)
                        || PrivateFiles.rewriteFile(
                                secretsDirectory, SecretsDirectory.TOKENS, oldText, formatContent(content))) {
                    return;
                }
            }
        }
    }
}
