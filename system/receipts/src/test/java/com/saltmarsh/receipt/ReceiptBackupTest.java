package com.saltmarsh.receipt;

import static com.saltmarsh.receipt.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.message.CellMessage;
import com.saltmarsh.protocol.message.CellMessage.LogOrigin;
import com.saltmarsh.protocol.message.CellMessage.LogReport;
import com.saltmarsh.protocol.model.CopyFloor;
import com.saltmarsh.protocol.model.CopyPlacement;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.receipt.replication.StoreClient;
import com.saltmarsh.receipt.replication.StoreMessage;
import com.saltmarsh.receipt.storage.BlockSource;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.ConnectionListener;
import com.saltmarsh.transport.ServerSocket;
import com.saltmarsh.wire.WireWriter;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReceiptBackupTest {
    @TempDir
    Path root;

    private TestNode gateway;
    private TestNode first;
    private TestNode second;

    @BeforeEach
    void startNodes() throws Exception {
        gateway = new TestNode(root, "gateway", NodeInfo.Role.GATEWAY);
        first = new TestNode(root, "first", NodeInfo.Role.GATEWAY);
        second = new TestNode(root, "second", NodeInfo.Role.GATEWAY);
    }

    @AfterEach
    void stopNodes() {
        List.of(gateway, first, second).forEach(TestNode::close);
    }

    private List<Extent> listExtents(TestNode node) {
        try (var client = new StoreClient(node.transport, node.info)) {
            return client.sendRequest(
                            new StoreMessage.ListExtents(), StoreMessage.Extents.class, Duration.ofSeconds(30))
                    .stored();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Test
    void resumesOnNextStoreFromLastAcknowledgedPosition() throws Exception {
        gateway.assignBackups(List.of(first.info));
        gateway.log.openLog(7);
        long firstPosition = gateway.appendBids(8, 0, 100);
        waitUntil(() -> gateway.backedUpPosition == firstPosition);
        assertThat(listExtents(first)).containsExactly(new Extent(7, 1, 201));

        gateway.assignBackups(List.of(first.info, second.info));
        first.close();
        long secondPosition = gateway.appendBids(8, 100, 150);
        waitUntil(() -> gateway.backedUpPosition == secondPosition);
        assertThat(listExtents(second)).containsExactly(new Extent(7, 202, 301));
    }

    @Test
    void acknowledgesRecordsOnlyWhenBothBackupsHaveThem() throws Exception {
        gateway.assignBackups(List.of(first.info, second.info));
        gateway.log.openLog(7);
        for (int sequence = 0; sequence < 10; sequence++) {
            long position = gateway.appendBids(8, sequence, sequence + 1);
            waitUntil(() -> gateway.backedUpPosition == position);
            assertThat(List.of(listExtents(second), listExtents(first)))
                    .containsOnly(List.of(new Extent(7, 1, position)));
        }
    }

    @Test
    void copiesBacklogInBatchesOfSeveralChunks() throws Exception {
        gateway.log.openLog(7);
        long position = 0;
        for (long sequence = 0; sequence < 100_000; sequence += 1000) {
            position = gateway.appendBids(8, sequence, sequence + 1000);
        }
        long lastPosition = position;
        gateway.assignBackups(List.of(first.info));
        waitUntil(() -> gateway.backedUpPosition == lastPosition);

        assertThat(listExtents(first)).containsExactly(new Extent(7, 1, lastPosition));
        try (var original = new StoreClient(gateway.transport, gateway.info);
                var copy = new StoreClient(first.transport, first.info)) {
            BlockSource copySource = (leaseId, start) -> copy.readBlocks(leaseId, start, Duration.ofSeconds(30));
            copySource.requireSameBlocks(
                    (leaseId, start) -> original.readBlocks(leaseId, start, Duration.ofSeconds(30)),
                    new Extent(7, 1, lastPosition));
        }
    }

    @Test
    void acknowledgesNothingWhileOnlyStoresInItsZoneWork() throws Exception {
        Path obstacle = Files.createFile(root.resolve("second/receipts/lease-7"));
        assignBackupsInTwoZones();
        gateway.log.openLog(7);
        // Over 25,000 bids, with bidders that would soon stop at their limit.
        long position = 0;
        for (long sequence = 0; sequence < 30_000; sequence += 1000) {
            position = gateway.appendBids(8, sequence, sequence + 1000);
        }
        List<Extent> expectedExtents = List.of(new Extent(7, 1, position));
        waitUntil(() -> listExtents(first).equals(expectedExtents));
        waitUntil(() -> gateway.readGauge("saltmarsh_receipt_backups_below_floor") == 1);
        assertThat(gateway.backedUpPosition).isZero();

        Files.delete(obstacle);

        waitUntil(() -> gateway.backedUpPosition == expectedExtents.getFirst().lastPosition());
        assertThat(listExtents(second)).isEqualTo(expectedExtents);
        assertThat(gateway.readGauge("saltmarsh_receipt_backups_below_floor")).isZero();
    }

    @Test
    void acknowledgesPendingRecordsOnceTheFloorIsLowered() throws Exception {
        second.close();
        assignBackupsInTwoZones();
        gateway.log.openLog(7);
        long position = gateway.appendBids(8, 0, 10);
        waitUntil(() -> gateway.readGauge("saltmarsh_receipt_backups_below_floor") == 1);
        assertThat(gateway.backedUpPosition).isZero();

        gateway.log.setBackupFloor(CopyFloor.TWO_HOSTS);

        waitUntil(() -> gateway.backedUpPosition == position);
    }

    private void assignBackupsInTwoZones() {
        gateway.log.setBackupFloor(CopyFloor.TWO_ZONES);
        gateway.log.assignBackups(
                withZone(gateway, "a"), List.of(withZone(first, "a"), withZone(second, "b")), CopyPlacement.HOST_COUNT);
    }

    private static NodeInfo withZone(TestNode node, String zone) {
        NodeInfo info = node.info;
        return new NodeInfo(
                info.role(), info.name(), info.incarnation(), info.hostId(), zone, info.peerAddress(), info.httpUrl());
    }

    @Test
    void sendsBatchToSpareStoreWhenOneBackupRefusesIt() throws Exception {
        try (var spare = new TestNode(root, "spare", NodeInfo.Role.WALLET)) {
            Files.createFile(root.resolve("second/receipts/lease-7"));
            gateway.assignBackups(List.of(first.info, second.info, spare.info));
            gateway.log.openLog(7);
            long position = gateway.appendBids(8, 0, 10);
            waitUntil(() -> gateway.backedUpPosition == position);
            assertThat(List.of(listExtents(spare), listExtents(first))).containsOnly(List.of(new Extent(7, 1, 21)));
        }
    }

    @Test
    void replacesSilentStore() throws Exception {
        ConnectionListener silentListener = (_, _, _, _) -> {};
        try (ServerSocket silent = first.transport.listen(
                new Address("127.0.0.1", 0), "silent", Map.of(ReceiptNode.SERVICE, () -> silentListener))) {
            var silentInfo =
                    new NodeInfo(NodeInfo.Role.GATEWAY, "silent", 1, "silent", "", "127.0.0.1:" + silent.getPort(), "");
            gateway.assignBackups(List.of(silentInfo, second.info));
            gateway.log.openLog(7);
            long position = gateway.appendBids(8, 0, 10);
            waitUntil(() -> gateway.backedUpPosition == position);
        }
        assertThat(listExtents(second)).containsExactly(new Extent(7, 1, 21));
    }

    @Test
    void replacesStoreThatAnswersButFallsBehind() throws Exception {
        Executor delayedExecutor = CompletableFuture.delayedExecutor(400, TimeUnit.MILLISECONDS);
        ConnectionListener slowListener = (connection, _, _, _) -> delayedExecutor.execute(
                () -> connection.sendValue(StoreMessage.CODEC, new StoreMessage.Done(), new WireWriter()));
        try (ServerSocket slow = first.transport.listen(
                new Address("127.0.0.1", 0), "slow", Map.of(ReceiptNode.SERVICE, () -> slowListener))) {
            var slowInfo =
                    new NodeInfo(NodeInfo.Role.GATEWAY, "slow", 1, "slow", "", "127.0.0.1:" + slow.getPort(), "");
            gateway.assignBackups(List.of(first.info, slowInfo, second.info));
            gateway.log.openLog(7);
            var sequence = new AtomicLong();
            waitUntil(() -> {
                // Each receipt fills one batch.
                gateway.log.appendReceipt(
                        new Receipt(8, sequence.getAndIncrement(), 0, 1000, 0, "x".repeat(800_000), "1"));
                gateway.log.requestSync();
                LockSupport.parkNanos(100_000_000);
                return !listExtents(second).isEmpty();
            });
        }
        assertThat(listExtents(second)).extracting(Extent::leaseId).containsOnly(7L);
    }

    @Test
    void reportsEarlierLogWithPositionOfItsBackup() throws Exception {
        gateway.assignBackups(List.of(first.info));
        gateway.log.openLog(7);
        long position = gateway.appendBids(8, 0, 3);
        waitUntil(() -> gateway.backedUpPosition == position);
        gateway.close();

        gateway = new TestNode(root, "gateway", NodeInfo.Role.GATEWAY);
        gateway.assignBackups(List.of(second.info, first.info));
        gateway.log.readLog(new CellMessage.LogRequest(7, 5, 0, 1, List.of(second.info, first.info)));
        waitUntil(() -> gateway.report != null);
        var expectedReceipt = new RecoveredReceipt(RecoveredReceipt.Kind.CONFIRMED, TestNode.createReceipt(8, 2));
        assertThat(gateway.report).isEqualTo(new LogReport(7, LogOrigin.ORIGINAL, 7, 7, List.of(expectedReceipt)));
    }

    @Test
    void publishesNoPositionWhenLogCannotBeWritten() throws Exception {
        Files.createFile(root.resolve("gateway/receipts/lease-7"));
        gateway.log.openLog(7);
        waitUntil(() -> gateway.hasFailed);
        assertThat(gateway.syncedPosition).isZero();
    }

    @Test
    void writesNewLogAfterFailure() throws Exception {
        Files.createFile(root.resolve("gateway/receipts/lease-7"));
        gateway.log.openLog(7);
        waitUntil(() -> gateway.hasFailed);
        waitUntil(() -> !gateway.log.hasFailed());
        gateway.log.openLog(9);
        gateway.appendBids(10, 0, 1);
        assertThat(listExtents(gateway)).containsExactly(new Extent(9, 1, 3));
    }

    @Test
    void endsLogThatLostRecordsBeforeTheirBackup() throws Exception {
        gateway.log.openLog(7);
        File leaseDirectory = root.resolve("gateway/receipts/lease-7").toFile();
        File[] sealedFiles = {};
        for (long sequence = 0; sealedFiles.length == 0; sequence += 1000) {
            gateway.appendBids(8, sequence, sequence + 1000);
            sealedFiles = leaseDirectory.listFiles((_, name) -> name.startsWith("0000000000000001-"));
        }
        Files.delete(sealedFiles[0].toPath());

        gateway.assignBackups(List.of(first.info));
        waitUntil(() -> gateway.hasFailed);
        assertThat(gateway.backedUpPosition).isZero();
    }

    @Test
    void trustsEarlierLogOnlyAfterComparingItWithItsOwnBackup() throws Exception {
        gateway.assignBackups(List.of(first.info));
        gateway.log.openLog(7);
        long reportedPosition = gateway.appendBids(8, 0, 3);
        Path openFile = root.resolve("gateway/receipts/lease-7")
                .toFile()
                .listFiles((_, name) -> name.endsWith(".open"))[0]
                .toPath();
        byte[] oldContent = Files.readAllBytes(openFile);
        long lastPosition = gateway.appendBids(8, 3, 6);
        waitUntil(() -> gateway.backedUpPosition == lastPosition);
        gateway.close();
        first.close();
        // The file keeps its inode, as on a block device that is rolled back.
        Files.move(
                openFile.getParent()
                        .toFile()
                        .listFiles((_, name) -> name.endsWith(".segment"))[0]
                        .toPath(),
                openFile);
        Files.write(openFile, oldContent);
        Files.delete(root.resolve("gateway/receipts/synced-position"));
        gateway = new TestNode(root, "gateway", NodeInfo.Role.GATEWAY);
        gateway.assignBackups(List.of(second.info));

        assertThat(readLog(reportedPosition).origin()).isEqualTo(LogOrigin.COPY);

        first = new TestNode(root, "first", NodeInfo.Role.GATEWAY);
        waitUntil(() -> readLog(reportedPosition).origin() == LogOrigin.ORIGINAL);
        assertThat(gateway.report)
                .isEqualTo(new LogReport(7, LogOrigin.ORIGINAL, reportedPosition, lastPosition, List.of()));
    }

    private LogReport readLog(long reportedPosition) {
        gateway.report = null;
        gateway.log.readLog(new CellMessage.LogRequest(
                7, reportedPosition, 0, reportedPosition, List.of(gateway.info, first.info, second.info)));
        waitUntil(() -> gateway.report != null);
        return gateway.report;
    }
}
