package com.saltmarsh.cli;

import static com.saltmarsh.receipt.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.alibaba.fastjson2.JSON;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.admin.ApiCaller;
import com.saltmarsh.admin.DailySpendAssertions;
import com.saltmarsh.cluster.ClusterManifest;
import com.saltmarsh.cluster.ClusterNode;
import com.saltmarsh.cluster.LocalCluster;
import com.saltmarsh.cluster.NodeRole;
import com.saltmarsh.process.LoopbackPorts;
import com.saltmarsh.receipt.storage.ExtractedSegments;
import com.saltmarsh.security.PrivateFiles;
import com.saltmarsh.security.RecoverySecret;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the data that each release stored, and compares it with that release's own responses. */
@ParameterizedClass
@ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0"})
class UpgradeIT {
    private static final ObjectMapper JSON = new ObjectMapper();
    /** The fixture's Raft log holds its replicas' ports. They are neither ephemeral nor used by another test. */
    private static final int FIXTURE_BASE_PORT = 11_930;

    private static FileChannel portLock;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Parameter
    String release;

    private Path runtimeDirectory;
    private LocalCluster cluster;
    private ApiCaller wallet;

    private void extractFixture(int basePort) throws Exception {
        cluster = LocalCluster.create(directory, 3, 2, 2, basePort, _ -> {});
        PathUtils.deleteDirectory(directory.resolve("wallet-0"));
        CommandRun.runProcess(
                        Map.of(),
                        "tar",
                        "xzf",
                        "src/test/resources/release-%s/cluster.tar.gz".formatted(release),
                        "-C",
                        directory)
                .expectSuccess();
        ExtractedSegments.restoreIdentities(directory.resolve("gateway-0"));
        ExtractedSegments.restoreIdentities(directory.resolve("gateway-1"));
        runtimeDirectory = Files.createTempDirectory(Path.of("/dev/shm"), "upgrade-");
        if (release.equals("0.1.0")) {
            expectBidOfWrittenOffLease();
        } else {
            PathUtils.copyDirectory(
                    directory.resolve("restart-records"),
                    PrivateFiles.createDirectory(
                            runtimeDirectory.resolve("saltmarsh-" + System.getProperty("user.name"))));
        }
    }

    /** Release 0.1.0 omitted this bid, which the first scan confirms from the log. */
    private void expectBidOfWrittenOffLease() throws IOException {
        Files.writeString(directory.resolve("expected/receipts"), """
                {"bid_id":"5-39","campaign_id":"sale","request_id":"r","imp_id":"1","price_micros":2500,"time":"2027-01-09T05:03:48.410Z","status":"confirmed"}
                {"bid_id":"","campaign_id":"sale","request_id":"","imp_id":"","price_micros":-2500,"time":"2027-01-09T05:03:48.410Z","status":"adjustment"}
                """, StandardOpenOption.APPEND);
        Path spend = directory.resolve("expected/spend");
        Files.writeString(
                spend, Files.readString(spend).replace("\"presumed_micros\":414500", "\"presumed_micros\":412000"));
    }

