package com.saltmarsh.raft;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Decides which cluster is the wallet when the replicas that answer a probe have different identities. */
public final class ClusterSelector {
    private ClusterSelector() {}

    /**
     * Returns the status with the wallet's newest log. Log ids of different clusters are unrelated, so among several
     * clusters the wallet must have a majority of its members and more replicas than any other. Without one, or if no
     * replica has an identity, the result is empty.
     */
    public static Optional<ReplicaStatus> findNewestStatus(Collection<ReplicaStatus> statuses) {
        List<List<ReplicaStatus>> clusters = groupByIdentity(statuses);
        if (clusters.isEmpty()) {
            return Optional.empty();
        }
        List<ReplicaStatus> largest = clusters.getFirst();
        ReplicaStatus newest = selectNewest(largest);
        long memberCount = largest.stream()
                .map(ReplicaStatus::address)
                .filter(newest.members()::contains)
                .count();
        return clusters.size() == 1
                        || (largest.size() > clusters.get(1).size()
                                && memberCount * 2 > newest.members().size())
                ? Optional.of(newest)
                : Optional.empty();
    }

    /** Returns the wallet's members, or while it is undecided which cluster that is, the members of each. */
    public static List<String> listMembers(Collection<ReplicaStatus> statuses) {
        return findNewestStatus(statuses)
                .map(ReplicaStatus::members)
                .orElseGet(() -> groupByIdentity(statuses).stream()
                        .flatMap(cluster -> selectNewest(cluster).members().stream())
                        .distinct()
                        .toList());
    }

    /** Returns the largest group first. A replica that answered under several addresses counts once. */
    private static List<List<ReplicaStatus>> groupByIdentity(Collection<ReplicaStatus> statuses) {
        Set<String> addresses = new HashSet<>();
        return statuses.stream()
                .filter(status -> status.identity() != null && addresses.add(status.address()))
                .collect(Collectors.groupingBy(status -> Objects.requireNonNull(status.identity())))
                .values()
                .stream()
                .sorted(Comparator.comparingInt(cluster -> -cluster.size()))
                .toList();
    }

    private static ReplicaStatus selectNewest(List<ReplicaStatus> cluster) {
        return Collections.max(cluster, Comparator.comparing(ReplicaStatus::lastLogId));
    }
}
