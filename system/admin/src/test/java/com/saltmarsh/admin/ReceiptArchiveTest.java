package com.saltmarsh.admin;

import static com.saltmarsh.receipt.TestNode.createReceipt;
import static com.saltmarsh.receipt.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.ArchiveLayout;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.message.CellMessage.LogOrigin;
import com.saltmarsh.protocol.message.CellMessage.LogReport;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.receipt.TestNode;
import com.saltmarsh.receipt.archive.ArchiveConfig;
import com.saltmarsh.receipt.archive.ObjectStore;
import com.saltmarsh.receipt.storage.DirectoryObjectStore;
import com.saltmarsh.receipt.storage.LogRecovery;
import com.saltmarsh.receipt.storage.ReceiptStore;
import com.saltmarsh.receipt.storage.SegmentCompressor;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.IORunnable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test starts with a log of several segments, whose copy on the backup has other boundaries. */
@Execution(ExecutionMode.CONCURRENT) // Each test mostly waits for passes of the compressor.
class ReceiptArchiveTest extends ReceiptApiFixture {
    private static final int BID_COUNT = 25;
    private static final String RESCAN = "/v1/receipts:rescan-archive";

    private volatile boolean corruptsUploads;
    private final AtomicBoolean failsNextRead = new AtomicBoolean();
    private volatile boolean delaysDeletions;
    private volatile boolean isListingEndless;
    private final AtomicLong endlessPageCount = new AtomicLong();
    private final List<IORunnable> delayedDeletions = new CopyOnWriteArrayList<>();

    @Override
    ArchiveConfig createArchiveConfig() {
        ObjectStore directory = new DirectoryObjectStore(root.resolve("archive"));
        var faulty = new ObjectStore() {
            @Override
            public void putObject(String parent, String name, Path source) throws IOException {
                byte[] content = Files.readAllBytes(source);
                directory.putObject(
                        parent,
                        name,
                        corruptsUploads && content.length > 0
                                ? Files.write(root.resolve("truncated"), Arrays.copyOf(content, content.length - 1))
                                : source);
            }

            @Override
            public InputStream openObject(String parent, String name) throws IOException {
                if (failsNextRead.getAndSet(false)) {
                    throw new IOException("status=503");
                }
                return directory.openObject(parent, name);
            }

            @Override
            public List<String> listNames(String parent, String afterName) throws IOException {
                if (isListingEndless) {
                    return List.of("%020d".formatted(endlessPageCount.incrementAndGet()));
                }
                return directory.listNames(parent, afterName).stream().limit(2).toList();
            }

            @Override
            public void deleteObject(String parent, String name) throws IOException {
                if (delaysDeletions) {
                    delayedDeletions.add(() -> directory.deleteObject(parent, name));
                    throw new IOException("timeout");
                }
                directory.deleteObject(parent, name);
            }

            @Override
            public void deletePartialUploads(String parent, String beforeName) throws IOException {
                directory.deletePartialUploads(parent, beforeName);
            }

            @Override
            public boolean isDirectoryAbsent(String parent) throws IOException {
                return directory.isDirectoryAbsent(parent);
            }
        };
        // The receipts' times are not related to the real clock.
        return new ArchiveConfig(faulty, Duration.ofDays(-36_500));
    }

    @BeforeEach
    void createArchiveDirectory() throws IOException {
        Files.createDirectory(root.resolve("archive"));
    }

    private void appendLargeBids() throws Exception {
        for (long sequence = 10; sequence < BID_COUNT - 1; sequence++) {
            gateway.log.appendReceipt(new Receipt(
                    STREAM_ID,
                    sequence,
                    0,
                    1000,
                    createReceipt(STREAM_ID, sequence).timeMillis(),
                    "x".repeat(600_000),
                    "1"));
            long position = gateway.log.appendOutcome(STREAM_ID, sequence, true);
            gateway.log.requestSync();
            waitUntil(() -> gateway.backedUpPosition == position);
        }
        long position = gateway.appendBids(STREAM_ID, BID_COUNT - 1, BID_COUNT);
        waitUntil(() -> gateway.backedUpPosition == position);
        reportRange(BID_COUNT, (BID_COUNT - 10) * 1000);
    }

