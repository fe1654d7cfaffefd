package com.saltmarsh.receipt.storage;

import static com.saltmarsh.receipt.TestNode.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.saltmarsh.protocol.message.CellMessage.LogOrigin;
import com.saltmarsh.protocol.message.CellMessage.LogReport;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.wire.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The appender is never closed in these tests, which leaves the files as a crash does. */
class LogRecoveryTest {
    private static final long LEASE_ID = 5;

    @TempDir
    Path directory;

    private final ExecutorService background = Executors.newSingleThreadExecutor();
    private ReceiptStore store;
    private LogAppender appender;
    private long position;

    @BeforeEach
    void writeLog() throws IOException {
        store = ReceiptStore.open(directory);
        appender = new LogAppender(store, LEASE_ID, background);
        appendBlock(LogRecord::writeOpening);
        for (int sequence = 0; sequence < 3; sequence++) {
            Receipt receipt = createReceipt(6, sequence);
            appendBlock(output -> LogRecord.writeReceipt(receipt, output));
        }
        appendBlock(output -> LogRecord.writeOutcome(6, 0, true, output));
        appendBlock(output -> LogRecord.writeOutcome(6, 1, false, output));
    }

    @AfterEach
    void stopBackground() {
        background.close();
    }

    private void appendBlock(Consumer<WireWriter> recordWriter) throws IOException {
        var output = new WireWriter();
        recordWriter.accept(output);
        appender.appendRecords(output, ++position);
    }

    private void fillSegments(int segmentCount) throws Exception {
        while (store.getSegments(LEASE_ID).size() < segmentCount) {
            var receipt = new Receipt(9, position, 0, 1, 1, "x".repeat(200_000), "1");
            appendBlock(output -> LogRecord.writeReceipt(receipt, output));
            background.submit(() -> {}).get();
        }
    }

    private Segment getLastSegment() {
        return store.getSegments(LEASE_ID).lastEntry().getValue();
    }

    private LogReport recoverLog() throws IOException {
        return LogRecovery.createReport(ReceiptStore.open(directory), LEASE_ID, 0, 0);
    }

