package com.saltmarsh.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.saltmarsh.admin.ReplicaAdministrator;
import com.saltmarsh.admin.ReplicaAdministrator.MemberChange;
import com.saltmarsh.admin.client.AdminApiException;
import com.saltmarsh.admin.client.AdminClient;
import com.saltmarsh.cluster.ClusterManifest;
import com.saltmarsh.cluster.NodeRole;
import com.saltmarsh.node.wallet.WalletNode;
import com.saltmarsh.os.TemporaryDirectory;
import com.saltmarsh.process.LoopbackPorts;
import com.saltmarsh.process.UsageException;
import com.saltmarsh.raft.ClusterIdentity;
import com.saltmarsh.raft.RaftAddresses;
import com.saltmarsh.raft.RaftRequestException;
import com.saltmarsh.raft.RaftTransport;
import com.saltmarsh.security.ClusterTls;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.Token;
import com.saltmarsh.security.TokenFile;
import com.saltmarsh.transport.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code saltmarsh wallet} that create and administer the group of replicas. */
final class ReplicaCommands {
    private ReplicaCommands() {}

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
            return addresses.stream().map(Address::toString).toList();
        }
    }

    @Command(
            name = "format",
            description = {
                "Create a new cluster, whose ledger has the tokens of the file 'tokens' in --secrets-dir.",
                "Run it once, on one replica, before its first start. The other replicas copy the cluster id from it, "
                        + "as does a replica that has lost its disk."
            },
            footer = {
                "",
                "Example:",
                "  saltmarsh wallet format --data-dir wallet-0 --secrets-dir secrets --replicas 127.0.0.1:7402"
            })
    static final class Format implements Callable<Integer> {
        @Mixin
        private ReplicasOption replicas;

        @Mixin
        private SecretsDirectoryOption secretsDirectory;

        @Option(
                names = "--data-dir",
                required = true,
                paramLabel = "DIR",
                description = "The replica's data directory.")
        private Path dataDirectory;

        @Option(names = "--json", description = "Print JSON.")
        private boolean isJson;

        @Override
        public Integer call() throws IOException, InterruptedException {
            List<Token> tokens = readFirstTokens();
            TemporaryDirectory.requireExecutable();
            ClusterIdentity identity = WalletNode.formatLedger(dataDirectory, replicas.listAddresses(), tokens);
            String clusterId = Long.toString(identity.clusterId());
            System.out.println(
                    isJson
                            ? JsonNodeFactory.instance.objectNode().put("cluster_id", clusterId)
                            : "Created cluster %s with replicas %s and tokens %s."
                                    .formatted(
                                            clusterId,
                                            identity.initialMembers(),
                                            tokens.stream().map(Token::name).toList()));
            return 0;
        }

        private List<Token> readFirstTokens() throws IOException {
            var file = new TokenFile(secretsDirectory.getPath());
            List<Token> tokens = file.readTokens();
            if (Token.findSecret(tokens, Scope.ADMIN).isEmpty()) {
                throw new IOException(
                        "%s has no token with scope=admin; add a line 'NAME admin SECRET'".formatted(file.getPath()));
            }
            Set<String> names = new HashSet<>();
            Set<String> secrets = new HashSet<>();
            for (Token token : tokens) {
                if (!names.add(token.name()) || !secrets.add(token.secret())) {
                    throw new IOException(
                            "token name=%s repeats the name or the secret of an earlier line of %s; make both unique"
                                    .formatted(token.name(), file.getPath()));
                }
            }
            return tokens;
        }
    }

    /** Runs one operation, through the admin API or the Raft ports, and prints the state of each replica after it. */
    abstract static class GroupCommand extends AdminApiCommand {
        @Option(
                names = "--replicas",
                split = ",",
                paramLabel = "HOST:PORT",
                defaultValue = "${env:SALTMARSH_REPLICAS}",
                description =
                        "Use these Raft ports, which need no token, unless --wallet-url or --data-dir is given. Default: $SALTMARSH_REPLICAS.")
        private List<String> raftAddresses = new ArrayList<>();

        @Option(
                names = "--secrets-dir",
                paramLabel = "DIR",
                defaultValue = "${env:SALTMARSH_SECRETS_DIR}",
                description = "The certificates for --replicas. Default: $SALTMARSH_SECRETS_DIR.")
        private @Nullable Path secretsDirectory;

        abstract JsonNode callApi(AdminClient client) throws IOException;

        abstract void callRaftPorts(ReplicaAdministrator administrator) throws InterruptedException;

        /** A token cannot be checked without a quorum, so the other commands reach a local cluster through its Raft ports. */
        boolean needsQuorum() {
            return true;
        }

        @Override
        void runCommand(AdminClient client) throws IOException {
            printReplicas(callApi(client));
        }

        @Override
        boolean tryRunWithoutApi() throws IOException, InterruptedException {
            if (raftAddresses.isEmpty() || hasAddressOption()) {
                Optional<Path> clusterDirectory = findClusterDirectory();
                if (needsQuorum() || clusterDirectory.isEmpty()) {
                    return false;
                }
                secretsDirectory = clusterDirectory.get().resolve(ClusterManifest.SECRETS_DIRECTORY_NAME);
                raftAddresses = ClusterManifest.read(clusterDirectory.get()).getNodes(NodeRole.WALLET).stream()
                        .map(node -> new Address(LoopbackPorts.HOST, node.getRaftPort()).toString())
                        .toList();
            }
            if (secretsDirectory == null) {
                throw new UsageException("--replicas needs --secrets-dir; or give --wallet-url");
            }
            var administrator =
                    new ReplicaAdministrator(new RaftTransport(ClusterTls.load(secretsDirectory)), raftAddresses);
            callRaftPorts(administrator);
            printReplicas(administrator.describeReplicas());
            return true;
        }

        void printReplicas(JsonNode group) throws IOException {
            if (isJson) {
                group.path("replicas").forEach(output::println);
                return;
            }
            var table = new TextTable("ADDRESS", "NAME", "STATE", "TERM", "LAST INDEX", "CLUSTER ID", "WAITS FOR");
            for (JsonNode replica : group.path("replicas")) {
                table.addRow(
                        replica.path("address").asText(),
                        replica.path("name").asText(),
                        replica.path("state").asText(),
                        replica.path("term").asLong(),
                        replica.path("last_log_index").asLong(),
                        replica.path("cluster_id").asText(),
                        joinValues(replica.path("awaited_peers")));
            }
            output.print(table);
        }
    }

    @Command(
            name = "status",
            description = "Show each replica's state. Exits with 1 if there is no leader.",
            footer = {"", "Example:", "  saltmarsh wallet status --json"})
    static final class Status extends GroupCommand {
        @Override
        boolean needsQuorum() {
            return false;
        }

        @Override
        JsonNode callApi(AdminClient client) throws IOException {
            return client.getJson("/v1/replicas");
        }

        @Override
        void callRaftPorts(ReplicaAdministrator administrator) {}

        @Override
        void printReplicas(JsonNode group) throws IOException {
            super.printReplicas(group);
            if (!group.findValuesAsText("state").contains("leader")) {
                throw new IOException("the wallet has no leader");
            }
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
    static final class ChangeReplicas extends GroupCommand {

        @Option(names = "--add", split = ",", paramLabel = "HOST:PORT", description = "Raft addresses to add.")
        private List<Address> added = new ArrayList<>();

        @Option(names = "--remove", split = ",", paramLabel = "HOST:PORT", description = "Raft addresses to remove.")
        private List<Address> removed = new ArrayList<>();

        @Override
        JsonNode callApi(AdminClient client) throws IOException {
            var parameters = new StringBuilder();
            added.forEach(address -> parameters.append(formatParameter("add", address.toString())));
            removed.forEach(address -> parameters.append(formatParameter("remove", address.toString())));
            while (true) {
                try {
                    // Without a leader there is no version, and the request gets that error.
                    String version =
                            client.getJson("/v1/replicas").path("version").asText();
                    return client.sendConditional("POST", "/v1/replicas:change?" + parameters, version);
                } catch (AdminApiException exception) {
                    if (!exception.getProblem().path("in_progress").asBoolean()) {
                        throw exception;
                    }
                    printProgress();
                }
            }
        }

        @Override
        void callRaftPorts(ReplicaAdministrator administrator) throws InterruptedException {
            while (true) {
                try {
                    administrator.changeReplicas(new MemberChange(added, removed), _ -> {});
                    return;
                } catch (RaftRequestException exception) {
                    if (!exception.isInProgress()) {
                        throw exception;
                    }
                    printProgress();
                }
            }
        }

        private void printProgress() {
            System.err.printf("Waiting for replicas %s to copy the ledger%n", added);
        }

        @Override
        void printReplicas(JsonNode group) throws IOException {
            super.printReplicas(group);
            if (!removed.isEmpty()) {
                System.err.println("Stop each removed replica, and unregister it with 'saltmarsh node remove NAME'.");
            }
        }
    }

    @Command(
            name = "transfer-leadership",
            description = "Make another replica the leader.",
            footer = {"", "Example:", "  saltmarsh wallet transfer-leadership --to host-b:7402"})
    static final class TransferLeadership extends GroupCommand {

        @Option(names = "--to", paramLabel = "HOST:PORT", description = "The new leader. Default: any live follower.")
        private @Nullable Address target;

        @Override
        JsonNode callApi(AdminClient client) throws IOException {
            return client.sendJson(
                    "POST",
                    "/v1/replicas:transfer-leadership?"
                            + formatParameter("to", target == null ? null : target.toString()),
                    Map.of());
        }

        @Override
        void callRaftPorts(ReplicaAdministrator administrator) throws InterruptedException {
            administrator.transferLeadership(target);
        }
    }

    @Command(
            name = "override-vote-filter",
            description = {
                "Let a restarted replica vote although a peer does not answer.",
                "This is safe if the replica's disk is the one that it last ran on. If that disk was emptied or "
                        + "restored, commits that only the silent peers hold are lost, and budgets can be overspent."
            },
            footer = {"", "Example:", "  saltmarsh wallet override-vote-filter host-b:7402"})
    static final class OverrideVoteFilter extends GroupCommand {

        @Parameters(paramLabel = "HOST:PORT", description = "The Raft address of the waiting replica.")
        private Address address;

        @Override
        boolean needsQuorum() {
            return false;
        }

        @Override
        JsonNode callApi(AdminClient client) throws IOException {
            String normalizedAddress = RaftAddresses.normalize(address.toString());
            String lastLogIndex = client.getJson("/v1/replicas")
                    .path("replicas")
                    .valueStream()
                    .filter(replica -> replica.path("address").asText().equals(normalizedAddress))
                    .map(replica -> replica.path("last_log_index").asText())
                    .findFirst()
                    .orElseThrow(() -> new IOException(
                            "replica=%s is not listed by 'saltmarsh wallet status'".formatted(address)));
            return client.sendConditional(
                    "POST",
                    "/v1/replicas:override-vote-filter?" + formatParameter("replica", address.toString()),
                    lastLogIndex);
        }

        @Override
        void callRaftPorts(ReplicaAdministrator administrator) {
            administrator.overrideVoteFilter(address, _ -> {});
        }
    }
}
