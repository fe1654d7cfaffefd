package com.saltmarsh.cli;

import static com.saltmarsh.receipt.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.admin.ApiCaller;
import com.saltmarsh.cluster.ClusterManifest;
import com.saltmarsh.cluster.LocalCluster;
import com.saltmarsh.cluster.NodeRole;
import com.saltmarsh.node.bidder.TestPricers;
import com.saltmarsh.process.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A cluster whose pricer halves each price, and throws or hangs for the requests with certain floors. */
class PricerIT {
    private static final String PRICER_STATEMENTS =
            """
            for (Candidate candidate : auction.impressions().getFirst().candidates()) {
                if (candidate.getTerms().minPriceMicros() == 666) throw new AssertionError("broken model");
                if (candidate.getTerms().minPriceMicros() == 777) new java.util.concurrent.Semaphore(0).acquireUninterruptibly();
                candidate.setPriceMicros(candidate.getPriceMicros() / 2);
            }
            if (Runtime.getRuntime().availableProcessors() != %d) throw new AssertionError("wrong processor count");
            """.formatted(Runtime.getRuntime().availableProcessors());

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private Path clusterDirectory;
    private ApiCaller gateway;
    private long receivedMicros;

    @AfterEach
    void killCluster() throws Exception {
        LocalCluster.open(clusterDirectory, _ -> {}).kill();
    }

    @Test
    void chargesThePricersPricesAndSurvivesItsFaults() throws Exception {
        clusterDirectory = directory.resolve("cluster");
        runCommand(
                "cluster up --wallets 1 --gateways 1 --bidders 1 --deadline-ms 500 --node-option=gateway:--warm-up-ms=0 "
                        + "--node-option=bidder:--warm-up-ms=0 --base-port " + LoopbackPorts.reserveRange()
                        + " --pricer",
                TestPricers.buildJar(directory, "\"half\"", PRICER_STATEMENTS));
        ClusterManifest manifest = ClusterManifest.read(clusterDirectory);
        gateway = new ApiCaller(manifest.getHttpUrls(NodeRole.GATEWAY).getFirst(), manifest.bidToken());
        var wallet = new ApiCaller(manifest.getHttpUrls(NodeRole.WALLET).getFirst(), manifest.adminToken());
        var bidder = new ApiCaller(manifest.getHttpUrls(NodeRole.BIDDER).getFirst(), manifest.adminToken());
        wallet.putCampaign("sale", "news.example", 1_000_000, 3000).expectStatus(201);
        waitUntil(() -> requestBid("0").equals("1.5"));

        assertThat(requestBid("2")).isEqualTo("no-match");
        assertThat(requestBid("0.666")).isEqualTo("unavailable");
        assertThat(requestBid("0.777")).isEqualTo("timeout");
        waitUntil(() -> bidder.sendGet("/readyz").getStatus() == 503);
        waitUntil(() -> requestBid("0").equals("1.5"));

        assertThat(bidder.sendGet("/metrics").getBody())
                .contains(
                        "saltmarsh_bidder_pricer_auctions_total{result=\"failed\"} 1.0",
                        "saltmarsh_bidder_pricer_invalid_prices_total 1.0",
                        "saltmarsh_bidder_pricer_hangs_total 1.0");
        assertThat(bidder.sendGet("/readyz").getStatus()).isEqualTo(200);
        waitUntil(() -> requestBid("0.666").equals("unavailable")
                && bidder.sendGet("/readyz").getStatus() == 503);
        waitUntil(() -> requestBid("0").equals("1.5"));
        assertThat(bidder.sendGet("/readyz").getStatus()).isEqualTo(200);

        assertThat(runCommand("wallet pricer")).contains("half");
        runCommand("wallet set-pricer --none");
        waitUntil(() -> requestBid("0").equals("3.0"));
        waitUntil(() ->
                wallet.getJson("/v1/campaigns/sale/spend").path("spent_micros").asLong() == receivedMicros);
        runCommand("wallet set-pricer other");
        waitUntil(() -> requestBid("0").equals("unavailable"));
    }

    /** Returns the bid's CPM, or the no-bid reason. */
    private String requestBid(String floorCpm) {
        ApiCaller.Reply reply =
                gateway.sendRequest("POST", "/openrtb2/bid", ApiCaller.formatBidRequest("news.example", floorCpm));
        if (reply.getStatus() == 204) {
            return reply.getHeader("X-No-Bid-Reason");
        }
        double priceCpm =
                reply.expectStatus(200).requiredAt("/seatbid/0/bid/0/price").asDouble();
        receivedMicros += Math.round(1000 * priceCpm);
        return Double.toString(priceCpm);
    }

    private String runCommand(String words, Object... arguments) throws IOException {
        return CommandRun.runSaltmarsh(clusterDirectory, words, arguments).expectSuccess();
    }
}