    private static void flipByte(Path file, long offset) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            ByteBuffer bytes = FileAccess.readBytes(channel, offset, 1);
            FileAccess.writeBytes(channel, offset, bytes.put(0, (byte) ~bytes.get(0)));
        }
    }

    @Test
    void confirmsSentPresumesUndecidedAndOmitsVoidAfterEveryRestart() throws IOException {
        var expected = new LogReport(
                LEASE_ID,
                LogOrigin.ORIGINAL,
                6,
                0,
                List.of(
                        new RecoveredReceipt(Kind.CONFIRMED, createReceipt(6, 0)),
                        new RecoveredReceipt(Kind.PRESUMED, createReceipt(6, 2))));
        assertThat(recoverLog()).isEqualTo(expected);
        assertThat(recoverLog()).isEqualTo(expected);
    }

    @Test
    void refusesDamagedLastBlockAfterEveryRestart() throws IOException {
        flipByte(getLastSegment().getFile(), getLastSegment().getByteCount() - 1);
        assertThat(recoverLog().origin()).isEqualTo(LogOrigin.UNUSABLE);
        assertThat(recoverLog().origin()).isEqualTo(LogOrigin.UNUSABLE);
        assertThat(ReceiptStore.open(directory).listExtents()).containsExactly(new Extent(LEASE_ID, 1, 5));
    }

    @ParameterizedTest
    @ValueSource(ints = {0b001, 0b010, 0b011, 0b100, 0b101, 0b110})
    void toleratesUnsyncedWriteThatLacksAnySectors(int writtenSectorMask) throws IOException {
        Path file = getLastSegment().getFile();
        byte[] bytes = Files.readAllBytes(file);
        byte[] watermark = Files.readAllBytes(directory.resolve("synced-position"));
        appendBlock(output -> LogRecord.writeReceipt(new Receipt(6, 3, 0, 1, 1, "x".repeat(1000), "1"), output));
        Files.write(directory.resolve("synced-position"), watermark);
        byte[] newBytes = Files.readAllBytes(file);
        for (int offset = 0; offset < 3 * LogEnd.SECTOR_BYTES; offset += LogEnd.SECTOR_BYTES) {
            if (((writtenSectorMask >> (offset / LogEnd.SECTOR_BYTES)) & 1) == 1) {
                System.arraycopy(newBytes, offset, bytes, offset, LogEnd.SECTOR_BYTES);
            }
        }
        Files.write(file, bytes);
        LogReport report = recoverLog();
        assertThat(report.origin()).isEqualTo(LogOrigin.ORIGINAL);
        assertThat(report.logPosition()).isEqualTo(6);
        assertThat(report.receipts()).extracting(RecoveredReceipt::kind).containsExactly(Kind.CONFIRMED, Kind.PRESUMED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 9, 20, 39, 40, 44, 47, 55, 60, 61, 100, 150})
    void refusesCorruptionBeforeSyncedDataAndKeepsFile(int offset) throws IOException {
        flipByte(getLastSegment().getFile(), offset);
        assertThat(recoverLog().origin()).isEqualTo(LogOrigin.UNUSABLE);
        assertThat(recoverLog().origin()).isEqualTo(LogOrigin.UNUSABLE);
        assertThat(store.getDirectory().getLeaseDirectory(LEASE_ID)).isDirectoryContaining("glob:**.corrupt");
    }

    @Test
    void recognizesRestoredFile() throws IOException {
        Path file = getLastSegment().getFile();
        Path copy = Files.copy(file, directory.resolve("copy"), StandardCopyOption.COPY_ATTRIBUTES);
        Files.move(copy, file, StandardCopyOption.REPLACE_EXISTING);
        assertThat(recoverLog().origin()).isEqualTo(LogOrigin.COPY);
        assertThat(new SegmentCompressor(ReceiptStore.open(directory)).compressSegments())
                .isTrue();
        assertThat(recoverLog().origin()).isEqualTo(LogOrigin.COPY);
    }

    @Test
    void readsAcrossSegments() throws Exception {
        fillSegments(3);
        LogReport report = recoverLog();
        assertThat(report.origin()).isEqualTo(LogOrigin.ORIGINAL);
        assertThat(report.logPosition()).isEqualTo(position);
        assertThat(report.receipts()).hasSize((int) position - 4);
        assertThat(store.listExtents()).containsExactly(new Extent(LEASE_ID, 1, position));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void refusesLogThatLacksAnySegment(int segmentIndex) throws Exception {
        fillSegments(3);
        Files.delete(List.copyOf(store.getSegments(LEASE_ID).values())
                .get(segmentIndex)
                .getFile());
        assertThat(recoverLog().origin()).isEqualTo(LogOrigin.UNUSABLE);
    }

    @Test
    void stopsListingBlockOnceItIsFoundCorrupt() throws Exception {
        fillSegments(2);
        flipByte(store.getSegments(LEASE_ID).firstEntry().getValue().getFile(), 41);
        assertThatThrownBy(() -> store.readBlocks(LEASE_ID, 1)).hasMessageContaining("corrupt at offset=40");
        assertThat(store.listExtents()).containsExactly(new Extent(LEASE_ID, 2, position));
    }

    @Test
    void refusesToOpenLogTwice() {
        assertThatThrownBy(() -> new LogAppender(store, LEASE_ID, background)).hasMessageContaining("another cluster");
    }

    @ParameterizedTest
    @ValueSource(ints = {512, 1024, 4096})
    void refusesLogWhoseSyncedBlocksBecameZeros(int firstZeroOffset) throws IOException {
        while (getLastSegment().getByteCount() < 5000) {
            appendBlock(output -> LogRecord.writeReceipt(createReceipt(6, position), output));
        }
        byte[] bytes = Files.readAllBytes(getLastSegment().getFile());
        Arrays.fill(bytes, firstZeroOffset, bytes.length, (byte) 0);
        Files.write(getLastSegment().getFile(), bytes);
        assertThat(recoverLog().origin()).isEqualTo(LogOrigin.UNUSABLE);
        assertThat(recoverLog().origin()).isEqualTo(LogOrigin.UNUSABLE);
    }

    @Test
    void refusesFileThatWasRolledBackInPlace() throws IOException {
        byte[] bytes = Files.readAllBytes(getLastSegment().getFile());
        appendBlock(output -> LogRecord.writeReceipt(createReceipt(6, 3), output));
        Files.write(getLastSegment().getFile(), bytes);
        assertThat(recoverLog().origin()).isEqualTo(LogOrigin.UNUSABLE);
    }

    @Test
    void refusesBackupCopyWithoutClosingRecord(@TempDir Path emptyDisk) throws IOException {
        var copy = ReceiptStore.open(emptyDisk);
        copy.storeBlocks(LEASE_ID, store.readBlocks(LEASE_ID, 1));
        assertThat(LogRecovery.createReport(copy, LEASE_ID, 0, 0).origin()).isEqualTo(LogOrigin.UNUSABLE);

        appendBlock(LogRecord::writeClosing);
        copy.storeBlocks(LEASE_ID, store.readBlocks(LEASE_ID, position));
        assertThat(LogRecovery.createReport(copy, LEASE_ID, 0, 0).origin()).isEqualTo(LogOrigin.COPY);
    }

    @Test
    @ExpectedToFail("A whole disk that is rolled back has the bytes of a gateway that crashed earlier")
    void refusesDiskThatWasRolledBackWithItsSyncedPosition() throws IOException {
        byte[] bytes = Files.readAllBytes(getLastSegment().getFile());
        byte[] watermark = Files.readAllBytes(directory.resolve("synced-position"));
        appendBlock(output -> LogRecord.writeReceipt(createReceipt(6, 3), output));
        Files.write(getLastSegment().getFile(), bytes);
        Files.write(directory.resolve("synced-position"), watermark);
        assertThat(recoverLog().origin()).isNotEqualTo(LogOrigin.ORIGINAL);
    }
}
