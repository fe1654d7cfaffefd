package com.saltmarsh.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.saltmarsh.node.DataDirectory;
import com.saltmarsh.raft.ClusterIdentity;
import com.saltmarsh.raft.RaftClient;
import com.saltmarsh.raft.RaftTransport;
import com.saltmarsh.raft.ReplicaStatus;
import com.saltmarsh.security.ClusterTls;
import com.saltmarsh.transport.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code saltmarsh wallet}. They use the Raft ports, which answer without a quorum. */
final class ReplicaCommands {
    private static final long TIMEOUT_MILLIS = 5_000;

    private ReplicaCommands() {}

    private static RaftClient createClient(SecretsDirectoryOption secrets) throws IOException {
        return new RaftClient(new RaftTransport(ClusterTls.load(secrets.getPath())), TIMEOUT_MILLIS);
    }

    private static List<String> formatAddresses(List<Address> addresses) {
        return addresses.stream().map(Address::toString).toList();
    }

    static final class ReplicasOption {
        @Option(
                names = "--replicas",
                required = true,
                split = ",",
                paramLabel = "HOST:PORT",
                defaultValue = "${env:SALTMARSH_REPLICAS}",
                description = "The Raft addresses of the wallet replicas. Default: $SALTMARSH_REPLICAS.")
        private List<Address> addresses;

        List<String> listAddresses() {
            return formatAddresses(addresses);
        }
    }

    @Command(
            name = "format",
            description = {
                "Create a new cluster with an empty ledger.",
                "Run it once, on one replica, before its first start. The other replicas copy the cluster id from it, "
                        + "as does a replica that has lost its disk."
            })
    static final class Format implements Callable<Integer> {
        @Mixin
        private ReplicasOption replicas;

        @Option(
                names = "--data-dir",
                required = true,
                paramLabel = "DIR",
                description = "The replica's data directory.")
        private Path dataDirectory;

        @Override
        public Integer call() throws IOException {
            try (var _ = DataDirectory.lock(dataDirectory)) {
                ClusterIdentity identity = ClusterIdentity.format(dataDirectory, replicas.listAddresses());
                System.out.printf(
                        "Created cluster %d with replicas %s.%n", identity.clusterId(), identity.initialMembers());
            }
            return 0;
        }
    }

    @Command(name = "status", description = "Show each replica's state. Exits with 1 if there is no leader.")
    static final class Status implements Callable<Integer> {
        record Row(
                String address, String name, String state, long term, long lastLogIndex, List<String> awaitedPeers) {}

        @Mixin
        private ReplicasOption replicas;

        @Mixin
        private SecretsDirectoryOption secrets;

        @Option(names = "--json", description = "Print JSON.")
        private boolean isJson;

        @Override
        public Integer call() throws IOException {
            List<ReplicaStatus> statuses = createClient(secrets).probeReplicas(replicas.listAddresses());
            ReplicaStatus newest = statuses.stream()
                    .max(Comparator.comparing(ReplicaStatus::lastLogId)
                            .thenComparing(status -> status.identity() != null))
                    .orElseThrow(
                            () -> new IOException("none of replicas=%s answers".formatted(replicas.listAddresses())));
            Map<String, Row> rows = new TreeMap<>();
            newest.members()
                    .forEach(address -> rows.put(address, new Row(address, "", "unreachable", 0, 0, List.of())));
            for (ReplicaStatus status : statuses) {
                rows.put(
                        status.address(),
                        new Row(
                                status.address(),
                                status.name(),
                                describeState(status, newest),
                                status.term(),
                                status.lastLogId().index(),
                                status.awaitedPeers()));
            }
            if (isJson) {
                System.out.println(new ObjectMapper()
                        .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                        .writeValueAsString(rows.values()));
            } else {
                var table = new TextTable("ADDRESS", "NAME", "STATE", "TERM", "LAST INDEX", "WAITS FOR");
                rows.values()
                        .forEach(row -> table.addRow(
                                row.address(),
                                row.name(),
                                row.state(),
                                row.term(),
                                row.lastLogIndex(),
                                String.join(",", row.awaitedPeers())));
                System.out.print(table);
            }
            return statuses.stream().anyMatch(ReplicaStatus::isLeader) ? 0 : 1;
        }

        private static String describeState(ReplicaStatus status, ReplicaStatus newest) {
            if (status.identity() == null) {
                return "no-cluster-id";
            }
            if (!status.identity().equals(newest.identity())) {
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

    @Command(
            name = "change-replicas",
            description = {
                "Add, remove or replace replicas while the wallet serves.",
                "First start each new replica on an empty data directory, with itself and the current replicas in "
                        + "--replicas. The change commits once the new replicas have caught up."
            },
            footerHeading = "%nExample:%n",
            footer = "  saltmarsh wallet change-replicas --add host-d:7402 --remove host-a:7402")
    static final class ChangeReplicas implements Callable<Integer> {
        @Mixin
        private ReplicasOption replicas;

        @Mixin
        private SecretsDirectoryOption secrets;

        @Option(names = "--add", split = ",", paramLabel = "HOST:PORT", description = "Raft addresses to add.")
        private List<Address> added = new ArrayList<>();

        @Option(names = "--remove", split = ",", paramLabel = "HOST:PORT", description = "Raft addresses to remove.")
        private List<Address> removed = new ArrayList<>();

        @Override
        public Integer call() throws IOException, InterruptedException {
            if (added.isEmpty() && removed.isEmpty()) {
                throw new IllegalArgumentException("--add or --remove is required");
            }
            createClient(secrets)
                    .changeMembers(replicas.listAddresses(), formatAddresses(added), formatAddresses(removed));
            System.out.printf("Committed: added %s, removed %s.%n", added, removed);
            if (!removed.isEmpty()) {
                System.out.println("Stop each removed replica, and unregister it with 'saltmarsh node remove NAME'.");
            }
            return 0;
        }
    }

    @Command(name = "transfer-leadership", description = "Make another replica the leader.")
    static final class TransferLeadership implements Callable<Integer> {
        @Mixin
        private ReplicasOption replicas;

        @Mixin
        private SecretsDirectoryOption secrets;

        @Option(names = "--to", paramLabel = "HOST:PORT", description = "The new leader. Default: any live follower.")
        private @Nullable Address target;

        @Override
        public Integer call() throws IOException, InterruptedException {
            ReplicaStatus leader = createClient(secrets)
                    .transferLeadership(replicas.listAddresses(), target == null ? "" : target.toString());
            System.out.printf("%s at %s leads term %d.%n", leader.name(), leader.address(), leader.term());
            return 0;
        }
    }

    @Command(
            name = "override-vote-filter",
            description = {
                "Let a restarted replica vote although a peer does not answer.",
                "This is safe if the replica's disk is the one that it last ran on. If that disk was emptied or "
                        + "restored, commits that only the silent peers hold are lost, and budgets can be overspent."
            })
    static final class OverrideVoteFilter implements Callable<Integer> {
        @Mixin
        private SecretsDirectoryOption secrets;

        @Parameters(paramLabel = "HOST:PORT", description = "The Raft address of the waiting replica.")
        private Address address;

        @Override
        public Integer call() throws IOException {
            createClient(secrets).overrideVoteFilter(address.toString());
            System.out.printf("%s participates until its next restart.%n", address);
            return 0;
        }
    }
}
