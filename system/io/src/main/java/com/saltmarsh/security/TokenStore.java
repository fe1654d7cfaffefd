package com.saltmarsh.security;

import io.netty.util.AsciiString;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Authenticates bearer tokens. Thread-safe. */
public final class TokenStore {
    public static final String NOT_LOADED_ERROR =
            "this node has not received the tokens from a wallet quorum since its start";

    private static final String SCHEME = "Bearer ";

    /** A token without its secret. */
    public record Identity(String name, Scope scope) {}

    /** {@code presentedTokens} saves hashing a valid secret again. */
    private record State(
            Map<String, Identity> identitiesByDigest, CopyOnWriteArrayList<Token> presentedTokens, boolean isLoaded) {}

    private volatile State state = new State(Map.of(), new CopyOnWriteArrayList<>(), false);

    /** Creates a store that is not loaded, and accepts no token. */
    public TokenStore() {}

    /** Creates a loaded store. */
    public TokenStore(List<Token> tokens) {
        setTokens(
                tokens.stream()
                        .collect(
                                Collectors.toMap(Token::getDigest, token -> new Identity(token.name(), token.scope()))),
                true);
    }

    public void setTokens(Map<String, Identity> identitiesByDigest, boolean isLoaded) {
        state = new State(Map.copyOf(identitiesByDigest), new CopyOnWriteArrayList<>(), isLoaded);
    }

    /** Returns whether the store has the cluster's tokens. If not, a token that it refuses may be valid. */
    public boolean isLoaded() {
        return state.isLoaded();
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
