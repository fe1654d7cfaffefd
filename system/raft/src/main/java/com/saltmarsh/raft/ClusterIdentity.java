package com.saltmarsh.raft;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What {@code saltmarsh wallet format} creates once, on one replica. Every other replica copies it from its peers.
 *
 * @param initialMembers the Raft addresses of the members until the log holds a configuration
 */
public record ClusterIdentity(long clusterId, List<String> initialMembers) {
    static final String FILE_NAME = "cluster-id";
    /** Holds the identity during a restore, and marks the Raft directory as incomplete. */
    static final String PENDING_FILE_NAME = FILE_NAME + ".pending";

    private static final int FORMAT_VERSION = 1;

    /** Creates a new cluster in a data directory that belongs to none. */
    public static ClusterIdentity format(Path dataDirectory, List<String> replicas) throws IOException {
        ClusterIdentity identity = generateIdentity(dataDirectory, replicas);
        identity.store(Files.createDirectories(dataDirectory));
        return identity;
    }

    public static boolean exists(Path dataDirectory) {
        return Files.exists(dataDirectory.resolve(FILE_NAME));
    }

    static ClusterIdentity generateIdentity(Path dataDirectory, List<String> replicas) throws IOException {
        if (Files.exists(dataDirectory.resolve(FILE_NAME))
                || Files.exists(dataDirectory.resolve(JRaftNode.DIRECTORY_NAME))) {
            throw new IOException("dataDirectory=%s already belongs to a cluster".formatted(dataDirectory));
        }
        return new ClusterIdentity(
                new SecureRandom().nextLong(1, Long.MAX_VALUE), RaftAddresses.normalizeAll(replicas));
    }

    static @Nullable ClusterIdentity load(Path dataDirectory) throws IOException {
        Path file = dataDirectory.resolve(FILE_NAME);
        if (Files.exists(file)) {
            return ChecksummedFile.read(file, FORMAT_VERSION, ClusterIdentity::read);
        }
        if (Files.exists(dataDirectory.resolve(PENDING_FILE_NAME))) {
            throw new IOException(
                    "dataDirectory=%s has an unfinished restore or format; run 'saltmarsh wallet restore' or 'saltmarsh wallet format' again"
                            .formatted(dataDirectory));
        }
        if (Files.exists(dataDirectory.resolve(JRaftNode.DIRECTORY_NAME))) {
            throw new IOException("dataDirectory=%s has a Raft log but no %s file, so the log's cluster is unknown"
                    .formatted(dataDirectory, FILE_NAME));
        }
        return null;
    }

    void store(Path dataDirectory) throws IOException {
        ChecksummedFile.write(dataDirectory.resolve(FILE_NAME), FORMAT_VERSION, this::write);
    }

    void storePending(Path dataDirectory) throws IOException {
        ChecksummedFile.write(dataDirectory.resolve(PENDING_FILE_NAME), FORMAT_VERSION, this::write);
    }

    void write(WireWriter writer) {
        writer.writeFixedLong(clusterId);
        RaftAddresses.writeAll(initialMembers, writer);
    }

    static ClusterIdentity read(WireReader reader) {
        return new ClusterIdentity(reader.readFixedLong(), reader.readList(WireReader::readString));
    }
}
