package com.saltmarsh.cli;

import static com.saltmarsh.receipt.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.cluster.ClusterManifest;
import com.saltmarsh.cluster.ClusterNode;
import com.saltmarsh.cluster.LocalCluster;
import com.saltmarsh.cluster.NodeRole;
import com.saltmarsh.process.LoopbackPorts;
import com.saltmarsh.security.RecoverySecret;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Checks the token lease, the lockout remedy and restores on real processes. */
class TokenIT {
    private static final Duration LEASE_TTL = Duration.ofSeconds(3);
    private static final String TEST_REQUEST = """
            {"id": "r", "test": 1, "imp": [{"id": "1", "banner": {"w": 300, "h": 250}}]}""";

    private final HttpClient client = HttpClient.newHttpClient();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    private ClusterManifest manifest;
    private ClusterNode wallet;
    private ClusterNode gateway;
    private ClusterNode bidder;

    @BeforeEach
    void startCluster() throws IOException {
        List<String> options = new ArrayList<>(List.of(
                "--base-port=" + LoopbackPorts.reserveRange(),
                "--node-option=gateway:--warm-up-ms=0",
                "--node-option=gateway:--deadline-ms=2000",
                "--node-option=bidder:--warm-up-ms=0"));
        for (NodeRole role : NodeRole.values()) {
            options.add("--node-option=%s:--lease-ttl-ms=%d".formatted(role.getLabel(), LEASE_TTL.toMillis()));
        }
        runCommand("cluster up --wallets 3 --gateways 1 --bidders 1", options.toArray());
        manifest = ClusterManifest.read(directory);
        wallet = manifest.getNodes(NodeRole.WALLET).getFirst();
        gateway = manifest.getNodes(NodeRole.GATEWAY).getFirst();
        bidder = manifest.getNodes(NodeRole.BIDDER).getFirst();
    }

    @AfterEach
    void killCluster() throws Exception {
        client.close();
        LocalCluster.open(directory, _ -> {}).kill();
    }

    @Test
    void refusesEveryTokenOneLeaseTtlAfterTheQuorumIsLost() throws Exception {
        runCommand("campaign create sale --advertiser acme --budget 5 --bid-cpm 1 --size 300x250 --markup x");
        List<ClusterNode> survivors = List.of(wallet, gateway, bidder);
        assertThat(survivors).allMatch(node -> getStatus(node, "/metrics", manifest.adminToken()) == 200);
        assertThat(survivors).allMatch(node -> getStatus(node, "/metrics", "unknown") == 401);

        manifest.getNodes(NodeRole.WALLET).stream().skip(1).forEach(TokenIT::killNode);
        Thread.sleep(LEASE_TTL);

        for (ClusterNode node : survivors) {
            assertThat(getStatus(node, "/metrics", manifest.adminToken()))
                    .as(node.name())
                    .isEqualTo(503);
            assertThat(sendRequest(node, "GET", "/healthz/metrics", "none", "").body())
                    .containsPattern("(?m)^saltmarsh_wallet_(connections|has_leader) ")
                    .doesNotContain("micros");
        }
        assertThat(getStatus(wallet, "/v1/spend?allow_stale=local", manifest.adminToken()))
                .isEqualTo(503);
        assertThat(getStatus(wallet, "/v1/spend?allow_stale=local", readRecoverySecret()))
                .isEqualTo(200);
        assertThat(CommandRun.runSaltmarsh(directory, "wallet status").expectFailure())
                .contains("the wallet has no leader");
        assertBidsAreUnavailable();

        killNode(gateway);
        startNode(gateway);
        assertBidsAreUnavailable();

        runCommand("cluster up");
        assertThat(sendBidRequest(manifest.bidToken())).isEqualTo("204 test");
        assertThat(sendBidRequest("unknown")).isEqualTo("401 ");
        assertThat(getStatus(bidder, "/metrics", manifest.adminToken())).isEqualTo(200);
    }

    @Test
    void recoversFromLockoutOnlyWithTheSecretOfTheReplica() throws Exception {
        Path secretFile = Path.of(wallet.dataDir(), RecoverySecret.FILE_NAME);
        assertThat(sendRequest(wallet, "DELETE", "/v1/tokens/admin", readRecoverySecret(), "")
                        .statusCode())
                .isEqualTo(200);
        CommandRun.runSaltmarsh(directory, "token list").expectFailure();
        assertThat(getStatus(bidder, "/metrics", manifest.adminToken())).isEqualTo(401);

        String rescueToken = CommandRun.runProcess(
                        Map.of(),
                        CommandRun.createCommand(
                                        "token add rescue --scope admin",
                                        "--wallet-url=" + wallet.httpUrl(),
                                        "--token-file=" + secretFile)
                                .toArray())
                .expectSuccess()
                .strip();

        String recoverySecret = readRecoverySecret();
        for (ClusterNode node : manifest.nodes()) {
            assertThat(getStatus(node, "/metrics", rescueToken)).as(node.name()).isEqualTo(200);
            assertThat(getStatus(node, "/metrics", recoverySecret))
                    .as(node.name())
                    .isEqualTo(node.equals(wallet) ? 200 : 401);
        }

        killNode(wallet);
        runCommand("cluster up");
        assertThat(getStatus(wallet, "/metrics", recoverySecret)).isEqualTo(401);
        assertThat(runCommand("token list")).contains("admin-2");
        assertThat(directory.resolve("cluster.json"))
                .content()
                .contains(manifest.bidToken())
                .doesNotContain(manifest.adminToken());

        Files.delete(directory.resolve("secrets/tokens"));
        runCommand("cluster up");
        assertThat(runCommand("token list")).contains("admin-3");
        assertThat(sendBidRequest(ClusterManifest.read(directory).bidToken())).isEqualTo("204 test");
    }