    private Path getScopedDirectory(String archiveName) {
        return root.resolve(archiveName)
                .resolve(ArchiveLayout.formatScopedDirectory(
                        wallet.readLedger(ArchiveLayout::of).join().clusterId(), LEASE_ID));
    }

    private Path getLegacyDirectory() {
        return root.resolve("archive/lease-1");
    }

    private List<File> listObjects(String archiveName) {
        return listSegments(getScopedDirectory(archiveName));
    }

    private List<File> listFiles(String directory) {
        return listSegments(root.resolve(directory).resolve("lease-1"));
    }

    private static List<File> listSegments(Path directory) {
        File[] files = directory.toFile().listFiles((_, name) -> name.endsWith(".segment"));
        return files == null ? List.of() : Stream.of(files).sorted().toList();
    }

    private void runRoundsUntil(BooleanSupplier condition) {
        waitUntil(() -> {
            receiptApi.runArchiveRound();
            LockSupport.parkNanos(50_000_000);
            return condition.getAsBoolean();
        });
    }

    /** Closes the lease, and archives all but the last segment. */
    private void archiveLog() throws Exception {
        recoverStream(List.of());
        restartNode();
        removeBackup();
        runRoundsUntil(() -> listFiles("gateway/receipts").size() == 1);
        assertThat(listObjects("archive")).hasSizeGreaterThan(1);
    }

    private void restartNode() throws Exception {
        gateway.close();
        gateway = new TestNode(root, "gateway", NodeInfo.Role.GATEWAY, createArchiveConfig());
        wallet.applyCommand(new AdminCommand.RegisterNode(gateway.info));
    }

    /** Leaves the archive as the only holder of the start of the log. */
    private void removeBackup() {
        admin.sendRequest("DELETE", "/v1/nodes/backup", "", "If-Match", "*").expectStatus(200);
    }

    private JsonNode getStatus() {
        return admin.getJson("/v1/receipts:status");
    }

    @Test
    void scansArchivedSegmentsAndPrunesThem() throws Exception {
        appendLargeBids();
        archiveLog();
        assertThat(exportBids("")).isEqualTo(listConfirmedBids(0, BID_COUNT));
        assertThat(exportBids("from=" + getBidTime(12) + "&to=" + getBidTime(14)))
                .isEqualTo(listConfirmedBids(12, 14));
        assertReconciled(BID_COUNT * 1000, 0);
        long archivedCount = getStatus().path("archived_records").asLong();
        assertThat(getStatus().path("under_replicated_records").asLong()).isEqualTo(1 + 2 * BID_COUNT - archivedCount);

        sendPrune("before=" + getBidTime(1000), 200);
        runRoundsUntil(() -> listObjects("archive").isEmpty());
        assertThat(getStatus().path("archived_records").asLong()).isZero();
        assertReconciled(0, BID_COUNT * 1000);
    }

    @Test
    void rescanReportsNoLossOfPrunedObjects() throws Exception {
        appendLargeBids();
        archiveLog();
        sendPrune("before=" + getBidTime(1000), 200);
        byte[] backup = createBackup();
        runRoundsUntil(() -> listObjects("archive").isEmpty());
        restoreBackup(backup);

        assertThat(sendPost(RESCAN, 200).required("removed_extents")).isEmpty();
    }

    @Test
    void keepsLocalSegmentsUntilArchivedCopyIsVerified() throws Exception {
        appendLargeBids();
        recoverStream(List.of());
        restartNode();
        removeBackup();
        List<File> localFiles = listFiles("gateway/receipts");
        Files.delete(root.resolve("archive"));
        runRoundsUntil(
                () -> getStatus().at("/archive_failures/gateway").asText().contains("does not exist"));

        createArchiveDirectory();
        corruptsUploads = true;
        runRoundsUntil(
                () -> getStatus().at("/archive_failures/gateway").asText().contains("is damaged"));
        assertThat(getStatus().path("archived_records").asLong()).isZero();

        corruptsUploads = false;
        runRoundsUntil(() -> getStatus().path("archived_records").asLong() > 0);
        Path object = listObjects("archive").getFirst().toPath();
        Files.write(object, Arrays.copyOf(Files.readAllBytes(object), 50));
        runRoundsUntil(
                () -> getStatus().at("/archive_failures/gateway").asText().contains("is damaged"));
        assertThat(localFiles.getFirst()).exists();

        Files.delete(object);
        assertThat(sendPost(RESCAN, 200).path("removed_extents")).hasSize(1);
        runRoundsUntil(() -> listFiles("gateway/receipts").size() == 1);
        assertReconciled(BID_COUNT * 1000, 0);
    }

