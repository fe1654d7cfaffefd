package com.saltmarsh.raft;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one replica.
 *
 * @param address this replica's Raft address, {@code host:port}, as its peers know it
 * @param serviceAddress where the application accepts its clients; opaque to Raft, which tells it to the peers
 * @param replicas the Raft addresses to probe at the start; the log, not this list, defines the members
 * @param runtimeDirectory a memory-backed directory for the restart record; null to keep no record
 */
public record RaftConfig(
        String name,
        String address,
        String serviceAddress,
        List<String> replicas,
        Path dataDirectory,
        int electionTimeoutMillis,
        int snapshotIntervalSeconds,
        @Nullable Path runtimeDirectory) {

    /** A new leader refuses requests for the leadership, which may rest on its silence while it applied its log. */
    public static final Duration MIN_LEADERSHIP_DURATION = Duration.ofSeconds(1);

    /** Describes a temporary replica, which needs no restart record. */
    public RaftConfig(
            String name,
            String address,
            String serviceAddress,
            List<String> replicas,
            Path dataDirectory,
            int electionTimeoutMillis,
            int snapshotIntervalSeconds) {
        this(
                name,
                address,
                serviceAddress,
                replicas,
                dataDirectory,
                electionTimeoutMillis,
                snapshotIntervalSeconds,
                null);
    }

    public RaftConfig {
        address = RaftAddresses.normalize(address);
        replicas = RaftAddresses.normalizeAll(replicas);
        if (!replicas.contains(address)) {
            throw new IllegalArgumentException(
                    "replicas=%s must contain this replica's address=%s".formatted(replicas, address));
        }
        if (electionTimeoutMillis < 50) {
            throw new IllegalArgumentException(
                    "electionTimeoutMillis=%d must be at least 50".formatted(electionTimeoutMillis));
        }
        if (snapshotIntervalSeconds < 1 || snapshotIntervalSeconds > 86_400) {
            throw new IllegalArgumentException(
                    "snapshotIntervalSeconds=%d must be between 1 and 86400".formatted(snapshotIntervalSeconds));
        }
    }

    List<String> listPeers() {
        return replicas.stream().filter(replica -> !replica.equals(address)).toList();
    }
}
