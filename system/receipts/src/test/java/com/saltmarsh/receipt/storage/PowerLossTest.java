package com.saltmarsh.receipt.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.saltmarsh.protocol.message.CellMessage.LogOrigin;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.security.PrivateFiles;
import com.saltmarsh.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens what a power loss would leave of a store: only synced file contents and directory entries. */
class PowerLossTest {
    private static final long LEASE_ID = 5;

    @TempDir
    Path directory;

    private final ExecutorService background = Executors.newSingleThreadExecutor();
    private final Semaphore backgroundPermit = new Semaphore(0);
    private PowerLossFileSystem disk;
    private ReceiptStore store;
    private long position;

    @BeforeEach
    void openStore() throws IOException {
        disk = new PowerLossFileSystem(Files.createDirectory(directory.resolve("disk")));
        store = ReceiptStore.open(disk.getRoot().resolve("receipts"));
    }

    @AfterEach
    void stopBackground() {
        backgroundPermit.release();
        background.close();
    }

    private Path createImage(boolean keepsUnsyncedEntries) throws IOException {
        Path image = Files.createTempDirectory(directory, "image");
        disk.writeImage(image, keepsUnsyncedEntries);
        return image.resolve("receipts");
    }

    private void assertDurable() throws IOException {
        for (boolean keepsUnsyncedEntries : List.of(false, true)) {
            ReceiptStore restarted = ReceiptStore.open(createImage(keepsUnsyncedEntries));
            assertThat(LogRecovery.createReport(restarted, LEASE_ID, 0, 0).logPosition())
                    .isEqualTo(position);
        }
    }

    private void assertCopyDurable() throws IOException {
        for (boolean keepsUnsyncedEntries : List.of(false, true)) {
            assertThat(ReceiptStore.open(createImage(keepsUnsyncedEntries)).listExtents())
                    .containsExactly(new Extent(LEASE_ID, 1, position));
        }
    }

    private WireWriter createNextRecord() {
        var output = new WireWriter();
        LogRecord.writeReceipt(new Receipt(6, ++position, 0, 1, 1, "x".repeat(600_000), "1"), output);
        return output;
    }

    @Test
    void syncsTheHeaderBeforeTheFirstBlockCanBeTorn() throws IOException {
        try (var _ = new LogAppender(store, LEASE_ID, background)) {
            Path file =
                    FileAccess.listFiles(createImage(false).resolve("lease-5")).getFirst();
            assertThat(Files.readAllBytes(file)).startsWith('S', 'M', 'R', 'L');
        }
    }

    @Test
    void keepsAppendedBlocksAndTheLinkBetweenSegments() throws Exception {
        try (var appender = new LogAppender(store, LEASE_ID, background)) {
            appender.appendRecords(createNextRecord(), position);
            assertDurable();
            background.submit(() -> {}).get();
            // Sealing would sync the first segment again.
            background.execute(backgroundPermit::acquireUninterruptibly);
            appender.appendRecords(createNextRecord(), position);
            assertDurable();

            Path image = createImage(false);
            Files.delete(
                    ReceiptStore.open(image).getSegments(LEASE_ID).get(position).getFile());
            assertThat(LogRecovery.createReport(ReceiptStore.open(image), LEASE_ID, 0, 0)
                            .origin())
                    .isEqualTo(LogOrigin.UNUSABLE);
        }
    }

    @Test
    void keepsLogThroughCompression() throws IOException {
        try (var appender = new LogAppender(store, LEASE_ID, background)) {
            appender.appendRecords(createNextRecord(), position);
        }
        assertThat(new SegmentCompressor(store).compressSegments()).isTrue();
        assertThat(store.getStoredBytes()).isLessThan(1000);
        assertDurable();
    }

    @Test
    void keepsAcknowledgedCopies() throws IOException {
        while (position < 2) {
            WireWriter payload = createNextRecord();
            store.storeBlocks(LEASE_ID, List.of(Block.encode(LEASE_ID, position, position, payload)));
            assertCopyDurable();
        }
    }

    @Test
    void keepsUnsyncedBlockOnceARestartHasPublishedIt() throws IOException {
        background.execute(backgroundPermit::acquireUninterruptibly);
        var appender = new LogAppender(store, LEASE_ID, background);
        disk.beforeSync = () -> {
            throw new IOException("the process was killed");
        };
        assertThatThrownBy(() -> appender.appendRecords(createNextRecord(), position))
                .hasMessageContaining("killed");
        disk.beforeSync = () -> {};
        assertThat(ReceiptStore.open(disk.getRoot().resolve("receipts")).listExtents())
                .hasSize(1);
        assertThat(createImage(false).resolve("lease-5")).isDirectoryNotContaining("glob:**.open");
        assertDurable();
    }

    @Test
    void keepsCopyInDirectoryThatAnEarlierAttemptCreated() throws IOException {
        Files.createDirectory(store.getDirectory().getLeaseDirectory(LEASE_ID));
        WireWriter payload = createNextRecord();
        store.storeBlocks(LEASE_ID, List.of(Block.encode(LEASE_ID, position, position, payload)));
        assertCopyDurable();
    }

    @Test
    void keepsNewDataDirectoryWithItsParents() throws IOException {
        PrivateFiles.createDirectory(disk.getRoot().resolve("cluster/gateway"));
        assertThat(createImage(false).resolveSibling("cluster/gateway")).isDirectory();
    }
}