    @Test
    void reportsLostObjectAsMissingAfterRescan() throws Exception {
        appendLargeBids();
        archiveLog();
        Path object = listObjects("archive").getFirst().toPath();
        Files.move(object, root.resolve("moved"));
        assertThat(admin.sendGet(RECONCILE).expectStatus(503).toString()).contains("the archive has no object");
        sendPost(RESCAN, 200);
        assertThat(admin.getJson(RECONCILE)
                        .at("/missing_extents/0/first_position")
                        .asLong())
                .isOne();

        Files.move(root.resolve("moved"), object);
        assertThat(sendPost(RESCAN, 200).path("added_extents")).hasSize(1);
        assertReconciled(BID_COUNT * 1000, 0);
    }

    @Test
    void restoresBackupThatPredatesArchiving() throws Exception {
        byte[] bytes = createBackup();
        appendLargeBids();
        archiveLog();
        backup.close();
        PathUtils.deleteDirectory(root.resolve("backup"));
        restoreBackup(bytes);
        backup = new TestNode(root, "backup", NodeInfo.Role.GATEWAY);
        wallet.applyCommand(new AdminCommand.RegisterNode(backup.info));
        restartGateway();
        assertThat(sendPost(FINISH_RESTORE, 200).path("confirmed_micros").asLong())
                .isEqualTo((BID_COUNT - 10) * 1000);
        assertReconciled(BID_COUNT * 1000, 0);
    }

    @Test
    void keepsIndexOfObjectThatIsUnavailableDuringRestore() throws Exception {
        appendLargeBids();
        archiveLog();
        long archivedCount = getStatus().path("archived_records").asLong();
        restoreBackup(createBackup());
        restartGateway();
        Path object = listObjects("archive").getFirst().toPath();
        Files.move(object, root.resolve("moved"));

        sendPost(FINISH_RESTORE + "?allow_incomplete=true&dry_run=true", 200);
        assertThat(getStatus().path("archived_records").asLong()).isEqualTo(archivedCount);
        sendPost(FINISH_RESTORE + "?allow_incomplete=true", 200);
        Files.move(root.resolve("moved"), object);
        assertReconciled(BID_COUNT * 1000, 0);
    }

    @Test
    void refusesRestoreWithoutArchiveThatWasFilledAfterBackup() throws Exception {
        appendLargeBids();
        byte[] bytes = createBackup();
        archiveLog();
        publishMembership();
        restoreBackup(bytes);
        Files.move(root.resolve("archive"), root.resolve("unmounted"));
        createArchiveDirectory();
        restartGateway();
        assertThat(sendPost(FINISH_RESTORE, 409).toString()).contains("no node finds the archived positions");
    }

    @Test
    void keepsWhatRecoveryOfOpenLeaseReads() throws Exception {
        appendLargeBids();
        long replayPosition = gateway.syncedPosition;
        gateway.appendBids(STREAM_ID, BID_COUNT, BID_COUNT + 1);
        restartNode();
        removeBackup();
        int segmentCount = listFiles("gateway/receipts").size();
        runRoundsUntil(() -> listFiles("gateway/receipts").size() < segmentCount);
        LogReport report = LogRecovery.createReport(
                ReceiptStore.open(root.resolve("gateway/receipts")), LEASE_ID, replayPosition, 0);
        assertThat(report.origin()).isEqualTo(LogOrigin.ORIGINAL);
        assertThat(report.receipts()).hasSize(1);
    }

    @Test
    void refusesObjectsOfCopyOfThisCluster() throws Exception {
        storeForeignObject(getScopedDirectory("archive"));
        appendLargeBids();
        removeBackup();
        runRoundsUntil(() -> getStatus().path("archive_failures").toString().contains("a copy of this cluster"));
    }