    @Test
    void keepsRotationThroughRestoreAndIgnoresTheTokenFile() throws Exception {
        Path tokenFile = directory.resolve("secrets/tokens");
        String originalText = Files.readString(tokenFile);
        Path backup = directory.resolve("wallet.backup");
        runCommand("wallet backup", backup);
        String newToken = runCommand("token add operator --scope admin").strip();
        assertThat(sendRequest(wallet, "DELETE", "/v1/tokens/admin", newToken, "")
                        .statusCode())
                .isEqualTo(200);
        LocalCluster.open(directory, _ -> {}).kill();
        List<ClusterNode> replicas = manifest.getNodes(NodeRole.WALLET);
        for (ClusterNode replica : replicas) {
            PathUtils.deleteDirectory(Path.of(replica.dataDir()));
        }
        String addresses =
                replicas.stream().map(node -> "127.0.0.1:" + node.getRaftPort()).collect(Collectors.joining(","));
        runCommand("wallet restore", backup, "--data-dir", wallet.dataDir(), "--replicas", addresses);
        Files.writeString(tokenFile, "A replica that read this file would not start");

        for (ClusterNode replica : replicas) {
            startNode(replica);
        }
        String recoverySecret = readRecoverySecret();
        waitUntil(() -> getStatus(wallet, "/v1/cluster", recoverySecret) == 200);
        Thread.sleep(Duration.ofSeconds(1));
        assertThat(replicas).allMatch(node -> getStatus(node, "/v1/cluster", manifest.adminToken()) == 503);

        startNode(gateway);
        for (ClusterNode replica : replicas) {
            waitUntil(() -> {
                assertThat(getStatus(replica, "/v1/cluster", manifest.adminToken()))
                        .isIn(401, 503);
                return getStatus(replica, "/v1/cluster", newToken) == 200;
            });
            assertThat(getStatus(replica, "/v1/cluster", manifest.adminToken())).isEqualTo(401);
        }
        Files.writeString(tokenFile, originalText);
    }

    private void assertBidsAreUnavailable() {
        assertThat(List.of(manifest.bidToken(), "unknown"))
                .map(this::sendBidRequest)
                .containsOnly("204 unavailable");
    }

    private static void killNode(ClusterNode node) {
        node.findProcess().orElseThrow().destroyForcibly();
        waitUntil(() -> node.findProcess().isEmpty());
    }

    private void startNode(ClusterNode node) throws IOException {
        new ProcessBuilder(node.command())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve(node.name() + ".log").toFile())
                .start();
        HttpRequest request =
                HttpRequest.newBuilder(URI.create(node.httpUrl() + "/healthz")).build();
        waitUntil(() -> client.sendAsync(request, BodyHandlers.discarding())
                .handle((response, _) -> response != null)
                .join());
    }

    private String readRecoverySecret() throws IOException {
        return Files.readString(Path.of(wallet.dataDir(), RecoverySecret.FILE_NAME))
                .strip();
    }

    /** Returns the status and the reason for a no-bid. */
    private String sendBidRequest(String token) {
        HttpResponse<String> response = sendRequest(gateway, "POST", "/openrtb2/bid", token, TEST_REQUEST);
        return response.statusCode() + " "
                + response.headers().firstValue("X-No-Bid-Reason").orElse("");
    }

    private int getStatus(ClusterNode node, String target, String token) {
        return sendRequest(node, "GET", target, token, "").statusCode();
    }

    private HttpResponse<String> sendRequest(
            ClusterNode node, String method, String target, String token, String body) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(node.httpUrl() + target))
                .version(HttpClient.Version.HTTP_1_1)
                .method(method, BodyPublishers.ofString(body))
                .header("Authorization", "Bearer " + token)
                .build();
        return client.sendAsync(request, BodyHandlers.ofString()).join();
    }

    private String runCommand(String words, Object... arguments) throws IOException {
        return CommandRun.runSaltmarsh(directory, words, arguments).expectSuccess();
    }
}
