package com.saltmarsh.protocol.model;

import com.saltmarsh.wire.Since;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The cluster's bearer tokens, or a change to them. It holds only digests of secrets. A token only ever loses rights, so
 * no delayed or repeated merge can undo a revocation or a lower scope.
 *
 * @param revokedNames the names of revoked tokens, by which a repeated revocation is told from a mistyped one
 * @param revocationCounts the number of revocations of each name, including those that found no token
 */
public record TokenTable(
        List<TokenTable.Entry> entries,
        List<String> revokedDigests,
        List<String> revokedNames,
        @Since(4) List<TokenTable.RevocationCount> revocationCounts) {
    public static final TokenTable EMPTY = of(List.of(), List.of());

    /** A valid token. */
    public record Entry(String digest, String name, String scope) {}

    /** The version of a name, which a creation and a revocation must present. */
    public record RevocationCount(String name, long count) {}

    public static TokenTable of(List<Entry> entries, List<String> revokedDigests) {
        return new TokenTable(entries, revokedDigests, List.of(), List.of());
    }

    /**
     * Returns the revocations of both tables, and their entries that neither revokes. A token with two scopes keeps the
     * rights that both have, and is revoked if there are none.
     */
    public TokenTable mergeTable(TokenTable other) {
        Set<String> allRevokedDigests = new LinkedHashSet<>(revokedDigests);
        allRevokedDigests.addAll(other.revokedDigests);
        Map<String, Entry> entriesByDigest = new LinkedHashMap<>();
        List<Entry> allEntries =
                Stream.concat(entries.stream(), other.entries.stream()).toList();
        for (Entry entry : allEntries) {
            Entry first = entriesByDigest.computeIfAbsent(entry.digest(), _ -> entry);
            if (List.of(first.scope(), entry.scope()).containsAll(List.of("admin", "read-only"))) {
                entriesByDigest.put(entry.digest(), new Entry(entry.digest(), first.name(), "read-only"));
            } else if (!first.scope().equals(entry.scope())) {
                allRevokedDigests.add(entry.digest());
            }
        }
        Set<String> allRevokedNames = new LinkedHashSet<>(revokedNames);
        allRevokedNames.addAll(other.revokedNames);
        for (Entry entry : allEntries) {
            if (allRevokedDigests.contains(entry.digest())) {
                allRevokedNames.add(entry.name());
                entriesByDigest.remove(entry.digest());
            }
        }
        Map<String, RevocationCount> countsByName = new LinkedHashMap<>();
        Stream.concat(revocationCounts.stream(), other.revocationCounts.stream())
                .forEach(count -> countsByName.merge(
                        count.name(), count, BinaryOperator.maxBy(Comparator.comparingLong(RevocationCount::count))));
        return new TokenTable(
                List.copyOf(entriesByDigest.values()),
                List.copyOf(allRevokedDigests),
                List.copyOf(allRevokedNames),
                List.copyOf(countsByName.values()));
    }

    /** Returns this table after one more revocation of {@code name}. */
    public TokenTable revokeName(String name) {
        var count = new RevocationCount(name, getRevocationCount(name) + 1);
        return mergeTable(new TokenTable(List.of(), listDigests(name), List.of(), List.of(count)));
    }

    public long getRevocationCount(String name) {
        return revocationCounts.stream()
                .filter(count -> count.name().equals(name))
                .mapToLong(RevocationCount::count)
                .findAny()
                .orElse(0);
    }

    /** A cluster's table never forgets a digest, so two of its tables that both have tokens share one. */
    public boolean isFromOtherCluster(TokenTable other) {
        return !entries.isEmpty()
                && !other.entries.isEmpty()
                && Collections.disjoint(collectDigests(), other.collectDigests());
    }

    private Set<String> collectDigests() {
        return Stream.concat(entries.stream().map(Entry::digest), revokedDigests.stream())
                .collect(Collectors.toSet());
    }

    public boolean hasEntry(String digest) {
        return entries.stream().anyMatch(entry -> entry.digest().equals(digest));
    }

    /** Returns the revocations, and the entries whose digest matches {@code digestFilter}. */
    public TokenTable filterEntries(Predicate<String> digestFilter) {
        return new TokenTable(
                entries.stream()
                        .filter(entry -> digestFilter.test(entry.digest()))
                        .toList(),
                revokedDigests,
                revokedNames,
                revocationCounts);
    }

    public List<String> listDigests(String name) {
        return entries.stream()
                .filter(entry -> entry.name().equals(name))
                .map(Entry::digest)
                .toList();
    }
}
