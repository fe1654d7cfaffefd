package com.saltmarsh.faultsuite;

import static com.saltmarsh.cluster.NodeRole.BIDDER;
import static com.saltmarsh.cluster.NodeRole.GATEWAY;
import static com.saltmarsh.cluster.NodeRole.WALLET;
import static com.saltmarsh.faultsuite.Commands.runCommand;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.client.AdminClient;
import com.saltmarsh.cluster.NodeRole;
import com.saltmarsh.pricing.BidPricer;
import com.saltmarsh.process.JvmCommand;
import com.saltmarsh.process.LoopbackPorts;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.SecretsDirectory;
import com.saltmarsh.security.Token;
import com.saltmarsh.security.TokenFile;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The processes of one scenario: in one network namespace each, or on loopback where those are not permitted. */
final class TestCluster implements AutoCloseable {
    /** Many clusters share a machine, so the deadline leaves room for scheduling delays. */
    static final Duration DEADLINE = Duration.ofMillis(100);

    /** With fewer CPUs, a gateway serves its callers on the cell's thread. */
    private static final int MIN_CPUS_FOR_WORKERS = 3;

    private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(2);

    private static final String NEXT_BUILD_DIRECTORY = "data/next-build";

    final HttpClient httpClient;
    private final Path directory;
    private final Setup setup;
    private final boolean hasNamespaces;
    private final List<String> extraOptions;
    private final List<Node> nodes = new ArrayList<>();
    private final Map<Node, Process> processes = new ConcurrentHashMap<>();
    private final @Nullable HttpsAuthority httpsAuthority;
    private List<Token> tokens = List.of();
    private volatile boolean usesNextBuild;

    /** {@code extraOptions} go to every node. */
    TestCluster(Path directory, Setup setup, boolean hasNamespaces, List<String> extraOptions) throws Exception {
        this.directory = directory;
        this.setup = setup;
        this.hasNamespaces = hasNamespaces;
        this.extraOptions = extraOptions;
        int basePort = LoopbackPorts.reserveRange();
        for (NodeRole role : NodeRole.values()) {
            for (int index = 0; index < setup.getNodeCount(role); index++) {
                String name = role.getLabel() + "-" + index;
                String host = hasNamespaces ? Namespaces.formatAddress(nodes.size()) : "127.0.0.1";
                nodes.add(new Node(
                        name,
                        role,
                        setup == Setup.HTTPS ? "https" : "http",
                        host,
                        basePort + 3 * nodes.size(),
                        directory.resolve("data/" + name)));
            }
        }
        httpsAuthority = setup == Setup.HTTPS ? new HttpsAuthority(directory.resolve("data/https"), nodes) : null;
        httpClient =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    }

    /** With namespaces each node has a file system of its own, which a scenario can fill and no other can stall. */
    void startCluster() throws Exception {
        SecretsDirectory.initialize(getSecretsDirectory());
        if (hasNamespaces) {
            Namespaces.createNetwork(nodes);
        }
        if (setup == Setup.NEXT_BUILD) {
            NextBuild.createBuild(directory.resolve(NEXT_BUILD_DIRECTORY));
        }
        for (Node node : nodes) {
            Files.createDirectories(node.dataDirectory());
            if (hasNamespaces) {
                runCommand("mount", "-t", "tmpfs", "-o", "size=512m", node.name(), node.dataDirectory());
            }
        }
        runCommand(Stream.concat(
                        JvmCommand.createCommand("wallet").stream(),
                        Stream.of(
                                "format",
                                "--secrets-dir=" + getSecretsDirectory(),
                                "--data-dir=" + nodes.getFirst().dataDirectory(),
                                "--replicas=" + joinWallets(Node::getRaftPort)))
                .toArray());
        // No start, restart or wipe of a node may need the secrets.
        var tokenFile = new TokenFile(getSecretsDirectory());
        tokens = tokenFile.readTokens();
        Files.delete(tokenFile.getPath());
        for (Node node : nodes) {
            startNode(node);
        }
        waitUntil("every node is ready", () -> nodes.stream().allMatch(this::isReady));
        if (setup == Setup.PRICER) {
            try (AdminClient client = createAdminClient()) {
                var _ = client.setPricer("cpu");
            }
        }
        if (setup.embedding == Setup.Embedding.SERVING) {
            waitUntilEmbeddedBiddersServe();
        }
    }

