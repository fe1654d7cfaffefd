package com.saltmarsh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.saltmarsh.admin.NodeTokens;
import com.saltmarsh.admin.TokenCopy;
import com.saltmarsh.cluster.LocalCluster;
import com.saltmarsh.process.LoopbackPorts;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Checks the {@link TokenCopy} of a real gateway, which also writes that file periodically. */
class GatewayRevocationIT {
    /** The periodic write precedes some confirmations by chance, but not this many. */
    private static final int REVOCATION_COUNT = 12;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    private JsonNode manifest;

    @BeforeEach
    void startCluster() throws Exception {
        CommandRun.runSaltmarsh(
                        directory,
                        "cluster up --wallets 1 --gateways 1 --bidders 0 --node-option=gateway:--warm-up-ms=0",
                        "--base-port=" + LoopbackPorts.reserveRange())
                .expectSuccess();
        manifest = new ObjectMapper().readTree(directory.resolve("cluster.json").toFile());
    }

    @AfterEach
    void killCluster() throws Exception {
        LocalCluster.open(directory, _ -> {}).kill();
    }

    @Test
    void storesRevocationBeforeConfirmingIt() throws Exception {
        Path dataDirectory = Path.of(getNodeField("gateway", "data_dir"));
        try (HttpClient client = HttpClient.newHttpClient()) {
            for (int index = 0; index < REVOCATION_COUNT; index++) {
                sendAdminRequest(client, "POST", "/v1/tokens?scope=read-only&name=viewer" + index);
                sendAdminRequest(client, "DELETE", "/v1/tokens/viewer" + index);

                assertThat(TokenCopy.open(dataDirectory, new NodeTokens())
                                .flushTokens()
                                .storedTokens()
                                .revokedNames())
                        .contains("viewer" + index);
            }
        }
    }

    private void sendAdminRequest(HttpClient client, String method, String target) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(getNodeField("wallet", "http_url") + target))
                .method(method, HttpRequest.BodyPublishers.noBody())
                .header(
                        "Authorization",
                        "Bearer " + manifest.path("admin_token").asText())
                .build();
        HttpResponse<String> response = client.send(request, BodyHandlers.ofString());
        assertThat(response.statusCode()).as(response.body()).isBetween(200, 204);
    }

    private String getNodeField(String role, String fieldName) {
        return manifest.path("nodes")
                .valueStream()
                .filter(node -> node.path("role").asText().equals(role))
                .findFirst()
                .orElseThrow()
                .path(fieldName)
                .asText();
    }
}
