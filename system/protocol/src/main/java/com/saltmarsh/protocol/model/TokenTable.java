package com.saltmarsh.protocol.model;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The cluster's bearer tokens, or a change to them. It holds only digests of secrets. A revocation is permanent, so no
 * delayed or repeated merge can undo it.
 *
 * @param revokedNames the names of revoked tokens, by which a repeated revocation is told from a mistyped one
 */
public record TokenTable(List<TokenTable.Entry> entries, List<String> revokedDigests, List<String> revokedNames) {
    public static final TokenTable EMPTY = of(List.of(), List.of());

    /** A valid token. */
    public record Entry(String digest, String name, String scope) {}

    public static TokenTable of(List<Entry> entries, List<String> revokedDigests) {
        return new TokenTable(entries, revokedDigests, List.of());
    }

    /** Returns the revocations of both tables, and their entries that neither revokes. */
    public TokenTable mergeTable(TokenTable other) {
        Set<String> allRevokedDigests = new LinkedHashSet<>(revokedDigests);
        allRevokedDigests.addAll(other.revokedDigests);
        Map<String, Entry> entriesByDigest = new LinkedHashMap<>();
        Set<String> allRevokedNames = new LinkedHashSet<>(revokedNames);
        allRevokedNames.addAll(other.revokedNames);
        for (Entry entry :
                Stream.concat(entries.stream(), other.entries.stream()).toList()) {
            if (allRevokedDigests.contains(entry.digest())) {
                allRevokedNames.add(entry.name());
            } else {
                entriesByDigest.putIfAbsent(entry.digest(), entry);
            }
        }
        return new TokenTable(
                List.copyOf(entriesByDigest.values()), List.copyOf(allRevokedDigests), List.copyOf(allRevokedNames));
    }

    public List<String> listDigests(String name) {
        return entries.stream()
                .filter(entry -> entry.name().equals(name))
                .map(Entry::digest)
                .toList();
    }
}
