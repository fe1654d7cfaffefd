package com.saltmarsh.cli;

import com.saltmarsh.admin.client.AdminClient;
import com.saltmarsh.process.LoopbackPorts;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.TokenFile;
import com.saltmarsh.transport.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Two wallet replicas, a gateway and a bidder inside this process. The wallet's cache thereby has the classes of a leader, of
 * a follower and of the admin API.
 */
final class TrainingCluster {

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final Path directory;
    private final Path secretsDirectory;
    private final String adminSecret;
    private int nextPort;

    TrainingCluster(Path directory, Path secretsDirectory) throws IOException {
        this.directory = directory;
        this.secretsDirectory = secretsDirectory;
        adminSecret = addToken(Scope.ADMIN);
        nextPort = LoopbackPorts.reserveRange();
    }

    /** The nodes run until the process ends. The caller of the process limits its time. */
    void runRounds(int roundCount) throws IOException, InterruptedException {
        String bidSecret = addToken(Scope.BID);
        List<Address> raftAddresses = List.of(takeAddress(), takeAddress());
        String replicasOption = "--replicas=%s,%s".formatted(raftAddresses.getFirst(), raftAddresses.getLast());
        runCommand(List.of(
                "wallet",
                "format",
                replicasOption,
                "--secrets-dir=" + secretsDirectory,
                "--data-dir=" + directory.resolve("wallet-0")));
        List<Node> wallets = new ArrayList<>();
        for (Address raftAddress : raftAddresses) {
            wallets.add(startNode(
                    "wallet",
                    wallets.size(),
                    replicasOption,
                    "--raft-port=" + raftAddress.port(),
                    "--runtime-dir=" + directory,
                    "--election-timeout-ms=1000",
                    "--snapshot-interval-seconds=1"));
        }
        String walletsOption = "--wallets=" + wallets.getFirst().peerAddress();
        Node gateway = startNode("gateway", 0, walletsOption, "--warm-up-ms=0", "--deadline-ms=500");
        var _ = startNode("bidder", 0, walletsOption, "--warm-up-ms=0");
        var client = new TrainingClient(wallets.stream().map(Node::client).toList(), gateway.httpPort(), bidSecret);
        for (Node node : List.of(wallets.getFirst(), wallets.getLast(), gateway)) {
            node.waitForSuccess("/readyz");
        }
        client.importCampaigns();
        for (int round = 0; round < roundCount; round++) {
            client.sendRound();
        }
    }

    private Address takeAddress() {
        return new Address(LoopbackPorts.HOST, nextPort++);
    }

    /** Starts a gateway or a bidder that finds no wallet, so that the cache has the classes of its command and its HTTP port. */
    void startIsolatedNode(String role) throws InterruptedException {
        startNode(role, 0, "--wallets=" + takeAddress(), "--warm-up-ms=0").waitForSuccess("/healthz");
    }

    private String addToken(Scope scope) throws IOException {
        return new TokenFile(secretsDirectory)
                .addToken("training-" + scope.getLabel(), scope)
                .secret();
    }

    private Node startNode(String role, int index, String... roleOptions) {
        String name = role + "-" + index;
        Address httpAddress = takeAddress();
        Address peerAddress = takeAddress();
        List<String> arguments = new ArrayList<>(List.of(
                role,
                "--name=" + name,
                "--host-id=" + name,
                "--data-dir=" + directory.resolve(name),
                "--secrets-dir=" + secretsDirectory,
                "--http-port=" + httpAddress.port(),
                "--peer-port=" + peerAddress.port()));
        arguments.addAll(List.of(roleOptions));
        Thread.ofPlatform().daemon().name(name).start(() -> runCommand(arguments));
        return new Node(
                new AdminClient(List.of("http://" + httpAddress), adminSecret), httpAddress.port(), peerAddress);
    }

    private static void runCommand(List<String> arguments) {
        String[] argumentArray = arguments.toArray(String[]::new);
        int exitStatus = Main.createCommandLine(argumentArray).execute(argumentArray);
        if (exitStatus != 0) {
            Runtime.getRuntime().halt(exitStatus);
        }
    }

    private record Node(AdminClient client, int httpPort, Address peerAddress) {
        void waitForSuccess(String path) throws InterruptedException {
            while (true) {
                try {
                    client.openStream(path).close();
                    return;
                } catch (IOException _) {
                    Thread.sleep(POLL_INTERVAL);
                }
            }
        }
    }
}
