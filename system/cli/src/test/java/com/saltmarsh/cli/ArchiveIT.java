package com.saltmarsh.cli;

import static com.saltmarsh.receipt.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.admin.ApiCaller;
import com.saltmarsh.admin.DailySpendAssertions;
import com.saltmarsh.cluster.ClusterManifest;
import com.saltmarsh.cluster.LocalCluster;
import com.saltmarsh.cluster.NodeRole;
import com.saltmarsh.process.LoopbackPorts;
import com.saltmarsh.receipt.archive.MinioServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Moves a real cluster's receipts to a real S3 server. */
class ArchiveIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void reconcilesReceiptsThatOnlyTheArchiveHolds() throws Exception {
        try (var server = new MinioServer(directory)) {
            var cluster =
                    LocalCluster.create(directory.resolve("cluster"), 1, 1, 1, LoopbackPorts.reserveRange(), _ -> {});
            try {
                cluster.start(Map.of(
                        NodeRole.GATEWAY,
                        List.of(
                                "--deadline-ms=2000",
                                "--warm-up-ms=0",
                                "--archive=" + server.bucketUrl + "/test",
                                "--archive-credentials=" + server.credentialsFile,
                                "--archive-after-hours=0"),
                        NodeRole.BIDDER,
                        List.of("--warm-up-ms=0")));
                archiveFirstSegment(cluster);
                // The wallet replica has the backup copy.
                cluster.stop();
                PathUtils.deleteDirectory(cluster.getDirectory().resolve("wallet-0/receipts"));
                cluster.start();
                waitUntil(() ->
                        listSegmentNames(cluster).stream().noneMatch(name -> name.startsWith("0000000000000001-")));

                assertThat(runCommand(cluster, "receipts", "reconcile")).contains("Every campaign reconciles");
                assertThat(runCommand(cluster, "receipts", "rescan-archive"))
                        .isEqualTo("The index agrees with the archive.\n");
                DailySpendAssertions.assertRowsEqualExport(createCaller(cluster), "");
            } finally {
                cluster.kill();
            }
        }
    }

    private static void archiveFirstSegment(LocalCluster cluster) throws IOException {
        while (listSegmentNames(cluster).isEmpty()) {
            assertThat(runCommand(
                            cluster,
                            "load",
                            "--data-dir",
                            cluster.getDirectory(),
                            "--rate=3000",
                            "--duration-seconds=10",
                            "--campaigns=100"))
                    .contains(" bid=");
        }
        ApiCaller wallet = createCaller(cluster);
        waitUntil(() ->
                wallet.getJson("/v1/receipts:status").path("archived_records").asLong() > 0);
    }

    private static List<String> listSegmentNames(LocalCluster cluster) {
        return List.of(cluster.getDirectory()
                .resolve("gateway-0/receipts/lease-1")
                .toFile()
                .list((_, name) -> name.endsWith(".segment")));
    }

    private static ApiCaller createCaller(LocalCluster cluster) throws IOException {
        ClusterManifest manifest = cluster.readManifest();
        return new ApiCaller(manifest.getHttpUrls(NodeRole.WALLET).getFirst(), manifest.adminToken());
    }

    private static String runCommand(LocalCluster cluster, String words, Object... arguments) throws IOException {
        return CommandRun.runSaltmarsh(cluster.getDirectory(), words, arguments).expectSuccess();
    }
}