    void waitUntilEmbeddedBiddersServe() throws Exception {
        for (Node gateway : getNodes(GATEWAY)) {
            waitForEmbeddedState(gateway, "serving");
        }
    }

    /** Throws unless each gateway's process has run auctions the way that the setup is meant to test. */
    void requireExpectedDataPath() throws IOException, InterruptedException {
        for (Node gateway : getNodes(GATEWAY)) {
            if (setup.embedding == Setup.Embedding.SERVING
                    && readGauge(gateway, "saltmarsh_gateway_embedded_auctions_total") == 0) {
                throw new IllegalStateException(
                        "the embedded bidder of node=%s has run no auction".formatted(gateway.name()));
            }
            if (Runtime.getRuntime().availableProcessors() >= MIN_CPUS_FOR_WORKERS
                    && readGauge(gateway, "saltmarsh_gateway_workers") < 2) {
                throw new IllegalStateException("node=%s has no worker threads".formatted(gateway.name()));
            }
        }
    }

    void waitForEmbeddedState(Node gateway, String state) throws Exception {
        waitUntil(
                "the embedded bidder of %s has state=%s".formatted(gateway.name(), state),
                () -> readGauge(gateway, "saltmarsh_gateway_embedded_bidder{state=\"%s\"}".formatted(state)) == 1);
    }

    void startNode(Node node) throws IOException {
        List<String> command = new ArrayList<>(hasNamespaces ? List.of("ip", "netns", "exec", node.name()) : List.of());
        command.addAll(JvmCommand.createCommand(node.role().getLabel()));
        // The optimizing compiler would use more CPU than the whole scenario. Without it the JVM reserves a fifth of
        // production's code cache, and then runs a full collection after 7 MB of compiled code instead of 36 MB.
        command.addAll(command.indexOf("-cp"), List.of("-XX:TieredStopAtLevel=1", "-XX:ReservedCodeCacheSize=240m"));
        if (usesNextBuild) {
            NextBuild.editCommand(command, node.role(), directory.resolve(NEXT_BUILD_DIRECTORY));
        }
        command.addAll(List.of(
                "--name=" + node.name(),
                "--host-id=" + setup.getHostId(node),
                "--zone=" + setup.getZone(node),
                "--data-dir=" + node.dataDirectory(),
                "--secrets-dir=" + getSecretsDirectory(),
                "--listen-host=" + node.host(),
                "--http-port=" + node.httpPort()));
        command.addAll(httpsAuthority == null ? List.of("--allow-plain-http") : httpsAuthority.listNodeOptions());
        command.addAll(
                node.role() == WALLET
                        ? List.of("--raft-port=" + node.getRaftPort(), "--replicas=" + joinWallets(Node::getRaftPort))
                        : List.of(
                                "--wallets=" + joinWallets(Node::getPeerPort),
                                "--warm-up-ms=" + (setup == Setup.NEXT_BUILD ? 0 : 500)));
        if (node.role() == GATEWAY) {
            command.add("--receipt-durability=" + setup.durability.name().toLowerCase(Locale.ROOT));
            command.add("--witnesses=" + setup.witnessCount);
            command.add("--embedded-bidder=" + (setup.embedding != Setup.Embedding.OFF));
            command.add("--deadline-ms=" + DEADLINE.toMillis());
        }
        if (node.role() == BIDDER && setup == Setup.PRICER) {
            command.add("--pricer=" + findProductDirectory().resolve("pricers/cpu-pricer.jar"));
        }
        if (node.role() == WALLET && setup == Setup.FOLLOWER_GRANTS) {
            command.add("--follower-grant-cells=1");
        }
        command.addAll(extraOptions);
        processes.put(
                node,
                new ProcessBuilder(command)
                        .redirectErrorStream(true)
                        .redirectOutput(Redirect.appendTo(getLogFile(node).toFile()))
                        .start());
    }

