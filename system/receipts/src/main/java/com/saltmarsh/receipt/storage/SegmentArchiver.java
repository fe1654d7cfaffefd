package com.saltmarsh.receipt.storage;

import com.saltmarsh.protocol.ledger.ArchiveLayout;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.receipt.archive.ArchiveConfig;
import com.saltmarsh.receipt.archive.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves one node's segments to the archive, as the wallet leader directs. */
public final class SegmentArchiver {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentArchiver.class);
    /** Bounds the share of the disk and network that archiving takes from the bid path. */
    private static final long BYTES_PER_SECOND = 32 << 20;

    /** Asks to archive the old segments that overlap {@code extent} and end by {@code maxPosition}. */
    public record Upload(Extent extent, long maxPosition) {}

    /**
     * One round's work.
     *
     * @param evictions archived records, whose local segments are deleted once this node has compared them with the archive
     * @param deletions pruned records, whose objects with scoped keys are deleted
     * @param evidence must be present around each change
     */
    public record Task(
            ArchiveLayout layout,
            List<Upload> uploads,
            List<Extent> evictions,
            List<Extent> deletions,
            long durationMillis,
            ArchiveEvidence evidence) {}

    /** The records that were uploaded and read back, and the deletions that are complete. */
    public record Result(List<Extent> archivedExtents, List<Extent> deletedExtents) {}

    /** One page of a log's archived records. {@code lastName} is empty at the end. */
    public record Listing(List<Extent> extents, String lastName) {}

    private final ReceiptStore store;
    private final ObjectStore objects;
    private final Duration minimumAge;
    private final AtomicBoolean isBusy = new AtomicBoolean();
    private volatile String lastFailure = "";

    /** Only a task sets it, because the writer of a probe also finds one that no other node shares. */
    private volatile @Nullable Object verifiedStorageKey;

    public SegmentArchiver(ReceiptStore store, ArchiveConfig config) {
        this.store = store;
        objects = config.objects();
        minimumAge = config.minimumAge();
    }

    /** Returns the first error of the last round, or an empty string. */
    public String getLastFailure() {
        return lastFailure;
    }

    ArchiveReader openReader(ArchiveLayout layout) {
        return new ArchiveReader(objects, layout);
    }

    public Listing listExtents(String directory, long leaseId, String afterName) throws IOException {
        List<String> names = objects.listNames(directory, afterName);
        List<Extent> extents = ArchiveReader.parseNames(names).stream()
                .map(name -> name.toExtent(leaseId))
                .toList();
        return new Listing(Extent.mergeExtents(extents, List.of()), names.isEmpty() ? "" : names.getLast());
    }

    /** See {@link ArchiveEvidence#requirePresent}. */
    public void requireEvidence(ArchiveLayout layout, ArchiveEvidence evidence, boolean allowLostObjects)
            throws IOException {
        Object storageKey = objects.readStorageKey();
        if (!evidence.equals(ArchiveEvidence.NONE)) {
            verifiedStorageKey = null;
            evidence.requirePresent(objects, layout, allowLostObjects);
        } else if (!storageKey.equals(verifiedStorageKey)) {
            throw new IOException("no other node has confirmed this node's archive; " + ArchiveEvidence.REMEDY);
        }
    }

    /** Stores an empty object, for other nodes to find. */
    public void createProbe(String probeName) throws IOException {
        Path file = store.getDirectory().createEmptyFile();
        try {
            objects.putObject(ArchiveEvidence.PROBE_DIRECTORY, probeName, file);
        } catch (IOException exception) {
            recordFailure(Failures.describeFailure(exception));
            throw exception;
        } finally {
            Files.delete(file);
        }
    }

    public void deleteProbe(String probeName, boolean isShared) throws IOException {
        if (!isShared) {
            recordFailure("too few nodes find what this node writes to its archive; start or remove the stopped nodes, "
                    + ArchiveEvidence.REMEDY);
        }
        objects.deleteObject(ArchiveEvidence.PROBE_DIRECTORY, probeName);
    }

    /** Does as much of {@code task} as fits in its duration. A segment that fails does not stop the others. */
    public Result runTask(Task task) {
        if (isBusy.getAndSet(true)) {
            // A hung mount must not collect one thread per round.
            recordFailure("the archive has not answered since an earlier round");
            return new Result(List.of(), List.of());
        }
        try (ArchiveReader reader = openReader(task.layout().withoutLegacyExtents())) {
            var round = new Round(reader, task);
            round.runSteps(task);
            recordFailure(round.failure);
            return new Result(round.archivedExtents, round.deletedExtents);
        } finally {
            isBusy.set(false);
        }
    }

    private void recordFailure(String failure) {
        if (!failure.isEmpty() && !failure.equals(lastFailure)) {
            LOG.warn("Archiving failed, so the local segments are kept: {}", failure);
        } else if (failure.isEmpty() && !lastFailure.isEmpty()) {
            LOG.info("Archiving works again");
        }
        lastFailure = failure;
    }

    private final class Round {
        final List<Extent> archivedExtents = new ArrayList<>();
        final List<Extent> deletedExtents = new ArrayList<>();

        String failure = "";
        /** Sees only scoped keys, so no upload or deletion depends on a legacy object. */
        private final ArchiveReader reader;

        private final ArchiveLayout layout;
        private final ArchiveEvidence evidence;
        private final long deadlineNanos;

        Round(ArchiveReader reader, Task task) {
            this.reader = reader;
            layout = task.layout();
            evidence = task.evidence();
            deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(task.durationMillis());
        }

        private String formatScopedDirectory(long leaseId) {
            return ArchiveLayout.formatScopedDirectory(layout.clusterId(), leaseId);
        }

        void runSteps(Task task) {
            // This finds a wrong address or credential long before the first segment is due.
            runStep(() -> reader.listNames(0, 0));
            runStep(this::requireArchive);
            if (!failure.isEmpty()) {
                return;
            }
            for (Extent extent : task.evictions()) {
                store
                        .getSegments(extent.leaseId())
                        .subMap(extent.firstPosition(), true, extent.lastPosition(), true)
                        .values()
                        .stream()
                        .filter(segment -> segment.getLastPosition() <= extent.lastPosition())
                        .forEach(segment -> runChange(() -> evictSegment(segment)));
            }
            long maxTimeMillis = System.currentTimeMillis() - minimumAge.toMillis();
            task.uploads().stream()
                    .flatMap(upload -> store
                            .getSegments(upload.extent().leaseId())
                            .headMap(upload.extent().lastPosition(), true)
                            .values()
                            .stream()
                            .filter(segment ->
                                    segment.getLastPosition() >= upload.extent().firstPosition()
                                            && segment.getLastPosition() <= upload.maxPosition()))
                    .filter(segment -> segment.isKnownCompressed()
                            && segment.getTimeRange().toMillis() <= maxTimeMillis)
                    .distinct()
                    .forEach(segment -> runChange(() -> uploadSegment(segment)));
            task.deletions().forEach(extent -> runChange(() -> deleteObjects(extent)));
        }

        private void requireArchive() throws IOException {
            Object storageKey = objects.readStorageKey();
            requireEvidence(layout, evidence, false);
            verifiedStorageKey = storageKey;
        }

        private void runChange(IORunnable change) {
            runStep(() -> {
                requireArchive();
                change.run();
            });
        }

        private boolean hasTimeLeft() {
            return System.nanoTime() - deadlineNanos < 0;
        }

        private void runStep(IORunnable step) {
            try {
                if (hasTimeLeft()) {
                    step.run();
                }
            } catch (IOException | RuntimeException exception) {
                if (failure.isEmpty()) {
                    failure = Failures.describeFailure(exception);
                }
            }
        }

        private void uploadSegment(Segment segment) throws IOException {
            SegmentName name = segment.getName();
            String directory = formatScopedDirectory(segment.leaseId);
            List<SegmentName> storedNames = reader.listNames(segment.leaseId, segment.firstPosition);
            // A failed upload is replaced and never deleted: a DELETE can take effect after a later attempt was
            // indexed.
            if (!storedNames.contains(name) || !isObjectIntact(segment)) {
                requireSameLog(segment, storedNames);
                objects.putObject(directory, name.formatObjectName(), segment.getFile());
                compareObject(segment);
            }
            objects.syncNames(directory);
            requireArchive();
            archivedExtents.add(segment.getExtent());
            limitRate(segment);
        }

        private boolean isObjectIntact(Segment segment) throws IOException {
            try {
                compareObject(segment);
                return true;
            } catch (DamagedObjectException _) {
                return false;
            }
        }

        private void compareObject(Segment segment) throws IOException {
            store.requireSameBlocks(
                    (leaseId, position) -> reader.readBlocks(leaseId, segment.getName(), position),
                    segment.getExtent());
        }

        private boolean hasDifferentBlock(SegmentName stored, Segment segment, long position) throws IOException {
            try {
                return !reader.readBlocks(segment.leaseId, stored, position)
                        .getFirst()
                        .equals(store.readBlocks(segment, position).getFirst());
            } catch (DamagedObjectException _) {
                return false;
            }
        }

        /** A copy of a cluster's data directories has the same cluster id, and writes other records at the same positions. */
        private void requireSameLog(Segment segment, List<SegmentName> storedNames) throws IOException {
            long position = segment.firstPosition;
            for (SegmentName stored : storedNames) {
                long lastPosition = Math.min(stored.lastPosition(), segment.getLastPosition());
                if (stored.firstPosition() <= position && hasDifferentBlock(stored, segment, lastPosition)) {
                    throw new IOException(
                            "archive object=%s/%s belongs to a copy of this cluster; give each copy its own --archive"
                                    .formatted(formatScopedDirectory(segment.leaseId), stored.formatObjectName()));
                }
            }
        }

        private void evictSegment(Segment segment) throws IOException {
            Extent extent = segment.getExtent();
            ArchiveLayout logLayout = layout.selectLease(segment.leaseId);
            try (ArchiveReader logReader = openReader(logLayout)) {
                store.requireSameBlocks(logReader, extent);
            }
            for (Extent part : logLayout.splitByDirectory(List.of(extent))) {
                objects.syncNames(logLayout.formatDirectory(part.leaseId(), part.firstPosition()));
            }
            store.deleteSegments(extent);
            limitRate(segment);
        }

        private void deleteObjects(Extent extent) throws IOException {
            while (hasTimeLeft()) {
                List<SegmentName> names = reader.listNames(extent.leaseId(), 0).stream()
                        .filter(name -> name.lastPosition() <= extent.lastPosition())
                        .toList();
                if (names.isEmpty()) {
                    objects.deletePartialUploads(
                            formatScopedDirectory(extent.leaseId()),
                            SegmentName.formatPosition(extent.lastPosition() + 1));
                    requireArchive();
                    deletedExtents.add(extent);
                    return;
                }
                for (int index = 0; index < names.size() && hasTimeLeft(); index++) {
                    objects.deleteObject(
                            formatScopedDirectory(extent.leaseId()),
                            names.get(index).formatObjectName());
                }
            }
        }

        private static void limitRate(Segment segment) {
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1) * segment.getByteCount() / BYTES_PER_SECOND);
        }
    }
}
