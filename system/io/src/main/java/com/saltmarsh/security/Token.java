package com.saltmarsh.security;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** A bearer token. Its name identifies the caller in the audit log. */
public record Token(String name, Scope scope, String secret) {
    static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._@-]{0,63}");

    private static final int SECRET_BYTES = 20;

    /** Returns a token with a new random secret. */
    public static Token generate(String name, Scope scope) {
        return new Token(requireValidName(name), scope, generateSecret());
    }

    public static String requireValidName(String name) {
        if (!NAME_PATTERN.matcher(name).matches()) {
            throw new IllegalArgumentException("token name='%s' must match %s".formatted(name, NAME_PATTERN));
        }
        return name;
    }

    static String generateSecret() {
        byte[] secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        return HexFormat.of().formatHex(secret);
    }

    /** Returns the secret of the first token that has exactly {@code scope}. */
    public static Optional<String> findSecret(List<Token> tokens, Scope scope) {
        return tokens.stream()
                .filter(token -> token.scope() == scope)
                .map(Token::secret)
                .findFirst();
    }

    /** Returns the SHA-256 of a secret, in hexadecimal. */
    public static String computeDigest(String secret) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException(exception);
        }
    }

    public String getDigest() {
        return computeDigest(secret);
    }

    /** Omits {@code secret}, so that it cannot reach a log. */
    @Override
    public String toString() {
        return "Token[name=%s, scope=%s]".formatted(name, scope.getLabel());
    }
}