    /** Waits for other builds on this machine that use the fixture's ports. */
    @BeforeAll
    static void lockFixturePorts() throws IOException {
        portLock = FileChannel.open(
                Path.of(System.getProperty("java.io.tmpdir"), "saltmarsh-upgrade-" + System.getProperty("user.name")),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
        var _ = portLock.lock();
    }

    @AfterAll
    static void unlockFixturePorts() throws IOException {
        portLock.close();
    }

    @AfterEach
    void killCluster() throws Exception {
        if (cluster != null) {
            cluster.kill();
        }
        if (runtimeDirectory != null) {
            PathUtils.deleteDirectory(runtimeDirectory);
        }
    }

    @Test
    void opensDataDirectoryAndKeepsItThroughBackupAndRestore() throws Exception {
        extractFixture(FIXTURE_BASE_PORT);
        startCluster();
        assertDataIsComplete();
        // The fixture of 0.1.0 has two copies of this log.
        String logPath = "/receipts/lease-"
                + Map.of("0.1.0", 9, "0.2.0", 20, "0.3.0", 19).get(release);
        waitUntil(() -> Stream.of("gateway-0", "gateway-1", "wallet-0", "wallet-1", "wallet-2")
                        .filter(name -> Files.exists(directory.resolve(name + logPath)))
                        .count()
                >= 3);
        waitUntil(() -> wallet.getJson("/v1/receipts:status")
                        .required("under_replicated_records")
                        .asLong()
                == 0);

        Path backup = directory.resolve("new.backup");
        runCommand("wallet", "backup", backup);
        restoreBackup(backup, "");
        assertDataIsComplete();
        assertThat(directory.resolve("wallet-2/audit/audit-1")).exists();
        receiveBid();
    }

    @Test
    void restoresOldBackup() throws Exception {
        extractFixture(LoopbackPorts.reserveRange());
        restoreBackup(directory.resolve("wallet.backup"), "?confirm_gateways=gateway-0,gateway-1");
        assertDataIsComplete();
        receiveBid();
    }

    @Test
    void bidsAfterUpgrade() throws Exception {
        extractFixture(FIXTURE_BASE_PORT);
        startCluster();
        receiveBid();
    }

    @Test
    void recoversFromLockoutAfterUpgrade() throws Exception {
        extractFixture(FIXTURE_BASE_PORT);
        startCluster();
        ClusterNode replica = cluster.readManifest().getNodes(NodeRole.WALLET).getFirst();
        var recovery = new ApiCaller(
                replica.httpUrl(),
                Files.readString(Path.of(replica.dataDir(), RecoverySecret.FILE_NAME))
                        .strip());
        recovery.sendRequest("DELETE", "/v1/tokens/admin", "").expectStatus(200);
        wallet.sendGet("/v1/tokens").expectStatus(401);

        JsonNode token = recovery.sendRequest("POST", "/v1/tokens?name=rescue&scope=admin", "")
                .expectStatus(201);

        new ApiCaller(replica.httpUrl(), token.path("secret").asText())
                .sendGet("/v1/tokens")
                .expectStatus(200);
    }

    private void startCluster() throws Exception {
        String tokens = Files.readString(directory.resolve("secrets/tokens"));
        cluster.start(Map.of(
                NodeRole.WALLET,
                List.of("--runtime-dir=" + runtimeDirectory),
                NodeRole.GATEWAY,
                List.of("--deadline-ms=2000", "--warm-up-ms=0"),
                NodeRole.BIDDER,
                List.of("--warm-up-ms=0")));
        ClusterManifest manifest = cluster.readManifest();
        // The start would replace tokens that the upgrade had lost.
        assertThat(tokens).contains(manifest.adminToken(), manifest.bidToken());
        // After a restore, this replica has joined by snapshot.
        wallet = new ApiCaller(manifest.getHttpUrls(NodeRole.WALLET).getLast(), manifest.adminToken());
    }

    private void restoreBackup(Path backup, String query) throws Exception {
        cluster.kill();
        List<ClusterNode> replicas = cluster.readManifest().getNodes(NodeRole.WALLET);
        for (ClusterNode replica : replicas) {
            PathUtils.deleteDirectory(Path.of(replica.dataDir()));
        }
        String addresses =
                replicas.stream().map(node -> "127.0.0.1:" + node.getRaftPort()).collect(Collectors.joining(","));
        runCommand(
                "wallet", "restore", backup, "--data-dir", replicas.getFirst().dataDir(), "--replicas", addresses);
        startCluster();
        waitUntil(() -> wallet.sendRequest("POST", "/v1/wallet:finish-restore" + query, "", "If-Match", "*")
                        .getStatus()
                == 200);
    }

    private void assertDataIsComplete() throws IOException {
        assertResponse("/v1/campaigns:export", "campaigns", "version");
        assertResponse("/v1/receipts", "receipts", "adjustment_id", "advertiser_id", "invoice_date");
        assertResponse(
                "/v1/spend?allow_stale=true",
                "spend",
                "leased_micros",
                "available_micros",
                "today_spent_micros",
                "as_of",
                "stale");
        assertThat(wallet.getJson("/v1/receipts:reconcile").path("reconciled").asBoolean())
                .isTrue();
        if (release.equals("0.1.0")) {
            assertHistoryOfFirstRelease();
            return;
        }
        assertResponse("/v1/spend/daily?from=2020-01-01&to=2100-01-01", "daily", "final");
        for (String id : List.of("c0", "c1", "c2", "c199", "sale", "refused-in-snapshot", "refused-in-log")) {
            assertResponse("/v1/audit?campaign_id=" + id, "audit-" + id);
        }
        assertTokenStatus("reader-token", 200);
        assertTokenStatus("revoked-token", 401);
    }

    private void assertTokenStatus(String fileName, int expectedStatus) throws IOException {
        new ApiCaller(
                        cluster.readManifest().getHttpUrls(NodeRole.WALLET).getLast(),
                        Files.readString(directory.resolve("expected").resolve(fileName)))
                .sendGet("/v1/campaigns/sale")
                .expectStatus(expectedStatus);
    }

    private void assertHistoryOfFirstRelease() throws IOException {
        assertResponse("/v1/audit?campaign_id=c0", "audit");
        // The fixture's release has pruned receipts.
        wallet.sendGet("/v1/spend/daily?from=2020-01-01&to=2100-01-01").expectStatus(410);
        DailySpendAssertions.assertRowsEqualExport(wallet, "&allow_incomplete=true");
        wallet.sendGet("/v1/spend/daily?from=2099-01-01&to=2100-01-01").expectStatus(200);
    }

    private void assertResponse(String target, String fileName, String... ignoredFields) throws IOException {
        String expected = Files.readString(directory.resolve("expected").resolve(fileName));
        assertThat(parseLines(wallet.sendGet(target).getBody(), ignoredFields))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(parseLines(expected, ignoredFields));
    }

    private static List<JsonNode> parseLines(String text, String... ignoredFields) throws IOException {
        return JSON.readerFor(ObjectNode.class).<ObjectNode>readValues(text).readAll().stream()
                .<JsonNode>map(line -> line.remove(List.of(ignoredFields)))
                .toList();
    }

    private void receiveBid() throws IOException {
        ClusterManifest manifest = cluster.readManifest();
        var gateway = new ApiCaller(manifest.getHttpUrls(NodeRole.GATEWAY).getFirst(), manifest.bidToken());
        waitUntil(() -> gateway.sendRequest("POST", "/openrtb2/bid", ApiCaller.formatBidRequest("news.example", "0"))
                        .getStatus()
                == 200);
    }

    private void runCommand(String words, Object... arguments) throws IOException {
        CommandRun.runSaltmarsh(directory, words, arguments).expectSuccess();
    }
}