    private static Path findProductDirectory() {
        String jarUrl = BidPricer.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toString();
        return Path.of(URI.create(jarUrl)).resolveSibling("");
    }

    Process getProcess(Node node) {
        return Objects.requireNonNull(processes.get(node));
    }

    boolean areAllNodesRunning() {
        return processes.values().stream().allMatch(Process::isAlive);
    }

    /** Selects the build of the nodes that start from now on. */
    void setUsesNextBuild(boolean usesNextBuild) {
        this.usesNextBuild = usesNextBuild;
    }

    @Nullable
    HttpsAuthority findHttpsAuthority() {
        return httpsAuthority;
    }

    /** Returns the output of all of the node's processes. */
    String readLog(Node node) throws IOException {
        return Files.readString(getLogFile(node), StandardCharsets.ISO_8859_1);
    }

    private Path getLogFile(Node node) {
        return directory.resolve(node.name() + ".log");
    }

    Path getSecretsDirectory() {
        return directory.resolve("data/secrets");
    }

    List<Node> getNodes() {
        return List.copyOf(nodes);
    }

    List<Node> getNodes(NodeRole role) {
        return nodes.stream().filter(node -> node.role() == role).toList();
    }

    List<String> getHttpUrls(NodeRole role) {
        return getNodes(role).stream().map(Node::getHttpUrl).toList();
    }

    Node getNode(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no node has name='%s'".formatted(name)));
    }

    String getSecret(Scope scope) {
        return Token.findSecret(tokens, scope).orElseThrow();
    }

    AdminClient createAdminClient() throws IOException {
        return new AdminClient(getHttpUrls(WALLET), getSecret(Scope.ADMIN));
    }

    JsonNode getJson(String path) throws IOException {
        try (AdminClient client = createAdminClient()) {
            return client.getJson(path);
        }
    }

    /** Reuses the connection of the readiness probes, because a new client would take CPU time from the load. */
    double readGauge(Node node, String name) throws IOException, InterruptedException {
        return findMetric(node, name).orElseThrow();
    }

    OptionalDouble findMetric(Node node, String name) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(node.getHttpUrl() + "/metrics"))
                .header("Authorization", "Bearer " + getSecret(Scope.ADMIN))
                .timeout(WAIT_TIMEOUT)
                .build();
        String prefix = name + " ";
        return httpClient
                .send(request, BodyHandlers.ofString())
                .body()
                .lines()
                .filter(line -> line.startsWith(prefix))
                .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
                .findFirst();
    }

    /** Only connects, because a gateway that lacks CPU time answers {@code /healthz} seconds later. */
    boolean isListening(Node node) {
        try (var _ = new Socket(node.host(), node.httpPort())) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        long startNanos = System.nanoTime();
        while (!condition.call()) {
            if (System.nanoTime() - startNanos > WAIT_TIMEOUT.toNanos()) {
                throw new TimeoutException("waited %d s until %s".formatted(WAIT_TIMEOUT.toSeconds(), description));
            }
            Thread.sleep(50);
        }
    }

    @Override
    public void close() {
        processes.values().forEach(Process::destroyForcibly);
        processes.values().forEach(process -> process.onExit().join());
        httpClient.shutdownNow();
    }

    private String joinWallets(ToIntFunction<Node> getPort) {
        return getNodes(WALLET).stream()
                .map(node -> node.host() + ":" + getPort.applyAsInt(node))
                .collect(Collectors.joining(","));
    }

    boolean isReady(Node node) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(node.getHttpUrl() + "/readyz"))
                .timeout(Duration.ofSeconds(1))
                .build();
        return httpClient
                .sendAsync(request, BodyHandlers.discarding())
                .handle((response, _) -> response != null && response.statusCode() == 200)
                .join();
    }
}
