package com.saltmarsh.admin;

import com.saltmarsh.protocol.model.TokenTable;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.Token;
import com.saltmarsh.security.TokenFile.Content;
import com.saltmarsh.security.TokenStore.Identity;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Converts between the content of a token file and a {@link TokenTable}. */
final class TokenFileEdits {
    private TokenFileEdits() {}

    static TokenTable.Entry createEntry(Token token) {
        return new TokenTable.Entry(
                token.getDigest(), token.name(), token.scope().getLabel());
    }

    /** Returns every token and revocation of {@code content}. */
    static TokenTable createTable(Content content) {
        List<TokenTable.Entry> entries = content.listIdentities().entrySet().stream()
                .map(entry -> new TokenTable.Entry(
                        entry.getKey(),
                        entry.getValue().name(),
                        entry.getValue().scope().getLabel()))
                .toList();
        return TokenTable.EMPTY.mergeTable(TokenTable.of(entries, List.copyOf(content.revokedDigests())));
    }

    /** Returns the tokens whose secret {@code newContent} has, and of which {@code oldContent} has no record. */
    static TokenTable findNewTokens(Content oldContent, Content newContent) {
        Set<String> digests = listSecretDigests(newContent);
        digests.removeAll(oldContent.listIdentities().keySet());
        return createTable(newContent).filterEntries(digests::contains);
    }

    /** Returns the marked edits of {@code newContent}, and the lines that were added or deleted by hand. */
    static TokenTable findEdits(Content oldContent, Content newContent) {
        // A marked token that disappears with the revision id was overwritten by a copy that never had it.
        Set<String> revokedDigests = new TreeSet<>(newContent.addedDigests());
        if (!newContent.revisionId().isEmpty() && newContent.revisionId().equals(oldContent.revisionId())) {
            revokedDigests.addAll(listSecretDigests(oldContent));
        }
        listSecretDigests(oldContent).stream()
                .filter(digest -> !oldContent.addedDigests().contains(digest))
                .forEach(revokedDigests::add);
        revokedDigests.removeAll(listSecretDigests(newContent));
        return createTable(newContent)
                .filterEntries(digest -> newContent.addedDigests().contains(digest)
                        || newContent.knownTokens().containsKey(digest))
                .mergeTable(findNewTokens(oldContent, newContent))
                .mergeTable(TokenTable.of(List.of(), List.copyOf(revokedDigests)));
    }

    /** Adds the tokens, lower scopes and revocations of {@code table} to {@code content}. */
    static void recordTable(TokenTable table, Content content) {
        TokenTable mergedTable = table.mergeTable(createTable(content));
        content.revokeDigests(mergedTable.revokedDigests());
        Map<String, Identity> identities = new LinkedHashMap<>();
        mergedTable
                .entries()
                .forEach(entry ->
                        identities.put(entry.digest(), new Identity(entry.name(), Scope.parse(entry.scope()))));
        content.tokens()
                .replaceAll(token -> new Token(
                        token.name(),
                        Objects.requireNonNull(identities.get(token.getDigest()))
                                .scope(),
                        token.secret()));
        content.knownTokens().putAll(identities);
        content.knownTokens().keySet().removeAll(listSecretDigests(content));
    }

    private static Set<String> listSecretDigests(Content content) {
        return content.tokens().stream().map(Token::getDigest).collect(Collectors.toCollection(TreeSet::new));
    }
}
