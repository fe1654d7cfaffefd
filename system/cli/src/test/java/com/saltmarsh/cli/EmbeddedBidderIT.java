package com.saltmarsh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.saltmarsh.cluster.ClusterManifest;
import com.saltmarsh.cluster.LocalCluster;
import com.saltmarsh.cluster.NodeRole;
import com.saltmarsh.process.LoopbackPorts;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Checks which bidders serve in a cluster of the default size, and how the API and the metrics show it. */
class EmbeddedBidderIT {
    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(30);
    private static final String BID_REQUEST = """
            {"id": "r1", "imp": [{"id": "1", "banner": {"w": 300, "h": 250}}]}""";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    private final HttpClient client = HttpClient.newHttpClient();
    private ClusterManifest manifest;

    @AfterEach
    void killCluster() throws Exception {
        client.shutdownNow();
        LocalCluster.open(directory, _ -> {}).kill();
    }

    @Test
    void servesWithThreeBiddersAndLeavesRequestsToTwo() throws Exception {
        runCommand("cluster up --wallets 1 --gateways 1 --deadline-ms 2000 --node-option=gateway:--warm-up-ms=0"
                + " --node-option=bidder:--warm-up-ms=0 --base-port=" + LoopbackPorts.reserveRange());
        runCommand("campaign create sale --advertiser acme --budget 5 --bid-cpm 1 --size 300x250 --markup x");
        manifest = ClusterManifest.read(directory);

        waitForState("serving");
        // A worker leaves a slow match to a standalone bidder, and its first ones are interpreted.
        waitUntil("the embedded bidder bids", () -> {
            double previousCount = readAuctionCount();
            return sendBidRequest() == 200 && readAuctionCount() > previousCount;
        });
        double auctionCount = readAuctionCount();
        assertThat(readEmbeddedBidder().path("state").asText()).isEqualTo("enabled");
        assertThat(readEmbeddedBidder().path("witnesses").valueStream().map(JsonNode::asText))
                .containsExactlyInAnyOrder("bidder-0", "bidder-1", "bidder-2");
        assertThat(readCluster().path("nodes").findValuesAsText("role"))
                .containsExactlyInAnyOrder("wallet", "gateway", "bidder", "bidder", "bidder");

        runCommand("cluster scale --bidders 2");

        waitForState("lacks_copies");
        assertThat(sendBidRequest()).isEqualTo(200);
        assertThat(readAuctionCount()).isEqualTo(auctionCount);
        assertThat(readEmbeddedBidder().path("state").asText()).isEqualTo("lacks_witnesses");

        HttpRequest setPricer = createRequest(
                        NodeRole.WALLET, "/v1/pricer?name=model&expected_version=0", manifest.adminToken())
                .PUT(HttpRequest.BodyPublishers.noBody())
                .build();
        assertThat(client.send(setPricer, BodyHandlers.discarding()).statusCode())
                .isEqualTo(200);

        waitForState("off");
        assertThat(readEmbeddedBidder().path("state").asText()).isEqualTo("off");
    }

    private void runCommand(String command) throws Exception {
        CommandRun.runSaltmarsh(directory, command).expectSuccess();
    }

    private int sendBidRequest() throws Exception {
        HttpRequest request = createRequest(NodeRole.GATEWAY, "/openrtb2/bid", manifest.bidToken())
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(BID_REQUEST))
                .build();
        return client.send(request, BodyHandlers.discarding()).statusCode();
    }

    private JsonNode readEmbeddedBidder() throws Exception {
        return readCluster().at("/leases/0/embedded_bidder");
    }

    private JsonNode readCluster() throws Exception {
        return new ObjectMapper().readTree(readBody(NodeRole.WALLET, "/v1/cluster"));
    }

    private void waitForState(String state) throws Exception {
        waitUntil(
                "the embedded bidder has state=" + state,
                () -> readMetric("saltmarsh_gateway_embedded_bidder{state=\"%s\"}".formatted(state)) == 1);
    }

    private double readAuctionCount() throws Exception {
        return readMetric("saltmarsh_gateway_embedded_auctions_total");
    }

    private double readMetric(String name) throws Exception {
        return readBody(NodeRole.GATEWAY, "/metrics")
                .lines()
                .filter(line -> line.startsWith(name + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
                .findFirst()
                .orElseThrow();
    }

    private String readBody(NodeRole role, String path) throws Exception {
        return client.send(createRequest(role, path, manifest.adminToken()).build(), BodyHandlers.ofString())
                .body();
    }

    private HttpRequest.Builder createRequest(NodeRole role, String path, String token) {
        return HttpRequest.newBuilder(URI.create(manifest.getHttpUrls(role).getFirst() + path))
                .header("Authorization", "Bearer " + token);
    }

    private static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        long startNanos = System.nanoTime();
        while (!condition.call()) {
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .as("the wait until " + description)
                    .isLessThan(WAIT_TIMEOUT);
            Thread.sleep(50);
        }
    }
}