    /** Stores positions 1 to 201 of another log with the same lease id. */
    private Path storeForeignObject(Path directory) throws Exception {
        try (var other = new TestNode(root, "other", NodeInfo.Role.GATEWAY)) {
            other.log.openLog(LEASE_ID);
            other.appendBids(9, 0, 100);
        }
        File foreign = listFiles("other/receipts").getFirst();
        long plainBytes = foreign.length();
        try (var _ = SegmentCompressor.start(ReceiptStore.open(root.resolve("other/receipts")))) {
            waitUntil(() -> foreign.length() < plainBytes);
        }
        return Files.copy(
                foreign.toPath(), Files.createDirectories(directory).resolve("0000000000000201_" + foreign.getName()));
    }

    /** Gives the archive and the index the state in which a release before 0.4.0 leaves them. */
    private void convertToLegacyKeys() throws IOException {
        Files.move(getScopedDirectory("archive"), getLegacyDirectory());
        wallet.applyCommand(new AdminCommand.UpdateArchive(
                wallet.readLedger(LedgerView::getArchivedExtents).join(), List.of(), 0, 0, List.of()));
        assertThat(getStatus().required("legacy_archived_records"))
                .isEqualTo(getStatus().required("archived_records"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"lease-1", "cluster-42/lease-1"})
    void leavesObjectsOfAnotherClusterAlone(String directory) throws Exception {
        // One foreign object is within this cluster's log, and one continues beyond its end.
        Path longObject = storeForeignObject(root.resolve("archive").resolve(directory));
        Path shortObject = Files.writeString(
                longObject.resolveSibling("0000000000000005_0000000000000001-0000000000000005_0_0.segment"), "foreign");
        assertThat(sendPost(RESCAN, 200).required("added_extents")).isEmpty();
        appendLargeBids();
        archiveLog();
        restoreBackup(createBackup());
        restartGateway();
        sendPost(FINISH_RESTORE, 200);
        assertThat(sendPost(RESCAN, 200).required("added_extents")).isEmpty();
        assertThat(exportBids("")).isEqualTo(listConfirmedBids(0, BID_COUNT));

        sendPrune("before=" + getBidTime(1000), 200);
        runRoundsUntil(() -> getStatus().required("archived_records").asLong() == 0);

        assertThat(listObjects("archive")).isEmpty();
        assertThat(longObject).exists();
        assertThat(shortObject).hasContent("foreign");
    }

    @Test
    void readsNoForeignObjectInsteadOfLostOne() throws Exception {
        appendLargeBids();
        archiveLog();
        storeForeignObject(getLegacyDirectory());
        Files.delete(listObjects("archive").getFirst().toPath());

        assertThat(admin.sendGet("/v1/receipts").expectStatus(503).toString()).contains("has no object");
        JsonNode result = sendPost(RESCAN, 200);
        assertThat(result.required("added_extents")).isEmpty();
        assertThat(result.required("removed_extents")).hasSize(1);
    }

    @Test
    void readsOwnLegacyObjectsAndNeverDeletesThem() throws Exception {
        appendLargeBids();
        archiveLog();
        convertToLegacyKeys();
        List<File> objects = listSegments(getLegacyDirectory());
        assertThat(exportBids("")).isEqualTo(listConfirmedBids(0, BID_COUNT));

        Files.move(objects.getFirst().toPath(), root.resolve("moved"));
        assertThat(sendPost(RESCAN, 200).required("removed_extents")).hasSize(1);
        Files.move(root.resolve("moved"), objects.getFirst().toPath());
        assertThat(sendPost(RESCAN, 200).required("added_extents")).hasSize(1);
        assertReconciled(BID_COUNT * 1000, 0);

        sendPrune("before=" + getBidTime(1000), 200);
        runRoundsUntil(() -> getStatus().required("archived_records").asLong() == 0);
        assertThat(getStatus().required("legacy_archived_records").asLong()).isZero();
        assertThat(listSegments(getLegacyDirectory())).isEqualTo(objects);
    }

    @Test
    void continuesLegacyLogUnderScopedKeys() throws Exception {
        appendLargeBids();
        recoverStream(List.of());
        restartNode();
        removeBackup();
        int segmentCount = listFiles("gateway/receipts").size();
        runRoundsUntil(() -> listObjects("archive").size() == segmentCount - 1);
        convertToLegacyKeys();
        Files.delete(listSegments(getLegacyDirectory()).getLast().toPath());
        sendPost(RESCAN, 200);

        runRoundsUntil(() -> listFiles("gateway/receipts").size() == 1);

        assertThat(listObjects("archive")).hasSize(1);
        assertThat(getStatus().required("legacy_archived_records").asLong()).isPositive();
        assertThat(exportBids("")).isEqualTo(listConfirmedBids(0, BID_COUNT));
    }

    @Test
    void restoreOwnsLegacyObjectsThatMembershipLists() throws Exception {
        appendLargeBids();
        byte[] bytes = createBackup();
        archiveLog();
        convertToLegacyKeys();
        publishMembership();
        restoreBackup(bytes);
        restartGateway();

        sendPost(FINISH_RESTORE, 200);

        assertThat(exportBids("")).isEqualTo(listConfirmedBids(0, BID_COUNT));
    }

    @Test
    void adoptsUnrecordedLegacyObjectsOnlyOnRequest() throws Exception {
        byte[] bytes = createBackup();
        appendLargeBids();
        archiveLog();
        convertToLegacyKeys();
        backup.close();
        PathUtils.deleteDirectory(root.resolve("backup"));
        restoreBackup(bytes);
        backup = new TestNode(root, "backup", NodeInfo.Role.GATEWAY);
        wallet.applyCommand(new AdminCommand.RegisterNode(backup.info));
        restartGateway();
        assertThat(sendPost(FINISH_RESTORE, 409).toString()).contains("no reachable store has");

        assertThat(sendPost(RESCAN + "?adopt_legacy_keys=true", 200).required("added_extents"))
                .hasSize(1);

        sendPost(FINISH_RESTORE, 200);
        assertReconciled(BID_COUNT * 1000, 0);
    }

    @Test
    void endsListingWhenCallerDisconnects() throws Exception {
        isListingEndless = true;
        URI url = URI.create(admin.baseUrl());
        try (var socket = new Socket(url.getHost(), url.getPort())) {
            socket.getOutputStream()
                    .write("POST %s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nContent-Length: 0\r\n\r\n"
                            .formatted(RESCAN, admin.token())
                            .getBytes(StandardCharsets.UTF_8));
            waitUntil(() -> endlessPageCount.get() > 10);
        }

        waitUntil(() -> {
            long pageCount = endlessPageCount.get();
            LockSupport.parkNanos(Duration.ofSeconds(2).toNanos());
            return endlessPageCount.get() == pageCount;
        });
    }

    @Test
    void keepsObjectWhoseFirstReadFailed() throws Exception {
        appendLargeBids();
        failsNextRead.set(true);
        delaysDeletions = true;
        archiveLog();
        for (IORunnable deletion : delayedDeletions) {
            deletion.run();
        }
        assertThat(failsNextRead).isFalse();
        assertReconciled(BID_COUNT * 1000, 0);
    }

    @Test
    void archivesNothingToEmptyMountPointOfOneNode() throws Exception {
        appendLargeBids();
        recoverStream(List.of());
        gateway.close();
        // The leader prefers a gateway as the uploader.
        backup.close();
        wallet.applyCommand(new AdminCommand.RemoveNode("backup"));
        backup = new TestNode(root, "backup", NodeInfo.Role.WALLET, createArchiveConfig());
        wallet.applyCommand(new AdminCommand.RegisterNode(backup.info));
        Path mountPoint = Files.createDirectory(root.resolve("mount-point"));
        gateway = new TestNode(
                root,
                "gateway",
                NodeInfo.Role.GATEWAY,
                new ArchiveConfig(
                        new DirectoryObjectStore(mountPoint),
                        createArchiveConfig().minimumAge()));
        wallet.applyCommand(new AdminCommand.RegisterNode(gateway.info));

        runRoundsUntil(
                () -> getStatus().at("/archive_failures/gateway").asText().contains("mount the archive")
                        || !listObjects("mount-point").isEmpty());
        assertThat(listObjects("mount-point")).isEmpty();

        PathUtils.deleteDirectory(mountPoint);
        Files.createSymbolicLink(mountPoint, root.resolve("archive"));
        runRoundsUntil(() -> listFiles("gateway/receipts").size() == 1);
        assertThat(getStatus().path("archive_failures")).isEmpty();
    }

    @Test
    void keepsIndexWhileArchiveIsReplacedByEmptyMountPoint() throws Exception {
        appendLargeBids();
        archiveLog();
        Files.move(root.resolve("archive"), root.resolve("unmounted"));
        createArchiveDirectory();

        sendPost(RESCAN, 503);
        receiptApi.runArchiveRound();
        assertThat(getStatus().at("/archive_failures/gateway").asText()).contains("mount the archive");
        assertThat(getStatus().path("archived_records").asLong()).isPositive();

        assertThat(sendPost(RESCAN + "?allow_incomplete=true", 200).path("removed_extents"))
                .hasSize(1);
    }

    @Test
    void prunesUploadsThatWereNeverIndexed() throws Exception {
        appendLargeBids();
        archiveLog();

        Path directory = getScopedDirectory("archive");
        Files.createFile(directory.resolve("." + UUID.randomUUID()));
        Files.createFile(directory.resolve(
                "." + UUID.randomUUID() + listObjects("archive").getFirst().getName() + ".tmp"));

        sendPrune("before=" + getBidTime(1000), 200);
        wallet.applyCommand(new AdminCommand.UpdateArchive(
                List.of(), wallet.readLedger(LedgerView::getArchivedExtents).join(), 0, 0, List.of()));
        receiptApi.runArchiveRound();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void answersExportThatNeedsFailingArchiveWithCause() throws Exception {
        appendLargeBids();
        archiveLog();
        List<File> objects = listObjects("archive");
        Files.move(objects.getLast().toPath(), root.resolve("moved"));
        assertThat(admin.sendGet("/v1/receipts").expectStatus(503).toString()).contains("has no object");

        Files.move(root.resolve("moved"), objects.getLast().toPath());
        Files.write(objects.getFirst().toPath(), new byte[1]);
        assertThat(admin.sendGet("/v1/receipts?format=csv").expectStatus(503).toString())
                .contains("is damaged");
    }

    @Test
    void refusesOutdatedCopyOfArchive() throws Exception {
        appendLargeBids();
        archiveLog();
        Files.delete(listObjects("archive").getLast().toPath());
        receiptApi.runArchiveRound();
        assertThat(getStatus().at("/archive_failures/gateway").asText()).contains("outdated copy");

        assertThat(sendPost(RESCAN, 200).path("removed_extents")).hasSize(1);
        receiptApi.runArchiveRound();
        assertThat(getStatus().path("archive_failures")).isEmpty();
    }

    @Test
    void refusesRescanThatAnotherHasOvertaken() throws Exception {
        appendLargeBids();
        archiveLog();
        JsonNode expectedCount = getStatus().required("archived_records");
        File object = listObjects("archive").getFirst();
        File movedObject = root.resolve("moved").toFile();
        assertThat(object.renameTo(movedObject)).isTrue();
        wallet.beforeProposal = _ -> {
            wallet.beforeProposal = _ -> {};
            sendPost(RESCAN, 200);
            assertThat(movedObject.renameTo(object)).isTrue();
            sendPost(RESCAN, 200);
        };
        sendPost(RESCAN, 409);
        assertThat(getStatus().required("archived_records")).isEqualTo(expectedCount);
    }

    @Test
    void restoreDoesNotIndexFailedUpload() throws Exception {
        appendLargeBids();
        recoverStream(List.of());
        restartNode();
        removeBackup();
        corruptsUploads = true;
        runRoundsUntil(() -> !listObjects("archive").isEmpty());
        restoreBackup(createBackup());
        restartGateway();
        sendPost(FINISH_RESTORE, 200);
        assertThat(wallet.readLedger(LedgerView::getArchivedExtents).join()).isEmpty();
        assertThat(exportBids("")).isEqualTo(listConfirmedBids(0, BID_COUNT));
    }

    @Test
    void rescanDoesNotIndexFailedUpload() throws Exception {
        appendLargeBids();
        recoverStream(List.of());
        restartNode();
        removeBackup();
        corruptsUploads = true;
        runRoundsUntil(() -> !listObjects("archive").isEmpty());
        assertThat(sendPost(RESCAN, 200).required("added_extents")).isEmpty();
    }
}
