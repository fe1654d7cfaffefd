package com.saltmarsh.admin;

import com.saltmarsh.protocol.model.TokenTable;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.TokenStore;
import java.util.List;
import java.util.stream.Collectors;

/** The token table that a node applies to its HTTP port. Thread-safe. */
public final class NodeTokens {
    private final TokenStore store = new TokenStore();
    private TokenTable table = TokenTable.EMPTY;

    public TokenStore getStore() {
        return store;
    }

    /** Merges a leader's table, so that a late message of a deposed leader undoes nothing. */
    public synchronized void mergeTokens(TokenTable leaderTable) {
        setTokens(table.mergeTable(leaderTable), true);
    }

    synchronized void addRevocations(List<String> digests) {
        setTokens(table.mergeTable(TokenTable.of(List.of(), digests)), store.isLoaded());
    }

    synchronized TokenTable getTable() {
        return table;
    }

    /** Keeps every earlier revocation. */
    synchronized void setTokens(TokenTable newTable, boolean isLoaded) {
        table = newTable.mergeTable(TokenTable.of(List.of(), table.revokedDigests()));
        store.setTokens(
                table.entries().stream()
                        .collect(Collectors.toMap(
                                TokenTable.Entry::digest,
                                entry -> new TokenStore.Identity(entry.name(), Scope.parse(entry.scope())))),
                isLoaded);
    }
}
