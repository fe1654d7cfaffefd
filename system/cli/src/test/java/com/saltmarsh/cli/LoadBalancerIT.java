package com.saltmarsh.cli;

import static com.saltmarsh.receipt.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.admin.ApiCaller;
import com.saltmarsh.cluster.ClusterNode;
import com.saltmarsh.cluster.LocalCluster;
import com.saltmarsh.process.LoopbackPorts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Puts deploy/haproxy.cfg, without TLS, in front of two gateways. {@link DeploymentIT} covers its TLS options. */
class LoadBalancerIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private HttpRequest bidRequest;

    @AfterEach
    void killCluster() throws Exception {
        LocalCluster.open(directory, _ -> {}).kill();
    }

    @Test
    void avoidsPausedGatewayAndLosesNoRequestToDrain() throws Exception {
        int basePort = LoopbackPorts.reserveRange();
        runCommand(
                "cluster up --wallets 1 --gateways 2 --bidders 4 --deadline-ms 2000 --node-option=gateway:--drain-grace-ms=2000"
                        + " --node-option=gateway:--warm-up-ms=0 --node-option=bidder:--warm-up-ms=0 --base-port="
                        + basePort);
        runCommand("campaign create sale --advertiser acme --budget 500 --bid-cpm 1 --size 300x250 --markup x");
        var manifest = LocalCluster.open(directory, _ -> {}).readManifest();
        List<ClusterNode> gateways = manifest.nodes().stream()
                .filter(node -> node.name().startsWith("gateway"))
                .toList();
        int port = LoopbackPorts.reserveRange();
        bidRequest = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/openrtb2/bid"))
                .header("Authorization", "Bearer " + manifest.bidToken())
                .POST(BodyPublishers.ofString(ApiCaller.formatBidRequest("news.example", "0")))
                .build();
        try (var _ = Haproxy.start(
                directory,
                Map.of(
                        " ssl .*",
                        "",
                        "bind :7443",
                        "bind 127.0.0.1:" + port,
                        "g1.example.net:7410",
                        URI.create(gateways.get(0).httpUrl()).getAuthority(),
                        "g2.example.net:7410",
                        URI.create(gateways.get(1).httpUrl()).getAuthority()))) {
            waitUntil(() -> sendRequest().join() == 200);

            sendSignal("STOP", gateways.get(0));
            List<CompletableFuture<Integer>> statuses = new ArrayList<>();
            for (int index = 0; index < 40; index++) {
                statuses.add(sendRequest());
                statuses.getLast()
                        .copy()
                        .completeOnTimeout(0, 200, TimeUnit.MILLISECONDS)
                        .join();
            }
            // The paused gateway gets another request only if the other one has as many unanswered.
            waitUntil(() ->
                    statuses.stream().filter(status -> status.getNow(0) == 200).count() >= 37);
            sendSignal("CONT", gateways.get(0));

            ProcessHandle draining = ProcessHandle.of(gateways.get(0).pid()).orElseThrow();
            draining.destroy();
            while (draining.isAlive()) {
                assertThat(sendRequest().join()).isIn(200, 204);
            }
            waitUntil(() -> sendRequest().join() == 200);
        }
    }

    /** Completes with 0 if there is no response. */
    private CompletableFuture<Integer> sendRequest() {
        return client.sendAsync(bidRequest, BodyHandlers.discarding())
                .handle((response, _) -> response == null ? 0 : response.statusCode());
    }

    private static void sendSignal(String signal, ClusterNode node) throws IOException {
        CommandRun.runProcess(Map.of(), "sh", "-c", "kill -%s %d".formatted(signal, node.pid()))
                .expectSuccess();
    }

    private void runCommand(String words) throws IOException {
        CommandRun.runProcess(
                        Map.of(),
                        CommandRun.createCommand(words, "--data-dir=" + directory)
                                .toArray())
                .expectSuccess();
    }
}
