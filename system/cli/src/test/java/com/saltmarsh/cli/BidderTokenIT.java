package com.saltmarsh.cli;

import static com.saltmarsh.receipt.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.saltmarsh.cluster.LocalCluster;
import com.saltmarsh.process.LoopbackPorts;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BidderTokenIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    private JsonNode manifest;

    @BeforeEach
    void startCluster() throws Exception {
        CommandRun.runSaltmarsh(
                        directory,
                        "cluster up --wallets 1 --gateways 1 --bidders 1",
                        "--base-port=" + LoopbackPorts.reserveRange(),
                        "--node-option=gateway:--warm-up-ms=0",
                        "--node-option=bidder:--warm-up-ms=0")
                .expectSuccess();
        manifest = new ObjectMapper().readTree(directory.resolve("cluster.json").toFile());
    }

    @AfterEach
    void killCluster() throws Exception {
        LocalCluster.open(directory, _ -> {}).kill();
    }

    @ParameterizedTest
    @CsvSource({"wallet, gateway", "gateway, wallet"})
    void acceptsTokenOnlyWhileReplicaOrGatewayConfirmsIt(String firstRole, String secondRole) throws Exception {
        killNode(firstRole);
        assertThat(getMetricsStatus()).isEqualTo(200);

        killNode(secondRole);
        assertThat(getMetricsStatus()).isEqualTo(503);
    }

    private void killNode(String role) {
        JsonNode node = findNode(role);
        ProcessHandle.of(node.path("pid").asLong()).orElseThrow().destroyForcibly();
        // The process is no child of this one, and may never be reaped.
        URI url = URI.create(node.path("http_url").asText());
        waitUntil(() -> {
            try (var _ = new Socket(url.getHost(), url.getPort())) {
                return false;
            } catch (IOException _) {
                return true;
            }
        });
    }

    private int getMetricsStatus() throws Exception {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(findNode("bidder").path("http_url").asText() + "/metrics"))
                .header(
                        "Authorization",
                        "Bearer " + manifest.path("admin_token").asText())
                .build();
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(request, BodyHandlers.discarding()).statusCode();
        }
    }

    private JsonNode findNode(String role) {
        return manifest.path("nodes")
                .valueStream()
                .filter(node -> node.path("role").asText().equals(role))
                .findFirst()
                .orElseThrow();
    }
}
