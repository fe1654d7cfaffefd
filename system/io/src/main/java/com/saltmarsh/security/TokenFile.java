package com.saltmarsh.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The file {@code tokens} of a secrets directory: a version line, then one {@code NAME SCOPE SECRET} per line. It holds an
 * operator's secrets. {@code wallet format} takes the first tokens from it, and a later edit does not affect the cluster.
 */
public final class TokenFile {
    private static final String VERSION_LINE = "saltmarsh-tokens 1";
    /** Release 0.3.0 wrote this version, which differs only in its first line and in comments. */
    private static final String VERSION_2_PREFIX = "saltmarsh-tokens 2 revision-id=";

    private static final Pattern LINE =
            Pattern.compile("(" + Token.NAME_PATTERN + ")\\s+(bid|read-only|admin)\\s+(\\p{Graph}{16,})");

    private final Path secretsDirectory;

    public TokenFile(Path secretsDirectory) {
        this.secretsDirectory = secretsDirectory;
    }

    public Path getPath() {
        return secretsDirectory.resolve(SecretsDirectory.TOKENS);
    }

    public List<Token> readTokens() throws IOException {
        Path file = getPath();
        if (Files.notExists(file)) {
            throw new IOException(
                    "%s does not exist; give --secrets-dir the directory in which 'saltmarsh init' wrote the tokens"
                            .formatted(file));
        }
        List<String> lines = Files.readAllLines(file);
        String firstLine = lines.isEmpty() ? "" : lines.getFirst().strip();
        if (!firstLine.equals(VERSION_LINE) && !firstLine.startsWith(VERSION_2_PREFIX)) {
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
        return tokens;
    }

    public void writeTokens(List<Token> tokens) throws IOException {
        PrivateFiles.writeFile(
                secretsDirectory,
                SecretsDirectory.TOKENS,
                tokens.stream()
                        .map(token ->
                                String.join(" ", token.name(), token.scope().getLabel(), token.secret()) + "\n")
                        .collect(Collectors.joining("", VERSION_LINE + "\n", "")));
    }

    /** Appends a token with a new random secret, and returns it. */
    public Token addToken(String name, Scope scope) throws IOException {
        List<Token> tokens = new ArrayList<>(readTokens());
        tokens.add(Token.generate(name, scope));
        writeTokens(tokens);
        return tokens.getLast();
    }
}
