package com.saltmarsh.cli;

import static com.saltmarsh.receipt.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.ApiCaller;
import com.saltmarsh.process.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that know each other by host name, all on the same ports, and that move between loopback addresses as pods do. */
class AddressReuseIT {
    private static final long BUDGET_MICROS = 10_000_000_000L;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final Map<String, String> addressesByName = new TreeMap<>();
    private final Map<String, Process> processesByName = new HashMap<>();
    private List<String> replicaNames;
    private Path runtimeDirectory;
    private int httpPort;

    @BeforeEach
    void reserveResources() throws IOException {
        httpPort = LoopbackPorts.reserveRange();
        runtimeDirectory = Files.createTempDirectory(Path.of("/dev/shm"), "saltmarsh-test-");
    }

    @AfterEach
    void releaseResources() throws IOException {
        killNodes(processesByName.keySet().toArray(String[]::new));
        PathUtils.deleteDirectory(runtimeDirectory);
    }

    @Test
    void replicaOnAddressOfDeadOneCountsOnce() throws Exception {
        startCluster(List.of("w1", "w2", "w3", "w4", "w5"), List.of("g1"));
        createCaller("w1")
                .putCampaign("sale", "news.example", BUDGET_MICROS, 1000)
                .expectStatus(201);

        // The record of w3 stays, as it does in a resolver's cache.
        killNodes("w3");
        setAddress("w2", addressesByName.get("w3"));
        killNodes("w2");
        startNodes("w2");
        waitUntilReady("w2");

        killNodes("w4", "w5");
        createCaller("w1").sendRequest("POST", "/v1/campaigns/sale:pause", "").expectStatus(503);
        createCaller("w1").putCampaign("sale", "news.example", 1_000_000, 1000).expectStatus(503);
        assertThat(Files.readAllLines(directory.resolve("w1.log")))
                .filteredOn(
                        line -> line.contains("dialed address=" + formatRaftAddress("w3") + ", but reached node=w2"))
                .hasSizeBetween(1, 3);

        killNodes("w1", "w2");
        startNodes("w3", "w4", "w5");
        waitUntilReady("w3");
        JsonNode campaign = createCaller("w3").getJson("/v1/campaigns/sale");
        assertThat(campaign.required("status").asText()).isEqualTo("active");
        assertThat(campaign.required("budget_micros").asLong()).isEqualTo(BUDGET_MICROS);
    }

    @Test
    void storeIsUnreachableWhileItsNameLeadsToAnotherAndIsFoundAtItsNewAddress() throws Exception {
        startCluster(List.of("w1"), List.of("g1", "g2"));
        waitUntil(() -> listUnreachableNodes().isEmpty());

        setAddress("g2", addressesByName.get("g1"));
        killNodes("g2");
        Path walletLog = directory.resolve("w1.log");
        waitUntil(() -> readText(walletLog).contains("dialed node=g2"));
        assertThat(listUnreachableNodes()).containsExactly("g2");

        setAddress("g2", "127.0.0.99");
        startNodes("g2");
        waitUntil(() -> getStatus("g2", "/healthz") == 200);
        long startNanos = System.nanoTime();
        waitUntil(() -> listUnreachableNodes().isEmpty());
        // The JVM's default would keep the outdated address for 30 s.
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(10));
    }

    private void startCluster(List<String> replicas, List<String> gateways) throws IOException {
        replicaNames = replicas;
        List<String> names = new ArrayList<>(replicas);
        names.addAll(gateways);
        for (String name : names) {
            setAddress(name, "127.0.0." + (11 + addressesByName.size()));
        }
        runCommand("init");
        runCommand("wallet format", "--data-dir", directory.resolve("w1"));
        startNodes(names.toArray(String[]::new));
        replicas.forEach(this::waitUntilReady);
        waitUntil(() ->
                createCaller("w1").getJson("/v1/cluster").required("leases").size() == gateways.size());
        if (!createCaller("w1")
                .getJson("/v1/cluster")
                .required("leader")
                .asText()
                .equals("w1")) {
            runCommand("wallet transfer-leadership", "--to", formatRaftAddress("w1"));
        }
    }

    private void setAddress(String name, String address) throws IOException {
        addressesByName.put(name, address);
        List<String> lines = addressesByName.entrySet().stream()
                .map(entry -> entry.getValue() + " " + entry.getKey())
                .toList();
        Files.move(
                Files.write(directory.resolve("hosts.tmp"), lines),
                directory.resolve("hosts"),
                StandardCopyOption.ATOMIC_MOVE);
    }

    private String formatRaftAddress(String name) {
        return name + ":" + (httpPort + 2);
    }

    private Map<String, String> createEnvironment() {
        return Map.of(
                "SALTMARSH_JVM_OPTIONS",
                "-Djdk.net.hosts.file=" + directory.resolve("hosts"),
                "SALTMARSH_SECRETS_DIR",
                directory.resolve("secrets").toString(),
                "SALTMARSH_REPLICAS",
                replicaNames.stream().map(this::formatRaftAddress).collect(Collectors.joining(",")));
    }

    private void runCommand(String words, Object... arguments) throws IOException {
        CommandRun.runProcess(
                        createEnvironment(),
                        CommandRun.createCommand(words, arguments).toArray())
                .expectSuccess();
    }

    private void startNodes(String... names) throws IOException {
        for (String name : names) {
            boolean isReplica = replicaNames.contains(name);
            List<String> command = new ArrayList<>(CommandRun.createCommand(
                    isReplica ? "wallet" : "gateway",
                    "--name=" + name,
                    "--host-id=" + name,
                    "--data-dir=" + directory.resolve(name),
                    "--listen-host=" + addressesByName.get(name),
                    "--advertise-host=" + name,
                    "--http-port=" + httpPort,
                    "--allow-plain-http"));
            command.addAll(
                    isReplica
                            ? List.of(
                                    "--raft-port=" + (httpPort + 2),
                                    "--runtime-dir=" + runtimeDirectory,
                                    "--election-timeout-ms=1000")
                            : List.of("--wallets=w1:" + (httpPort + 1), "--warm-up-ms=0"));
            var builder = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(
                            directory.resolve(name + ".log").toFile()));
            builder.environment().putAll(createEnvironment());
            processesByName.put(name, builder.start());
        }
    }

    private void killNodes(String... names) {
        for (String name : names) {
            processesByName.remove(name).destroyForcibly().onExit().join();
        }
    }

    private void waitUntilReady(String name) {
        waitUntil(() -> getStatus(name, "/readyz") == 200);
    }

    /** Returns 0 while the port is closed. */
    private int getStatus(String name, String target) {
        try {
            return createCaller(name).sendGet(target).getStatus();
        } catch (IllegalStateException _) {
            return 0;
        }
    }

    private List<String> listUnreachableNodes() {
        return createCaller("w1")
                .getJson("/v1/receipts:status")
                .required("unreachable_nodes")
                .valueStream()
                .map(JsonNode::asText)
                .toList();
    }

    private ApiCaller createCaller(String name) {
        String secret = readText(directory.resolve("secrets/tokens"))
                .lines()
                .filter(line -> line.startsWith("admin admin "))
                .findFirst()
                .orElseThrow()
                .split(" ", -1)[2];
        return new ApiCaller("http://" + addressesByName.get(name) + ":" + httpPort, secret);
    }

    private static String readText(Path file) {
        return Uncheck.get(() -> Files.readString(file));
    }
}
