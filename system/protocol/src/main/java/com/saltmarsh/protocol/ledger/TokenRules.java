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

    /** A creation presents its name's revocation count, so one that was sent before a revocation is refused after it. */
    CommandResult addToken(AdminCommand.AddToken command) {
        TokenTable.Entry token = command.token();
        long revocationCount = tokens.getRevocationCount(token.name());
        if (tokens.entries().contains(token)) {
            return new CommandResult.Applied();
        } else if (!tokens.listDigests(token.name()).isEmpty()) {
            return new Refused(
                    Reason.WRONG_STATE,
                    "a token with name=%s already exists; if its secret was not received, revoke it and add it again"
                            .formatted(token.name()));
        } else if (command.revocationCount() != revocationCount) {
            return new Refused(
                    Reason.VERSION_MISMATCH,
                    "token name=%s has been revoked since revocation_count=%d; to use the name again, give revocation_count=%d"
                            .formatted(token.name(), command.revocationCount(), revocationCount));
        } else if (tokens.entries().size() >= MAX_TOKEN_COUNT) {
            return new Refused(
                    Reason.WRONG_STATE, "the cluster has the maximum of %d tokens".formatted(MAX_TOKEN_COUNT));
        }
        return mergeTokens(TokenTable.of(List.of(token), List.of()));
    }

    /**
     * Another count means that a revocation of the name has been committed since the command was sent. That one has done
     * this command's work, and a token that has the name now is a later one.
     */
    CommandResult revokeToken(AdminCommand.RevokeToken command) {
        if (command.revocationCount() == tokens.getRevocationCount(command.name())) {
            tokens = tokens.revokeName(command.name());
        }
        return new CommandResult.Applied();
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
