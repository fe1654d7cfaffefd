package com.saltmarsh.cli;

import static com.saltmarsh.admin.ApiCaller.formatBidRequest;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.ApiCaller;
import com.saltmarsh.admin.ApiCaller.Reply;
import com.saltmarsh.cluster.ClusterManifest;
import com.saltmarsh.cluster.ClusterNode;
import com.saltmarsh.cluster.LocalCluster;
import com.saltmarsh.cluster.NodeRole;
import com.saltmarsh.process.LoopbackPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Uses one real cluster through {@code bin/saltmarsh} and HTTP only. Calls rotate over gateways and wallet replicas. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ClusterIT {
    private static final Path SAMPLE_DIRECTORY = Path.of("../../../shared/openrtb-samples");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private static Path directory;

    private static int basePort;
    private int callCount;

    @BeforeAll
    static void startCluster() throws IOException {
        basePort = LoopbackPorts.reserveRange();
        runCommand(
                        "cluster up --gateways 2 --bidders 4 --deadline-ms 2000",
                        "--base-port=" + basePort,
                        "--node-option=gateway:--warm-up-ms=0",
                        "--node-option=bidder:--warm-up-ms=0")
                .expectSuccess();
    }

    @AfterAll
    static void killCluster() throws Exception {
        LocalCluster.open(directory, _ -> {}).kill();
    }

    @Test
    @Order(1)
    void managesCampaignThroughCommandLine() throws Exception {
        runCommand(
                        "campaign create cli --advertiser acme --budget 5 --bid-cpm 2.50 --domains cli.example --size 300x250 --markup =A1")
                .expectSuccess();
        long spentMicros = awaitBidFromEachGateway("cli.example");
        assertThat(awaitSpendReport("cli").path("spent_micros").asLong())
                .isEqualTo(spentMicros)
                .isEqualTo(5_000);
        assertThat(runCommand("spend cli").expectSuccess()).contains("$5.00", "$0.005");
        assertThat(runCommand("campaign update cli --budget 0.004").expectFailure())
                .contains("409", "$0.004", "$0.005");

        runCommand("campaign pause cli").expectSuccess();
        assertThat(runCommand("campaign explain cli").expectSuccess())
                .startsWith("paused:")
                .doesNotContain("no_traffic");

        Path workbook = directory.resolve("campaigns.xlsx");
        assertThat(runCommand("campaign export", workbook).expectUsageError()).contains(".csv");
        assertThat(workbook).doesNotExist();
        Path file = directory.resolve("campaigns.csv");
        runCommand("campaign export", file).expectSuccess();
        Files.writeString(file, Files.readString(file).replace("5.00", "7.25"));
        assertThat(runCommand("campaign import", file).expectSuccess()).startsWith("0 created, 1 updated");
        assertThat(runCommand("campaign audit cli").expectSuccess())
                .contains("budget: $5.00 -> $7.25\n", "status: active -> paused");
    }

    @Test
    @Order(1)
    void storesNoInvalidOptionOfRunningNodes() throws Exception {
        var storedOptions = readManifest().nodeOptions();
        for (String option : List.of("--drain-grace=600", "-Xmx2gg")) {
            assertThat(runCommand("cluster up --node-option gateway:" + option).expectFailure())
                    .contains(option);
            assertThat(readManifest().nodeOptions()).isEqualTo(storedOptions);
        }
        for (String option : List.of(
                "gateway:--https-certificate=cert.pem",
                "gateway:--deadline-ms=0",
                "wallet:--election-timeout-ms=1",
                "bidder:--count=0",
                "bidder:--https-key=key.pem")) {
            assertThat(runCommand("cluster up --node-option " + option).expectFailure())
                    .contains("not stored", "must");
            assertThat(readManifest().nodeOptions()).isEqualTo(storedOptions);
        }
        runCommand("cluster up --node-option wallet:--snapshot-interval-seconds=30")
                .expectSuccess();
    }

    @Test
    @Order(2)
    void bindsPauseAndLowerBudgetBeforeAcknowledging() throws Exception {
        selectWallet()
                .putCampaign("binding", "binding.example", 100_000_000, 2_500)
                .expectStatus(201);
        long spentMicros = awaitBidFromEachGateway("binding.example");
        selectWallet().sendRequest("POST", "/v1/campaigns/binding:pause", "").expectStatus(200);
        expectNoBidFromEachGateway("binding.example");
        selectWallet().editCampaign("POST", "/v1/campaigns/binding:resume", "").expectStatus(200);
        spentMicros += awaitBidFromEachGateway("binding.example");
        selectWallet()
                .putCampaign("binding", "binding.example", spentMicros + 2_499, 2_500)
                .expectStatus(200);
        expectNoBidFromEachGateway("binding.example");
    }

    @Test
    @Order(3)
    void refusesInvalidRequestsAndSpendsNothing() throws Exception {
        selectWallet()
                .putCampaign("refusals", "refusals.example", 5_000_000, 2_500)
                .expectStatus(201);
        long spentMicros = awaitBidFromEachGateway("refusals.example");
        String request = formatBidRequest("refusals.example", "0").strip();

        sendBidRequest(request.substring(0, request.length() - 1)).expectStatus(400);
        sendBidRequest(request, "Authorization", "Bearer " + readManifest().adminToken())
                .expectStatus(401);
        sendBidRequest(request + " ".repeat(256 << 10)).expectStatus(413);
        sendBidRequest(request, "Content-Type", "application/x-protobuf").expectStatus(415);
        assertThat(sendBidRequest("{\"test\": 1," + request.substring(1)).getHeader("X-No-Bid-Reason"))
                .isEqualTo("test");

        assertThat(awaitSpendReport("refusals").path("spent_micros").asLong()).isEqualTo(spentMicros);
    }

    @Test
    @Order(4)
    void answersExchangeSamplesAndReportsTheirExactSpend() throws Exception {
        assumeTrue(Files.isDirectory(SAMPLE_DIRECTORY), "optional: needs the exchanges' sample requests");
        String campaigns = """
                id,advertiser_id,budget_usd,bid_cpm_usd,max_bid_cpm_usd,deal_ids,creative_id,format,width,height,duration_seconds,mime_type,markup
                deal,acme,100,0.20,10,1452f.eadb4.7aaa|XY-Agency2-0001,video,video,,,30,video/mp4,<VAST/>
                deal,,,,,,300x250,banner,300,250,,,<b/>
                open,acme,100,0.10,10,,300x250,banner,300,250,,,<b/>
                open,,,,,,300x600,banner,300,600,,,<b/>
                open,,,,,,728x90,banner,728,90,,,<b/>
                open,,,,,,320x50,banner,320,50,,,<b/>
                open,,,,,,468x60,banner,468,60,,,<b/>
                open,,,,,,100x123,banner,100,123,,,<b/>
                open,,,,,,video,video,,,30,video/mp4,<VAST/>
                """.replace(
                        "<VAST/>",
                        "<VAST version='2.0'><Ad><InLine><Creatives><Creative><Linear/></Creative></Creatives></InLine></Ad></VAST>");
        selectWallet()
                .sendRequest("POST", "/v1/campaigns:import", campaigns, "Content-Type", "text/csv")
                .expectStatus(200);
        long spentMicros = awaitBidFromEachGateway("any.example");
        Map<String, String> answers = new TreeMap<>();
        try (Stream<Path> files =
                Files.find(SAMPLE_DIRECTORY, 2, (file, _) -> file.toString().endsWith(".json"))) {
            for (Path file : files.toList()) {
                // A sample's tmax can expire on a busy machine. That answer is free, as the total below confirms.
                Reply reply = awaitResult(
                        () -> sendBidRequest(Files.readString(file)),
                        result -> !result.getHeader("X-No-Bid-Reason").matches("timeout|budget"));
                spentMicros += sumPrices(reply);
                answers.put(file.getFileName().toString(), describeAnswer(reply));
            }
        } finally {
            selectWallet().sendRequest("POST", "/v1/campaigns/open:pause", "").expectStatus(200);
        }

        assertThat(answers).hasSize(35);
        answers.values().removeIf("open 100"::equals);
        assertThat(answers.entrySet())
                .map(Object::toString)
                .containsExactlyInAnyOrder(
                        "6.2.3-mobile.json=open 500",
                        "6.2.5-pmp-direct-deal.json=204 no-match",
                        "breq.banner.json=204 test",
                        "breq.native.json=204 no-match",
                        "breq.video.json=deal 5300 1452f.eadb4.7aaa, deal 3500 1452f.eadb4.7aaa, open 2000",
                        "dooh.json=204 no-match",
                        "gumgum_bid_request.json=open 130",
                        "interstitial-no-size.json=204 no-match",
                        "mopub_bid_request.json=open 650",
                        "openrtb1_req.json=400 imp[0].id: is required",
                        "openrtb_2_2_req_imp.json=open 151",
                        "openrtb_2_2_req_video.json=204 no-match",
                        "openrtb_wseat_req.json=204 no-match",
                        "BidSwitchAdX.json=204 no-match",
                        "casale_bid_request.json=204 no-match",
                        "ortb-2.6-to-2.5-downconvert.json=204 no-match",
                        "smaato_bid_request.json=204 no-match");
        assertThat(awaitSpendReport("open").path("spent_micros").asLong()
                        + awaitSpendReport("deal").path("spent_micros").asLong())
                .isEqualTo(spentMicros);
    }

    @Test
    @Order(5)
    void keepsSpendAndTheRestOfTheBudgetAfterEveryProcessIsKilled() throws Exception {
        selectWallet().putCampaign("crash", "crash.example", 1_000_000, 2_500).expectStatus(201);
        List<ProcessHandle> processes = readManifest().nodes().stream()
                .map(node -> ProcessHandle.of(node.pid()).orElseThrow())
                .toList();
        Set<String> bidIds = new HashSet<>();
        bidIds.add(listBids(awaitBid("crash.example")).getFirst().path("id").asText());
        processes.forEach(ProcessHandle::destroyForcibly);

        runCommand("cluster up").expectSuccess();

        assertThat(selectWallet()
                        .getJson("/v1/campaigns/crash/spend")
                        .path("spent_micros")
                        .asLong())
                .isEqualTo(2_500);
        for (int bidCount = 1; bidCount < 400; bidCount++) {
            bidIds.add(listBids(awaitBid("crash.example")).getFirst().path("id").asText());
        }
        assertThat(bidIds).hasSize(400);
        expectNoBidFromEachGateway("crash.example");
        assertThat(awaitSpendReport("crash").path("spent_micros").asLong()).isEqualTo(1_000_000);
    }

    @Test
    @Order(6)
    void scalesAndFindsNodeThatWasRestartedByHand() throws Exception {
        List<String> gatewayUrls = readManifest().getHttpUrls(NodeRole.GATEWAY);
        runCommand("cluster scale --bidders 5").expectSuccess();
        ClusterNode bidder = readManifest().nodes().getLast();
        bidder.findProcess().orElseThrow().destroyForcibly();
        awaitResult(bidder::findProcess, process -> process.isEmpty());
        Process restarted = new ProcessBuilder(bidder.command())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("restarted.log").toFile())
                .start();
        awaitResult(bidder::findProcess, process -> process.isPresent());
        assertThat(runCommand("cluster up --json").expectSuccess()).contains("\"pid\":" + restarted.pid());

        runCommand("cluster scale --bidders 1").expectSuccess();

        assertThat(restarted.waitFor()).isZero();
        assertThat(readManifest().nodes())
                .map(ClusterNode::name)
                .containsExactly("wallet-0", "wallet-1", "wallet-2", "gateway-0", "bidder-0");
        awaitBid("refusals.example");

        runCommand("cluster scale --bidders 2").expectSuccess();

        assertThat(readManifest().getHttpUrls(NodeRole.GATEWAY)).isEqualTo(gatewayUrls);
        awaitBidFromEachGateway("refusals.example");
    }

    @Test
    @Order(7)
    void administersReplicasThroughHttp() throws Exception {
        var admin = new ApiCaller(
                readManifest().getHttpUrls(NodeRole.WALLET).getFirst(),
                readManifest().adminToken());
        List<String> addresses = admin.getJson("/v1/replicas").findValuesAsText("address");
        for (int index : List.of(1, 0)) {
            JsonNode group = admin.sendRequest(
                            "POST", "/v1/replicas:transfer-leadership?to=" + addresses.get(index), "")
                    .expectStatus(200);
            assertThat(group.findValuesAsText("state").get(index)).isEqualTo("leader");
        }
        admin.sendRequest("POST", "/v1/replicas:change", "").expectStatus(400);
        String removal = "/v1/replicas:change?remove=" + addresses.get(2);
        admin.sendRequest("POST", removal, "").expectStatus(428);
        String entityTag =
                '"' + admin.getJson("/v1/replicas").required("version").asText() + '"';
        admin.sendRequest(
                        "POST", "/v1/replicas:change?remove=" + String.join(",", addresses), "", "If-Match", entityTag)
                .expectStatus(409);
        // This change was sent before the previous one.
        admin.sendRequest("POST", removal, "", "If-Match", entityTag).expectStatus(412);
        String override = "/v1/replicas:override-vote-filter?replica=" + addresses.get(2);
        admin.sendRequest("POST", override, "").expectStatus(428);
        admin.sendRequest("POST", override, "", "If-Match", "\"0\"").expectStatus(412);
        runCommand("wallet override-vote-filter", addresses.get(2)).expectSuccess();

        assertThat(runCommand("wallet change-replicas --remove", addresses.get(2))
                        .expectSuccess())
                .contains("not-a-member");

        assertThat(admin.sendRequest("POST", "/v1/replicas:change?add=" + addresses.get(2), "", "If-Match", "*")
                        .expectStatus(200)
                        .findValuesAsText("state"))
                .hasSize(3)
                .doesNotContain("not-a-member");
    }

    @Test
    @Order(8)
    void reportsReplicaAsReadyOnlyWhileItCanServeReads() throws Exception {
        List<ClusterNode> wallets = readManifest().getNodes(NodeRole.WALLET);
        var caller = new ApiCaller(wallets.getFirst().httpUrl(), readManifest().adminToken());
        Callable<Integer> readiness =
                () -> caller.sendRequest("GET", "/readyz", "").getStatus();
        String peerPids = wallets.stream()
                .skip(1)
                .map(node -> Long.toString(node.findProcess().orElseThrow().pid()))
                .collect(joining(" "));
        awaitResult(readiness, status -> status == 200);
        try {
            CommandRun.runProcess(Map.of(), "sh", "-c", "kill -STOP " + peerPids)
                    .expectSuccess();
            // The replica still knows a leader, as a replica that is catching up does.
            assertThat(readiness.call()).isEqualTo(503);
        } finally {
            CommandRun.runProcess(Map.of(), "sh", "-c", "kill -CONT " + peerPids)
                    .expectSuccess();
        }
        awaitResult(readiness, status -> status == 200);
    }

    @Test
    @Order(9)
    void gatewayBindsItsPortsBeforeTheWarmUpAndDrainsDuringIt() throws Exception {
        ClusterNode gateway = readManifest().getNodes(NodeRole.GATEWAY).getLast();
        gateway.findProcess().orElseThrow().destroy();
        awaitResult(gateway::findProcess, process -> process.isEmpty());
        assertThat(listLeaseStates(gateway)).isEmpty();
        Path logFile = directory.resolve("warm-up.log");
        Process process = new ProcessBuilder(gateway.command().stream()
                        .map(argument -> argument.replace("--warm-up-ms=0", "--warm-up-ms=600000"))
                        .toList())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        awaitResult(() -> Path.of(gateway.dataDir(), "warm-up.tmp"), Files::exists);

        var caller = new ApiCaller(gateway.httpUrl(), readManifest().bidToken());
        assertThat(caller.sendRequest("GET", "/healthz", "").getStatus()).isEqualTo(200);
        assertThat(caller.sendRequest("GET", "/readyz", "").getStatus()).isEqualTo(503);
        new Socket(
                        InetAddress.getLoopbackAddress(),
                        URI.create(gateway.httpUrl()).getPort() + 1)
                .close();
        awaitResult(() -> listLeaseStates(gateway), List.of("open")::equals);

        process.destroy();

        assertThat(process.onExit().get(30, TimeUnit.SECONDS).exitValue()).isZero();
        assertThat(logFile).content().contains("Drained").doesNotContain("Warmed up", "warm-up failed", "ERROR");
        assertThat(listLeaseStates(gateway)).isEmpty();
    }

    @Test
    @Order(10)
    void refusesPortsOfRunningCluster(@TempDir Path otherDirectory) throws Exception {
        assertThat(runCommand("cluster up --base-port", basePort, "--data-dir", otherDirectory)
                        .expectFailure())
                .contains("port " + basePort, "--base-port");
    }

    @Test
    @Order(11)
    void stopsClusterWithMalformedTokenFile() throws Exception {
        List<ClusterNode> nodes = readManifest().nodes();
        assertThat(nodes).anyMatch(node -> node.findProcess().isPresent());
        Path tokenFile = directory.resolve("secrets/tokens");
        String tokens = Files.readString(tokenFile);
        Files.writeString(tokenFile, tokens + "malformed line\n");
        try {
            assertThat(runCommand("spend").expectFailure()).contains("line 5 of", "secrets/tokens");

            runCommand("cluster down").expectSuccess();

            assertThat(nodes).allMatch(node -> node.findProcess().isEmpty());
        } finally {
            Files.writeString(tokenFile, tokens);
        }
    }

    @Test
    @Order(12)
    void namesTheCauseOfFailedStartAndLeavesNoProcess() throws Exception {
        assertThat(runCommand("cluster up --node-option gateway:--unknown=1").expectFailure())
                .contains("exited with status 2", "--unknown=1");
        assertThat(readManifest().nodes()).allMatch(node -> node.findProcess().isEmpty());
        assertThat(readManifest().nodeOptions().get(NodeRole.GATEWAY))
                .containsExactly("--warm-up-ms=0", "--deadline-ms=2000");
        runCommand("cluster down").expectSuccess();
    }

    private static CommandRun runCommand(String words, Object... arguments) throws IOException {
        // No process here runs long enough to repay the optimizing compiler.
        return CommandRun.runProcess(
                Map.of("SALTMARSH_DATA_DIR", directory.toString(), "JDK_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1"),
                CommandRun.createCommand(words, arguments).toArray());
    }

    private static ClusterManifest readManifest() throws IOException {
        return ClusterManifest.read(directory);
    }

    private String selectUrl(NodeRole role) throws IOException {
        List<String> urls = readManifest().getHttpUrls(role);
        return urls.get(callCount++ % urls.size());
    }

    private ApiCaller selectWallet() throws IOException {
        return new ApiCaller(selectUrl(NodeRole.WALLET), readManifest().adminToken());
    }

    private List<String> listLeaseStates(ClusterNode gateway) throws IOException {
        return selectWallet()
                .getJson("/v1/cluster")
                .path("leases")
                .valueStream()
                .filter(lease -> lease.path("gateway").asText().equals(gateway.name()))
                .map(lease -> lease.path("state").asText())
                .toList();
    }

    private Reply sendBidRequest(String body, String... headers) throws IOException {
        return new ApiCaller(selectUrl(NodeRole.GATEWAY), readManifest().bidToken())
                .sendRequest("POST", "/openrtb2/bid", body, headers);
    }

    private Reply awaitBid(String domain) throws Exception {
        return awaitResult(() -> sendBidRequest(formatBidRequest(domain, "0")), reply -> reply.getStatus() == 200);
    }

    /** Returns the total price. */
    private long awaitBidFromEachGateway(String domain) throws Exception {
        List<String> urls = readManifest().getHttpUrls(NodeRole.GATEWAY);
        long totalMicros = 0;
        for (String url : urls) {
            var gateway = new ApiCaller(url, readManifest().bidToken());
            totalMicros += sumPrices(awaitResult(
                    () -> gateway.sendRequest("POST", "/openrtb2/bid", formatBidRequest(domain, "0")),
                    reply -> reply.getStatus() == 200));
        }
        return totalMicros;
    }

    private void expectNoBidFromEachGateway(String domain) throws IOException {
        for (var _ : readManifest().getNodes(NodeRole.GATEWAY)) {
            sendBidRequest(formatBidRequest(domain, "0")).expectStatus(204);
        }
    }

    /** Returns the first report that must include every bid so far. */
    private JsonNode awaitSpendReport(String campaignId) throws Exception {
        Instant now = Instant.now();
        return awaitResult(
                () -> selectWallet().getJson("/v1/campaigns/" + campaignId + "/spend"),
                report -> Instant.parse(report.path("as_of").asText()).isAfter(now));
    }

    private static <T> T awaitResult(Callable<T> attempt, Predicate<T> isExpected) throws Exception {
        Instant deadline = Instant.now().plusSeconds(30);
        T result = attempt.call();
        while (!isExpected.test(result)) {
            assertThat(Instant.now()).as("the last result is %s", result).isBefore(deadline);
            Thread.sleep(20);
            result = attempt.call();
        }
        return result;
    }

    private static List<JsonNode> listBids(Reply reply) {
        return reply.getStatus() == 200 ? reply.expectStatus(200).findParents("impid") : List.of();
    }

    private static long sumPrices(Reply reply) {
        return listBids(reply).stream().mapToLong(ClusterIT::getPriceMicros).sum();
    }

    private static long getPriceMicros(JsonNode bid) {
        return bid.path("price").decimalValue().movePointRight(3).longValueExact();
    }

    private static String describeAnswer(Reply reply) {
        if (reply.getStatus() != 200) {
            return reply.getStatus() + " " + reply.getHeader("X-No-Bid-Reason") + reply.getHeader("X-Error");
        }
        return listBids(reply).stream()
                .map(bid -> "%s %d %s"
                        .formatted(
                                bid.path("cid").asText(),
                                getPriceMicros(bid),
                                bid.path("dealid").asText())
                        .strip())
                .collect(joining(", "));
    }
}
