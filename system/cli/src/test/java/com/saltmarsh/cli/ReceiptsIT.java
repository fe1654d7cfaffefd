package com.saltmarsh.cli;

import static com.saltmarsh.receipt.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.alibaba.fastjson2.JSON;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.saltmarsh.admin.ApiCaller;
import com.saltmarsh.admin.DailySpendAssertions;
import com.saltmarsh.cluster.ClusterManifest;
import com.saltmarsh.cluster.ClusterNode;
import com.saltmarsh.cluster.LocalCluster;
import com.saltmarsh.cluster.NodeRole;
import com.saltmarsh.process.LoopbackPorts;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Destroys the disks of a real cluster, and compares its receipts and spend with the bids that a caller received. */
class ReceiptsIT {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final long PRICE_MICROS = 2_500;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final Set<String> receivedBidIds = ConcurrentHashMap.newKeySet();
    private LocalCluster cluster;
    private ClusterManifest manifest;
    private ApiCaller wallet;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = LocalCluster.create(directory, 3, 2, 2, LoopbackPorts.reserveRange(), _ -> {});
        cluster.start(Map.of(
                NodeRole.GATEWAY,
                List.of("--deadline-ms=2000", "--warm-up-ms=0"),
                NodeRole.BIDDER,
                List.of("--warm-up-ms=0")));
        manifest = cluster.readManifest();
        wallet = new ApiCaller(manifest.getHttpUrls(NodeRole.WALLET).getLast(), manifest.adminToken());
        wallet.putCampaign("sale", "news.example", 1_000_000_000, PRICE_MICROS).expectStatus(201);
    }

    @AfterEach
    void killCluster() throws Exception {
        cluster.kill();
    }

    @Test
    void accountsForEveryBidWhileDisksAreDestroyed() throws Exception {
        for (ClusterNode gateway : manifest.getNodes(NodeRole.GATEWAY)) {
            destroyGatewayUnderLoad(gateway);
        }
        runCommand("receipts status").expectSuccess();
        Path file = directory.resolve("bids.csv");
        runCommand("receipts export --campaign sale", file).expectSuccess();
        assertThat(Files.readAllLines(file))
                .hasSize(1 + assertEachBidExportedOnce().size());

        var dailyRows = DailySpendAssertions.assertRowsEqualExport(wallet, "");
        Instant cutoff = Instant.now();
        Path gzipFile = directory.resolve("bids.ndjson.gz");
        runCommand("receipts export", gzipFile).expectSuccess();
        Path partialFile = Files.write(
                directory.resolve("partial.csv"), Files.readAllLines(file).subList(0, 11));
        assertThat(runCommand("receipts prune --before", cutoff).errors()).contains("nothing was pruned");
        assertThat(runCommand("receipts prune --before", cutoff, partialFile).errors())
                .contains("The files lack", "export_count=10");
        runCommand("receipts prune --dry-run --before", cutoff, file).expectSuccess();
        runCommand("receipts prune --before", cutoff, partialFile, gzipFile).expectSuccess();
        assertThat(runCommand("receipts export --json").expectSuccess()).isEmpty();
        assertThat(runCommand("receipts reconcile").expectSuccess())
                .contains("in 0 receipts", "Every campaign reconciles");
        assertThat(DailySpendAssertions.fetchRows(wallet, "")).isEqualTo(dailyRows);
        assertThat(runCommand("receipts daily --from 2020-01-01 --to 2100-01-01 --advertiser acme")
                        .expectSuccess()
                        .lines())
                .hasSize(1 + dailyRows.size());
        receivedBidIds.clear();

        restoreDestroyedWallet();
    }

    @Test
    void exportsSentBidsOfWrittenOffLeaseWithDamagedLog() throws Exception {
        receiveBids(50);
        // Without a wallet, the bids from the slices stay unreported.
        signalWallets("STOP");
        int reportedCount = receivedBidIds.size();
        receiveBids(4);
        sendRequests();
        // Only the last request of each gateway can be in the damaged block.
        Set<String> intactBidIds = Set.copyOf(receivedBidIds);
        sendRequests();
        cluster.kill();
        assertThat(intactBidIds).hasSizeGreaterThan(reportedCount);
        for (ClusterNode gateway : manifest.getNodes(NodeRole.GATEWAY)) {
            damageLastBlocks(Path.of(gateway.dataDir()));
        }

        cluster.start();
        waitUntil(() -> !listLeasesInDoubt().isEmpty());
        for (long leaseId : listLeasesInDoubt()) {
            waitUntil(() -> trySendRequest(wallet, "/v1/leases/" + leaseId + ":write-off", "")
                    .isPresent());
        }
        waitUntil(() -> listLeasesInDoubt().isEmpty());
        waitUntil(() -> {
            String export = wallet.sendGet("/v1/receipts?allow_incomplete=true").getBody();
            return intactBidIds.stream().allMatch(id -> export.contains('"' + id + '"'));
        });
        List<JsonNode> receipts = JSON.readerFor(JsonNode.class)
                .<JsonNode>readValues(
                        runCommand("receipts export --json --allow-incomplete").expectSuccess())
                .readAll();
        assertThat(receipts)
                .map(receipt -> receipt.path("bid_id").asText())
                .filteredOn(id -> !id.isEmpty())
                .doesNotHaveDuplicates()
                .containsAll(intactBidIds);
        JsonNode reconciliation = wallet.getJson("/v1/receipts:reconcile");
        assertThat(reconciliation.path("mismatches")).isEmpty();
        assertThat(reconciliation.path("write_offs")).isNotEmpty();
    }

    @Test
    void settlesCrashedGatewaysAndCopiesTheirReceiptsBeforeScalingIn() throws Exception {
        cluster.scale(4, 4);
        manifest = cluster.readManifest();
        receiveBids(200);
        List<ClusterNode> crashedNodes = Stream.concat(
                        manifest.getNodes(NodeRole.GATEWAY).stream().skip(1),
                        manifest.getNodes(NodeRole.BIDDER).stream())
                .toList();
        crashedNodes.forEach(node -> node.findProcess().orElseThrow().destroyForcibly());
        waitUntil(() -> !listLeasesInDoubt().isEmpty());

        cluster.scale(1, 1);
        assertThat(wallet.getJson("/v1/cluster").path("leases")).hasSize(1);
        assertThat(wallet.getJson("/v1/receipts:status")
                        .required("unreachable_records")
                        .asLong())
                .isZero();
        assertEachBidExportedOnce();
    }

    @Test
    void namesCrashedGatewayInStatusThatPasses() throws Exception {
        ClusterNode gateway = manifest.getNodes(NodeRole.GATEWAY).getLast();
        gateway.findProcess().orElseThrow().destroyForcibly();
        waitUntil(() -> wallet.getJson("/v1/cluster").path("leases").size() == 1);
        waitUntil(() -> {
            JsonNode status = wallet.getJson("/v1/receipts:status");
            return status.path("under_replicated_records").asLong() == 0
                    && status.path("unreachable_records").asLong() == 0;
        });

        assertThat(runCommand("receipts status").errors())
                .contains("without the unreachable nodes [\"%s\"]".formatted(gateway.name()));
    }

    private void signalWallets(String signal) throws IOException {
        for (ClusterNode replica : manifest.getNodes(NodeRole.WALLET)) {
            CommandRun.runProcess(
                            Map.of(),
                            "sh",
                            "-c",
                            "kill -%s %d"
                                    .formatted(
                                            signal,
                                            replica.findProcess().orElseThrow().pid()))
                    .expectSuccess();
        }
    }

    /** Flips one bit in the last block of each segment that ends with an end marker. */
    private static void damageLastBlocks(Path dataDirectory) throws IOException {
        try (Stream<Path> files = Files.walk(dataDirectory)) {
            for (Path file :
                    files.filter(path -> path.toString().endsWith(".open")).toList()) {
                byte[] bytes = Files.readAllBytes(file);
                int markerOffset = new String(bytes, StandardCharsets.ISO_8859_1).lastIndexOf("SMRL-END");
                if (markerOffset > 0) {
                    bytes[markerOffset - 1] ^= 1;
                    Files.write(file, bytes, StandardOpenOption.WRITE);
                }
            }
        }
    }

    private List<Long> listLeasesInDoubt() {
        return wallet.getJson("/v1/cluster")
                .path("leases")
                .valueStream()
                .filter(lease -> !lease.path("state").asText().equals("open"))
                .map(lease -> lease.path("id").asLong())
                .toList();
    }

    private void destroyGatewayUnderLoad(ClusterNode gateway) throws Exception {
        var isStopped = new AtomicBoolean();
        CompletableFuture<Void> traffic =
                CompletableFuture.runAsync(() -> sendRequestsUntil(isStopped::get), Thread.ofPlatform()::start);
        try {
            receiveBids(200);
            assertThat(isReconciled()).isTrue();
            gateway.findProcess().orElseThrow().destroyForcibly();
            waitUntil(() -> gateway.findProcess().isEmpty());
            PathUtils.deleteDirectory(Path.of(gateway.dataDir()));
        } finally {
            isStopped.set(true);
        }
        traffic.join();
        waitUntil(() -> wallet.getJson("/v1/cluster").path("leases").size() == 1);
        cluster.start();
        assertEachBidExportedOnce();
        waitUntil(() -> wallet.getJson("/v1/receipts:status")
                        .path("under_replicated_records")
                        .asLong()
                == 0);
    }

    private void restoreDestroyedWallet() throws Exception {
        long budgetMicros = getSpendReport().path("spent_micros").asLong() + 300 * PRICE_MICROS;
        wallet.putCampaign("sale", "news.example", budgetMicros, PRICE_MICROS).expectStatus(200);
        receiveBids(50);
        Path backup = directory.resolve("wallet.backup");
        runCommand("wallet backup", backup).expectSuccess();
        receiveBids(100);
        wallet.putCampaign("later", "later.example", 1_000_000, PRICE_MICROS).expectStatus(201);
        wallet.sendRequest("POST", "/v1/campaigns/later:pause", "").expectStatus(200);
        cluster.kill();

        List<ClusterNode> replicas = manifest.getNodes(NodeRole.WALLET);
        for (ClusterNode replica : replicas) {
            PathUtils.deleteDirectory(Path.of(replica.dataDir()));
        }
        String addresses =
                replicas.stream().map(node -> "127.0.0.1:" + node.getRaftPort()).collect(Collectors.joining(","));
        runCommand("wallet restore", backup, "--data-dir", replicas.getFirst().dataDir(), "--replicas", addresses)
                .expectSuccess();
        CommandRun clusterUp = runCommand("cluster up");
        clusterUp.expectSuccess();
        assertThat(clusterUp.errors()).contains("finish-restore");
        assertThat(sendRequests()).isZero();
        runCommand("wallet finish-restore").expectSuccess();
        assertThat(wallet.getJson("/v1/campaigns/later").path("status").asText())
                .isEqualTo("paused");
        sendRequestsUntil(() -> getSpendReport().path("spent_micros").asLong() == budgetMicros);
        assertThat(sendRequests()).isZero();
        assertThat(receivedBidIds).hasSize(300);
        assertThat(assertEachBidExportedOnce()).hasSize(300);
        assertThat(DailySpendAssertions.fetchRows(wallet, "").values().stream()
                        .mapToLong(row -> row.confirmedMicros() + row.presumedMicros())
                        .sum())
                .isEqualTo(budgetMicros);
        assertThat(runCommand("campaign list").expectSuccess()).contains("exhausted");
    }

    private List<JsonNode> assertEachBidExportedOnce() throws IOException {
        Instant now = Instant.now();
        waitUntil(() -> Instant.parse(getSpendReport().path("as_of").asText()).isAfter(now));
        List<JsonNode> receipts = JSON.readerFor(JsonNode.class)
                .<JsonNode>readValues(wallet.sendGet("/v1/receipts").getBody())
                .readAll();
        assertThat(receipts)
                .map(receipt -> receipt.path("bid_id").asText())
                .doesNotHaveDuplicates()
                .containsAll(receivedBidIds);
        assertThat(isReconciled()).isTrue();
        return receipts;
    }

    private JsonNode getSpendReport() {
        return wallet.getJson("/v1/campaigns/sale/spend?allow_stale=true");
    }

    private boolean isReconciled() {
        return wallet.getJson("/v1/receipts:reconcile").path("reconciled").asBoolean();
    }

    private void receiveBids(int bidCount) {
        int expectedCount = receivedBidIds.size() + bidCount;
        sendRequestsUntil(() -> receivedBidIds.size() >= expectedCount);
    }

    private void sendRequestsUntil(BooleanSupplier condition) {
        waitUntil(() -> {
            sendRequests();
            return condition.getAsBoolean();
        });
    }

    /** Sends one request to each gateway, and returns the number of bids. */
    private int sendRequests() {
        List<JsonNode> responses = manifest.getHttpUrls(NodeRole.GATEWAY).stream()
                .map(url -> new ApiCaller(url, manifest.bidToken()))
                .flatMap(gateway ->
                        trySendRequest(gateway, "/openrtb2/bid", ApiCaller.formatBidRequest("news.example", "0"))
                                .stream())
                .toList();
        for (JsonNode response : responses) {
            assertThat(receivedBidIds.add(
                            response.requiredAt("/seatbid/0/bid/0/id").asText()))
                    .as("the bid id is new")
                    .isTrue();
        }
        return responses.size();
    }

    /** Returns nothing if the node is down, or responds with another status than 200. */
    private static Optional<JsonNode> trySendRequest(ApiCaller node, String target, String body) {
        try {
            ApiCaller.Reply reply = node.sendRequest("POST", target, body);
            return reply.getStatus() == 200 ? Optional.of(reply.expectStatus(200)) : Optional.empty();
        } catch (IllegalStateException _) {
            return Optional.empty();
        }
    }

    private CommandRun runCommand(String words, Object... arguments) throws IOException {
        return CommandRun.runSaltmarsh(directory, words, arguments);
    }
}
