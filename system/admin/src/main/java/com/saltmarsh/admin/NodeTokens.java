package com.saltmarsh.admin;

import com.saltmarsh.protocol.model.TokenTable;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.Token;
import com.saltmarsh.security.TokenStore;
import java.util.List;
import java.util.stream.Collectors;

/** A node's copy of the ledger's token table, which it applies to its HTTP port. Thread-safe. */
public final class NodeTokens {
    private final TokenStore store = new TokenStore();
    private volatile TokenTable table = TokenTable.EMPTY;

    public static TokenTable.Entry createEntry(Token token) {
        return new TokenTable.Entry(
                token.getDigest(), token.name(), token.scope().getLabel());
    }

    public static TokenTable createTable(List<Token> tokens) {
        return TokenTable.of(tokens.stream().map(NodeTokens::createEntry).toList(), List.of());
    }

    public TokenStore getStore() {
        return store;
    }

    public TokenTable getTable() {
        return table;
    }

    /** Merges a replica's table, so that the message of a replica that lags undoes nothing. */
    public synchronized void mergeTokens(TokenTable replicaTable) {
        setTokens(table.mergeTable(replicaTable));
    }

    /** A replica calls this for each applied entry, before it publishes the entry's result. */
    public synchronized void setTokens(TokenTable newTable) {
        if (!newTable.equals(table)) {
            store.setTokens(newTable.entries().stream()
                    .collect(Collectors.toMap(
                            TokenTable.Entry::digest,
                            entry -> new TokenStore.Identity(entry.name(), Scope.parse(entry.scope())))));
            table = newTable;
        }
    }
}
