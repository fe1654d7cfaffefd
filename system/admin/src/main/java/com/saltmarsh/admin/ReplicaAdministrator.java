package com.saltmarsh.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.http.ApiJson;
import com.saltmarsh.raft.ClusterIdentity;
import com.saltmarsh.raft.ClusterSelector;
import com.saltmarsh.raft.RaftClient;
import com.saltmarsh.raft.RaftTransport;
import com.saltmarsh.raft.ReplicaStatus;
import com.saltmarsh.transport.Address;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Administers the wallet replicas through their Raft ports, for both the HTTP API and the command line. */
public final class ReplicaAdministrator {
    private static final long TIMEOUT_MILLIS = 5_000;

    record ReplicaRow(
            String address,
            String name,
            String clusterId,
            String state,
            long term,
            long lastLogIndex,
            List<String> awaitedPeers) {}

    /** The replicas to add and to remove in one commit. */
    public record MemberChange(List<Address> added, List<Address> removed) {
        public MemberChange {
            if (added.isEmpty() && removed.isEmpty()) {
                throw new IllegalArgumentException("at least one replica to add or remove is required");
            }
        }
    }

    private final RaftClient client;
    private final List<String> knownAddresses;

    /** Creates an administrator that finds the current members from the replicas at {@code knownAddresses}. */
    public ReplicaAdministrator(RaftTransport transport, List<String> knownAddresses) {
        this.client = new RaftClient(transport, TIMEOUT_MILLIS);
        this.knownAddresses = knownAddresses;
    }

    /** Returns the state of every replica. This needs no quorum. */
    public JsonNode describeReplicas() throws IOException {
        List<ReplicaStatus> statuses = client.probeReplicas(knownAddresses);
        if (statuses.isEmpty()) {
            throw new IOException("none of replicas=%s answers".formatted(knownAddresses));
        }
        ReplicaStatus newest = ClusterSelector.findNewestStatus(statuses).orElse(null);
        Map<String, ReplicaRow> rows = new TreeMap<>();
        ClusterSelector.listMembers(statuses)
                .forEach(address -> rows.put(address, new ReplicaRow(address, "", "", "unreachable", 0, 0, List.of())));
        for (ReplicaStatus status : statuses) {
            ClusterIdentity identity = status.identity();
            rows.put(
                    status.address(),
                    new ReplicaRow(
                            status.address(),
                            status.name(),
                            identity == null ? "" : Long.toString(identity.clusterId()),
                            describeState(status, newest),
                            status.term(),
                            status.lastLogId().index(),
                            status.awaitedPeers()));
        }
        ObjectNode group = ApiJson.MAPPER.valueToTree(Map.of("replicas", rows.values()));
        RaftClient.selectLeader(statuses).ifPresent(leader -> group.put("version", formatVersion(leader)));
        return group;
    }

    /** Every election, and every change that the leader starts, gives the group a new version. */
    private static String formatVersion(ReplicaStatus leader) {
        return leader.term() + "." + leader.memberChangeCount();
    }

    /** {@code versionCheck} gets the group's version, and may throw. The leader applies the change only to that version. */
    public void changeReplicas(MemberChange change, Consumer<String> versionCheck) throws InterruptedException {
        ReplicaStatus leader = client.findLeader(knownAddresses);
        versionCheck.accept(formatVersion(leader));
        client.changeMembers(
                leader,
                change.added().stream().map(Address::toString).toList(),
                change.removed().stream().map(Address::toString).toList());
    }

    /** Returns once {@code target}, or any follower if it is null, is the leader. */
    public void transferLeadership(@Nullable Address target) throws InterruptedException {
        var _ = client.transferLeadership(knownAddresses, Objects.toString(target, ""));
    }

    /** {@code versionCheck} gets the replica's last log index, which an emptied or restored disk lowers, and may throw. */
    public void overrideVoteFilter(Address replica, Consumer<String> versionCheck) {
        client.overrideVoteFilter(
                replica.toString(),
                status -> versionCheck.accept(Long.toString(status.lastLogId().index())));
    }

    private static String describeState(ReplicaStatus status, @Nullable ReplicaStatus newest) {
        if (status.identity() == null) {
            return "no-cluster-id";
        }
        if (newest == null) {
            return "cluster-conflict";
        }
        if (!status.hasIdentityOf(newest)) {
            return "other-cluster";
        }
        if (!newest.members().contains(status.address())) {
            return "not-a-member";
        }
        if (!status.awaitedPeers().isEmpty()) {
            return "waiting";
        }
        return status.isLeader() ? "leader" : "follower";
    }
}
