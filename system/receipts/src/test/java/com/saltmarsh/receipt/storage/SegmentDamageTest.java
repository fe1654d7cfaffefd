package com.saltmarsh.receipt.storage;

import static com.saltmarsh.receipt.TestNode.createReceipt;
import static com.saltmarsh.receipt.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.saltmarsh.protocol.model.Extent;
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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentDamageTest {
    private static final long LEASE_ID = 5;

    @TempDir
    Path directory;

    private static List<Block> createBlocks(long streamId) {
        return IntStream.rangeClosed(1, 3)
                .mapToObj(position -> {
                    var payload = new WireWriter();
                    LogRecord.writeReceipt(createReceipt(streamId, position), payload);
                    return Block.encode(LEASE_ID, position, position, payload);
                })
                .toList();
    }

    private Path storeCopy() throws IOException {
        var store = ReceiptStore.open(directory);
        store.storeBlocks(LEASE_ID, createBlocks(6));
        return store.listSegments().getFirst().getFile();
    }

    private static void writeOriginalHeader(Path file, int version) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            new SegmentHeader(version, LEASE_ID, SegmentHeader.FileIdentity.read(file), false).write(channel);
        }
    }

    private static byte[] damageSecondBlock(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[(SegmentHeader.BYTE_COUNT + bytes.length) / 2] ^= 1;
        Files.write(file, bytes);
        return bytes;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void detectsEveryFlippedBitInTheLastBlockAndEveryTruncation(int version) throws IOException {
        Path file = storeCopy();
        writeOriginalHeader(file, version);
        byte[] synced = Files.readAllBytes(file);
        byte[] bytes = Arrays.copyOf(
                version == 1
                        ? synced
                        : LogEnd.appendMarker(ByteBuffer.wrap(synced)).array(),
                8192);
        assertThat(SegmentContents.read(Files.write(file, bytes), LEASE_ID).isIntact())
                .isTrue();
        for (int offset = synced.length - createBlocks(6).getLast().getByteCount(); offset < synced.length; offset++) {
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                byte[] damaged = bytes.clone();
                damaged[offset] ^= (byte) (1 << bit);
                Files.write(file, damaged, StandardOpenOption.WRITE);
                assertThat(SegmentContents.read(file, LEASE_ID).isEndKnown())
                        .as("offset=%d bit=%d", offset, bit)
                        .isFalse();
            }
        }
        try (FileChannel channel = FileChannel.open(Files.write(file, bytes), StandardOpenOption.WRITE)) {
            for (int size = synced.length; size > 0; size--) {
                channel.truncate(size);
                assertThat(SegmentContents.read(file, LEASE_ID).isEndKnown())
                        .as("size=%d", size)
                        .isFalse();
            }
        }
    }

    @Test
    void servesValidBlocksAfterCrashDuringQuarantine() throws IOException {
        Path file = storeCopy();
        damageSecondBlock(file);
        Files.move(file, new DamagedFile(1, 3, true).createPath(file));
        assertThat(ReceiptStore.open(directory).listExtents())
                .containsExactly(new Extent(LEASE_ID, 1, 1), new Extent(LEASE_ID, 3, 3));
    }

    @Test
    void keepsDamagedCopyUnchangedAndServesItsValidBlocks() throws IOException {
        Path file = storeCopy();
        byte[] bytes = damageSecondBlock(file);
        assertThat(ReceiptStore.open(directory).listExtents())
                .containsExactly(new Extent(LEASE_ID, 1, 1), new Extent(LEASE_ID, 3, 3));
        assertThat(FileAccess.listFiles(file.getParent()))
                .anySatisfy(path -> assertThat(path).hasBinaryContent(bytes));
    }

    @Test
    void refusesAndKeepsSegmentOfNewerVersion() throws IOException {
        Path file = storeCopy();
        writeOriginalHeader(file, 4);
        byte[] bytes = damageSecondBlock(file);
        assertThatThrownBy(() -> ReceiptStore.open(directory)).hasMessageContaining("version=4");
        assertThat(file).hasBinaryContent(bytes);
    }

    @Test
    void acceptsOnlyEqualBlocksAtStoredPositions() throws IOException {
        storeCopy();
        var store = ReceiptStore.open(directory);
        store.storeBlocks(LEASE_ID, createBlocks(6));
        assertThatThrownBy(() -> store.storeBlocks(LEASE_ID, createBlocks(7))).hasMessageContaining("different block");
        assertThat(store.readBlocks(LEASE_ID, 1)).isEqualTo(createBlocks(6));
    }

    @Test
    void scrubsSealedSegmentAndAcceptsItsRepair() throws IOException {
        storeCopy();
        var store = ReceiptStore.open(directory);
        damageSecondBlock(store.listSegments().getFirst().getFile());
        try (var scrubber = SegmentScrubber.start(store)) {
            waitUntil(() -> scrubber.getLastPassMillis() > 0);
        }
        assertThat(store.getLastDamageMillis()).isPositive();
        assertThat(store.listExtents()).hasSize(2);
        store.storeBlocks(LEASE_ID, createBlocks(6));
        assertThat(store.listExtents()).containsExactly(new Extent(LEASE_ID, 1, 3));
    }

    @Test
    void claimsNoFurtherRecordForDamagedHeader() throws IOException {
        Path file = storeCopy();
        byte[] bytes = Files.readAllBytes(file);
        bytes[20] ^= 1;
        Files.write(file, bytes);
        assertThat(ReceiptStore.open(directory).listDamagedLogs()).containsExactly(new Extent(LEASE_ID, 1, 3));
    }

    /** A directory can be opened, and each read of it fails. */
    private static void makeReadsFail(Path file) throws IOException {
        Files.delete(file);
        Files.createDirectories(file.resolve("entry"));
    }

    @Test
    void quarantinesSegmentWhoseHeaderCannotBeRead() throws IOException {
        storeCopy();
        var store = ReceiptStore.open(directory);
        makeReadsFail(store.listSegments().getFirst().getFile());
        assertThatThrownBy(() -> store.readBlocks(LEASE_ID, 1)).isInstanceOf(IOException.class);
        assertThat(store.listExtents()).isEmpty();
        assertThat(store.getLastDamageMillis()).isPositive();
    }

    @Test
    void startsWithOpenSegmentThatCannotBeRead() throws IOException {
        makeReadsFail(storeCopy());
        assertThat(ReceiptStore.open(directory).getLastDamageMillis()).isPositive();
    }

    @Test
    void omitsSegmentWhileItCannotBeOpened() throws IOException {
        storeCopy();
        var store = ReceiptStore.open(directory);
        Path file = store.listSegments().getFirst().getFile();
        Path movedFile = Files.move(file, directory.resolve("moved"));
        Files.createSymbolicLink(file, file);
        assertThatThrownBy(() -> store.readBlocks(LEASE_ID, 1)).isInstanceOf(IOException.class);
        assertThat(store.listExtents()).isEmpty();

        Files.move(movedFile, file, StandardCopyOption.ATOMIC_MOVE);
        assertThat(store.readBlocks(LEASE_ID, 1)).isEqualTo(createBlocks(6));
        assertThat(store.listExtents()).containsExactly(new Extent(LEASE_ID, 1, 3));
    }
}
