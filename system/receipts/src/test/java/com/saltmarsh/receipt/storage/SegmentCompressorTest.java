package com.saltmarsh.receipt.storage;

import static com.saltmarsh.receipt.TestNode.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.saltmarsh.protocol.message.CellMessage.LogOrigin;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.wire.WireWriter;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentCompressorTest {
    private static final long LEASE_ID = 5;
    private static final int BLOCK_COUNT = 20_000;

    @TempDir
    Path directory;

    private final List<Block> blocks = IntStream.rangeClosed(1, BLOCK_COUNT)
            .mapToObj(position -> {
                var payload = new WireWriter();
                LogRecord.writeReceipt(createReceipt(6, position), payload);
                return Block.encode(LEASE_ID, position, position, payload);
            })
            .toList();

    /** Returns the only file of a store whose {@code contents} are sealed. */
    private Path storeSealedCopy(List<Block> contents) throws IOException {
        ReceiptStore.open(directory).storeBlocks(LEASE_ID, contents);
        return ReceiptStore.open(directory).listSegments().getFirst().getFile();
    }

    private ReceiptStore compressStore() throws IOException {
        var store = ReceiptStore.open(directory);
        assertThat(new SegmentCompressor(store).compressSegments()).isTrue();
        return store;
    }

    private static List<Block> readAllBlocks(ReceiptStore store) throws IOException {
        List<Block> result = new ArrayList<>();
        for (Extent extent : store.listExtents()) {
            for (long position = extent.firstPosition();
                    position <= extent.lastPosition();
                    position = result.getLast().lastPosition() + 1) {
                result.addAll(store.readBlocks(LEASE_ID, position));
            }
        }
        return result;
    }

    @Test
    void readsSameBlocksFromAnyPositionOfSmallerFile() throws IOException {
        Path file = storeSealedCopy(blocks);
        long plainBytes = Files.size(file);
        for (ReceiptStore store : List.of(compressStore(), ReceiptStore.open(directory))) {
            assertThat(store.getStoredBytes()).isEqualTo(Files.size(file)).isLessThan(plainBytes / 2);
            assertThat(readAllBlocks(store)).isEqualTo(blocks);
            for (int index : new Random(1).ints(50, 0, BLOCK_COUNT).toArray()) {
                assertThat(store.readBlocks(LEASE_ID, index + 1).getFirst()).isEqualTo(blocks.get(index));
            }
            store.storeBlocks(LEASE_ID, blocks.subList(100, 200));
        }
    }

    @Test
    void compressesRecordsToLessThanOneByteEach() throws IOException {
        var payload = new WireWriter();
        IntStream.range(0, 1000).forEach(_ -> LogRecord.writeOutcome(6, 1, false, payload));
        List<Block> repetitive = List.of(Block.encode(LEASE_ID, 1, 1000, payload));
        storeSealedCopy(repetitive);
        assertThat(readAllBlocks(compressStore())).isEqualTo(repetitive);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 1000})
    void keepsValidFramesOfDamagedFile(int offset) throws IOException {
        Path file = storeSealedCopy(blocks);
        ReceiptStore store = compressStore();
        byte[] bytes = Files.readAllBytes(file);
        bytes[offset] ^= 1;
        Files.write(file, bytes);
        assertThatThrownBy(() -> store.readBlocks(LEASE_ID, 1)).isInstanceOf(CorruptSegmentException.class);
        List<Block> remaining = readAllBlocks(store);
        assertThat(remaining)
                .hasSizeGreaterThan(BLOCK_COUNT / 2)
                .isEqualTo(blocks.subList(BLOCK_COUNT - remaining.size(), BLOCK_COUNT));
        assertThat(remaining.size() == BLOCK_COUNT)
                .as("only the header is damaged")
                .isEqualTo(offset < SegmentHeader.BYTE_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void trustsCompressedLogOnlyIfItWasTheOriginal(boolean isCopied) throws IOException {
        Path file = storeSealedCopy(blocks);
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            new SegmentHeader(LEASE_ID, SegmentHeader.FileIdentity.read(file), false).write(channel);
        }
        if (isCopied) {
            Files.move(Files.copy(file, directory.resolve("copy")), file, StandardCopyOption.REPLACE_EXISTING);
        }
        compressStore();
        assertThat(LogRecovery.createReport(ReceiptStore.open(directory), LEASE_ID, BLOCK_COUNT, 0)
                        .origin())
                .isEqualTo(isCopied ? LogOrigin.COPY : LogOrigin.ORIGINAL);
    }

    @Test
    void deletesTemporaryFileOfEarlierProcess() throws IOException {
        Path file = ReceiptStore.open(directory).getDirectory().createTemporaryFile();
        ReceiptStore.open(directory);
        assertThat(file).doesNotExist();
    }

    @Test
    void refusesCopiesBelowReservedSpace() throws IOException {
        var store = ReceiptStore.open(directory, Long.MAX_VALUE);
        assertThatThrownBy(() -> store.storeBlocks(LEASE_ID, blocks)).hasMessageContaining("reservedBytes");
        assertThat(store.getStoredBytes()).isZero();
    }
}
