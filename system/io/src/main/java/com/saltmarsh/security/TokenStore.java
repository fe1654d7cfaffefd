package com.saltmarsh.security;

import io.netty.util.AsciiString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates bearer tokens. Thread-safe. The store holds a lease on its tokens: once that has expired, a token that it
 * knows may have been revoked and one that it lacks may be valid, so the caller must neither serve the request nor answer 401.
 */
public final class TokenStore {
    public static final String NOT_CONFIRMED_ERROR =
            "this node cannot check a token: no wallet quorum has confirmed its tokens within the lease TTL, or a restored wallet has not reached every gateway";

    private static final Duration UNLIMITED_LEASE = Duration.ofDays(36_500);

    private static final String SCHEME = "Bearer ";

    /** A token without its secret. */
    public record Identity(String name, Scope scope) {}

    /** {@code presentedTokens} saves hashing a valid secret again. */
    private record State(Map<String, Identity> identitiesByDigest, CopyOnWriteArrayList<Token> presentedTokens) {}

    private volatile State state = new State(Map.of(), new CopyOnWriteArrayList<>());
    private volatile long expiryNanos = System.nanoTime() - UNLIMITED_LEASE.toNanos();
    private volatile @Nullable Token recoveryToken;

    /** Creates a store without tokens, whose lease has expired. */
    public TokenStore() {}

    /** Creates a store of fixed tokens, for a server that has no wallet. */
    public TokenStore(List<Token> tokens) {
        setTokens(tokens.stream()
                .collect(Collectors.toMap(Token::getDigest, token -> new Identity(token.name(), token.scope()))));
        expiryNanos = System.nanoTime() + UNLIMITED_LEASE.toNanos();
    }

    public void setTokens(Map<String, Identity> identitiesByDigest) {
        state = new State(Map.copyOf(identitiesByDigest), new CopyOnWriteArrayList<>());
    }

    /** Makes {@link #authenticate} also accept a {@link RecoverySecret}. */
    public void setRecoveryToken(Token token) {
        recoveryToken = token;
    }

    /** Call it after {@link #setTokens}. Times are those of {@link System#nanoTime}, and an earlier expiry has no effect. */
    public synchronized void extendLease(long newExpiryNanos) {
        if (newExpiryNanos - expiryNanos > 0) {
            expiryNanos = newExpiryNanos;
        }
    }

    /** Returns a negative value once the lease has expired. */
    public long getRemainingNanos(long nowNanos) {
        return expiryNanos - nowNanos;
    }

    /** Call it before {@link #authenticate}, which then sees at least the tokens that the lease covers. */
    public boolean isConfirmed(long nowNanos) {
        return getRemainingNanos(nowNanos) > 0;
    }

    /** Returns the token that an {@code Authorization} header presents, or null. */
    public @Nullable Token authenticate(@Nullable CharSequence authorization) {
        if (authorization == null
                || !AsciiString.regionMatchesAscii(authorization, true, 0, SCHEME, 0, SCHEME.length())) {
            return null;
        }
        int offset = SCHEME.length();
        while (offset < authorization.length() && authorization.charAt(offset) == ' ') {
            offset++;
        }
        State current = state;
        for (Token token : current.presentedTokens()) {
            if (equalsInConstantTime(token.secret(), authorization, offset)) {
                return token;
            }
        }
        Token recovery = recoveryToken;
        if (recovery != null && equalsInConstantTime(recovery.secret(), authorization, offset)) {
            return recovery;
        }
        String secret = authorization.toString().substring(offset);
        Identity identity = current.identitiesByDigest().get(Token.computeDigest(secret));
        if (identity == null) {
            return null;
        }
        var token = new Token(identity.name(), identity.scope(), secret);
        current.presentedTokens().addIfAbsent(token);
        return token;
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
}
