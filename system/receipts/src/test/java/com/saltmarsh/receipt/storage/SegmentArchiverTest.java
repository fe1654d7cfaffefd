package com.saltmarsh.receipt.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.ArchiveLayout;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.receipt.archive.ArchiveConfig;
import com.saltmarsh.wire.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentArchiverTest {
    private static final long LEASE_ID = 5;
    private static final Extent LOG = new Extent(LEASE_ID, 1, 20_000);
    private static final ArchiveLayout LAYOUT = new ArchiveLayout(7, List.of());
    private static final ArchiveEvidence PROBE = ArchiveEvidence.ofProbe("probe-1");
    private static final SegmentArchiver.Task TASK = new SegmentArchiver.Task(
            LAYOUT, List.of(new SegmentArchiver.Upload(LOG, LOG.lastPosition())), List.of(), List.of(), 60_000, PROBE);

    @TempDir
    Path directory;

    @TempDir
    Path archiveDirectory;

    private final List<Block> blocks = new ArrayList<>();

    /** Returns a store with one compressed segment, whose last receipt is two hours old, and with no usable space. */
    private ReceiptStore createFullStore() throws IOException {
        long timeMillis = Instant.now().minus(Duration.ofHours(2)).toEpochMilli();
        for (long position = 1; position <= LOG.lastPosition(); position++) {
            var payload = new WireWriter();
            LogRecord.writeReceipt(new Receipt(6, position, 0, 1, timeMillis, "r" + position, "1"), payload);
            blocks.add(Block.encode(LEASE_ID, position, position, payload));
        }
        ReceiptStore.open(directory).storeBlocks(LEASE_ID, blocks);
        new SegmentCompressor(ReceiptStore.open(directory)).compressSegments();
        var store = ReceiptStore.open(directory, Long.MAX_VALUE);
        new SegmentCompressor(store).compressSegments();
        return store;
    }

    private SegmentArchiver createArchiver(ReceiptStore store, int minimumAgeHours) throws IOException {
        var archiver = new SegmentArchiver(
                store,
                new ArchiveConfig(new DirectoryObjectStore(archiveDirectory), Duration.ofHours(minimumAgeHours)));
        archiver.createProbe(PROBE.probeName());
        return archiver;
    }

    @Test
    void keepsSegmentBelowMinimumAge() throws IOException {
        assertThat(createArchiver(createFullStore(), 3).runTask(TASK).archivedExtents())
                .isEmpty();
        assertThat(archiveDirectory.toFile().list()).containsExactly(ArchiveEvidence.PROBE_DIRECTORY);
    }

    @Test
    void freesFullDiskAndReadsArchiveFromAnyPosition() throws IOException {
        ReceiptStore store = createFullStore();
        SegmentArchiver archiver = createArchiver(store, 1);
        assertThat(archiver.runTask(TASK).archivedExtents()).containsExactly(LOG);
        archiver.runTask(new SegmentArchiver.Task(LAYOUT, List.of(), List.of(LOG), List.of(), 60_000, PROBE));
        assertThat(store.listExtents()).isEmpty();
        try (var source = new ScanSource(store, archiver)) {
            source.setArchiveLayout(LAYOUT);
            for (int index : new Random(1).ints(50, 0, blocks.size()).toArray()) {
                assertThat(source.readBlocks(LEASE_ID, index + 1).getFirst()).isEqualTo(blocks.get(index));
            }
        }
    }

    @Test
    void syncsNameOfObjectThatAnInterruptedUploadLeft(@TempDir Path image) throws IOException {
        ReceiptStore store = createFullStore();
        Segment segment = store.listSegments().getFirst();
        var disk = new PowerLossFileSystem(archiveDirectory);
        String key = "cluster-7/lease-5/" + segment.getName().formatObjectName();
        FileAccess.createDirectory(disk.getRoot().resolve("cluster-7"));
        FileAccess.createDirectory(disk.getRoot().resolve("cluster-7/lease-5"));
        try (FileChannel channel =
                FileChannel.open(disk.getRoot().resolve(key), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            FileAccess.writeBytes(channel, 0, ByteBuffer.wrap(Files.readAllBytes(segment.getFile())));
            channel.force(true);
        }
        var archiver =
                new SegmentArchiver(store, new ArchiveConfig(new DirectoryObjectStore(disk.getRoot()), Duration.ZERO));
        archiver.createProbe(PROBE.probeName());

        assertThat(archiver.runTask(TASK).archivedExtents()).containsExactly(LOG);
        disk.writeImage(image, false);
        assertThat(image.resolve(key)).hasSameBinaryContentAs(segment.getFile());
    }

    @Test
    void usesConfirmedDirectoryOnlyUntilItIsUnmounted() throws IOException {
        SegmentArchiver archiver = createArchiver(createFullStore(), 1);
        var task = new SegmentArchiver.Task(LAYOUT, TASK.uploads(), List.of(), List.of(), 60_000, ArchiveEvidence.NONE);
        assertThat(archiver.runTask(task).archivedExtents()).isEmpty();

        archiver.runTask(new SegmentArchiver.Task(LAYOUT, List.of(), List.of(), List.of(), 60_000, PROBE));
        assertThat(archiver.runTask(task).archivedExtents()).containsExactly(LOG);

        Files.move(archiveDirectory, directory.resolve("unmounted"));
        Files.createDirectory(archiveDirectory);
        assertThat(archiver.runTask(task).archivedExtents()).isEmpty();
        assertThat(archiveDirectory).isEmptyDirectory();
    }
}
