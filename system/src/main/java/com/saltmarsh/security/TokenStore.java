package com.saltmarsh.security;

import io.netty.util.AsciiString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates bearer tokens against a token file, which it reloads in the background. Thread-safe. */
public final class TokenStore implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TokenStore.class);
    private static final Duration RELOAD_INTERVAL = Duration.ofMillis(500);
    private static final String SCHEME = "Bearer ";

    private volatile boolean isClosed;
    private volatile Token[] tokens;

    /** Creates a store whose tokens never change. */
    public TokenStore(List<Token> tokens) {
        this.tokens = tokens.toArray(Token[]::new);
    }

    public static TokenStore open(Path secretsDirectory) throws IOException {
        var file = new TokenFile(secretsDirectory);
        var store = new TokenStore(file.readTokens());
        Thread.ofPlatform().daemon().name("token-reload").start(() -> store.reloadUntilClosed(file));
        return store;
    }

    /** Returns the token that an {@code Authorization} header presents, or null. Allocates nothing. */
    public @Nullable Token authenticate(@Nullable CharSequence authorization) {
        if (authorization == null
                || !AsciiString.regionMatchesAscii(authorization, true, 0, SCHEME, 0, SCHEME.length())) {
            return null;
        }
        int offset = SCHEME.length();
        while (offset < authorization.length() && authorization.charAt(offset) == ' ') {
            offset++;
        }
        for (Token token : tokens) {
            if (equalsInConstantTime(token.secret(), authorization, offset)) {
                return token;
            }
        }
        return null;
    }

    /** Applies and returns the tokens of {@code file} now, without waiting for the next periodic reload. */
    public synchronized List<Token> reloadTokens(TokenFile file) throws IOException {
        List<Token> newTokens = file.readTokens();
        if (!newTokens.equals(List.of(tokens))) {
            tokens = newTokens.toArray(Token[]::new);
            LOG.info("Reloaded tokens={}", newTokens);
        }
        return newTokens;
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private static boolean equalsInConstantTime(String secret, CharSequence authorization, int offset) {
        if (authorization.length() - offset != secret.length()) {
            return false;
        }
        int difference = 0;
        for (int index = 0; index < secret.length(); index++) {
            difference |= secret.charAt(index) ^ authorization.charAt(offset + index);
        }
        return difference == 0;
    }

    private void reloadUntilClosed(TokenFile file) {
        boolean isFailureLogged = false;
        while (!isClosed) {
            try {
                Thread.sleep(RELOAD_INTERVAL);
                reloadTokens(file);
                isFailureLogged = false;
            } catch (IOException exception) {
                if (!isFailureLogged && !isClosed) {
                    LOG.warn("Cannot reload tokens, so the previous ones stay valid: {}", exception.getMessage());
                }
                isFailureLogged = true;
            } catch (InterruptedException _) {
                return;
            }
        }
    }
}
