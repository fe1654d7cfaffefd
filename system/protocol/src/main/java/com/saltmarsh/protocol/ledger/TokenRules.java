package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.ledger.CommandResult.Reason;
import com.saltmarsh.protocol.ledger.CommandResult.Refused;
import com.saltmarsh.protocol.model.TokenTable;
import java.util.List;

/** Changes the ledger's {@link TokenTable}. */
final class TokenRules {
    /** A node compares a request's token with each token that is in use. */
    private static final int MAX_TOKEN_COUNT = 256;

    private TokenTable tokens;

    TokenRules(TokenTable tokens) {
        this.tokens = tokens;
    }

    TokenTable getTokens() {
        return tokens;
    }

    CommandResult addToken(TokenTable.Entry token) {
        if (tokens.entries().contains(token)) {
            return new CommandResult.Applied();
        } else if (!tokens.listDigests(token.name()).isEmpty()) {
            return new Refused(
                    Reason.WRONG_STATE,
                    "a token with name=%s already exists; if its secret was not received, revoke it and add it again"
                            .formatted(token.name()));
        } else if (tokens.entries().size() >= MAX_TOKEN_COUNT) {
            return new Refused(
                    Reason.WRONG_STATE, "the cluster has the maximum of %d tokens".formatted(MAX_TOKEN_COUNT));
        }
        return mergeTokens(TokenTable.of(List.of(token), List.of()));
    }

    CommandResult initializeTokens(TokenTable initialTokens) {
        return mergeTokens(tokens.equals(TokenTable.EMPTY) ? initialTokens : TokenTable.EMPTY);
    }

    /** Before format version 3, a change could not alter the scope of a valid token. */
    CommandResult mergeTokens(TokenTable changes, int formatVersion) {
        return mergeTokens(changes.filterEntries(digest -> formatVersion >= 3 || !tokens.hasEntry(digest)));
    }

    private CommandResult mergeTokens(TokenTable changes) {
        tokens = tokens.mergeTable(changes);
        return new CommandResult.Applied();
    }
}
