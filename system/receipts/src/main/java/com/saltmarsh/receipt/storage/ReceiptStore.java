package com.saltmarsh.receipt.storage;

import com.saltmarsh.protocol.model.Extent;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The receipt segments on one node's disk, in one directory per lease: the logs that the node wrote, and its copies of
 * parts of other logs. Any thread may call any method.
 */
public final class ReceiptStore implements LogSource {
    /** The free space that a gateway keeps for its own log. */
    public static final long GATEWAY_RESERVED_BYTES = 256 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(ReceiptStore.class);

    /** One log's segments by first position. Its monitor serializes copying and pruning. */
    private static final class LogSegments {
        final NavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();
        final Set<Segment> openCopies = new HashSet<>();
        final List<DamagedFile> damagedFiles = new CopyOnWriteArrayList<>();
    }

    private final StoreDirectory directory;
    private final Map<Long, LogSegments> logs = new ConcurrentSkipListMap<>();
    private volatile boolean hasOpenedLog;

    private ReceiptStore(StoreDirectory directory) {
        this.directory = directory;
    }

    /** Opens a gateway's store. */
    public static ReceiptStore open(Path directory) throws IOException {
        return open(directory, GATEWAY_RESERVED_BYTES);
    }

    /**
     * Indexes {@code directory}, and seals the segments that an earlier process left open.
     *
     * @param reservedBytes copies are refused below this much free space
     */
    public static ReceiptStore open(Path directory, long reservedBytes) throws IOException {
        var store = new ReceiptStore(StoreDirectory.open(directory, reservedBytes));
        for (long leaseId : store.directory.listLeaseIds()) {
            store.loadLog(leaseId);
        }
        return store;
    }

    private void loadLog(long leaseId) throws IOException {
        long syncedPosition = SyncWatermark.readPosition(directory, leaseId);
        Map<Path, IOException> failures = new LinkedHashMap<>();
        List<Path> quarantinedFiles = new ArrayList<>();
        for (Path file : FileAccess.listFiles(directory.getLeaseDirectory(leaseId))) {
            DamagedFile.parseName(file).ifPresent(damage -> {
                getLog(leaseId).damagedFiles.add(damage);
                quarantinedFiles.add(file);
            });
            try {
                Segment segment = Segment.load(file, leaseId, syncedPosition);
                if (segment != null) {
                    addSegment(segment);
                }
            } catch (CorruptSegmentException exception) {
                failures.put(file, exception);
            }
        }
        // A crash or a full disk can have interrupted the first attempt.
        quarantinedFiles.forEach(file -> copyValidBlocks(file, leaseId));
        for (Map.Entry<Path, IOException> failure : failures.entrySet()) {
            SegmentContents contents = SegmentContents.read(failure.getKey(), leaseId, syncedPosition);
            Map.Entry<Long, Segment> last = getSegments(leaseId).lastEntry();
            long position = last == null ? 0 : last.getValue().getLastPosition();
            if (!contents.blocks().isEmpty()) {
                position = contents.blocks().getLast().lastPosition();
            }
            var damage = new DamagedFile(
                    System.currentTimeMillis(),
                    contents.mayLackLastBlock() ? position + 1 : position,
                    contents.isEndKnown());
            quarantineFile(failure.getKey(), leaseId, damage, failure.getValue());
        }
    }

    public StoreDirectory getDirectory() {
        return directory;
    }

    /** Returns the synced and readable records, as maximal extents ordered by lease and position. */
    public List<Extent> listExtents() {
        List<Extent> extents = new ArrayList<>();
        for (LogSegments log : logs.values()) {
            for (Segment segment : log.segments.values()) {
                if (segment.hasOpenFailed()) {
                    continue;
                }
                boolean isAdjacent = !extents.isEmpty()
                        && extents.getLast().containsPosition(segment.leaseId, segment.firstPosition - 1);
                long firstPosition = isAdjacent ? extents.removeLast().firstPosition() : segment.firstPosition;
                extents.add(new Extent(segment.leaseId, firstPosition, segment.getLastPosition()));
            }
        }
        return extents;
    }

    /** Waits for a quarantine in progress, which puts the valid blocks back. */
    public boolean hasRecord(long leaseId, long position) {
        synchronized (getLog(leaseId)) {
            return findSegment(leaseId, position) != null;
        }
    }

    @Override
    public long skipSegmentOutside(TimeRange timeRange, long leaseId, long position) {
        Segment segment = findSegment(leaseId, position);
        return segment == null || segment.getTimeRange().overlapsRange(timeRange)
                ? position
                : segment.getLastPosition() + 1;
    }

    @Override
    public List<Block> readBlocks(long leaseId, long position) throws IOException {
        Segment segment = findSegment(leaseId, position);
        if (segment == null) {
            throw new IOException(
                    "directory=%s has no record of leaseId=%d at position=%d".formatted(directory, leaseId, position));
        }
        return readBlocks(segment, position);
    }

    /** Quarantines {@code segment} if the read finds it damaged. */
    List<Block> readBlocks(Segment segment, long position) throws IOException {
        try {
            return segment.readBlocks(position);
        } catch (CorruptSegmentException | NoSuchFileException exception) {
            LogSegments log = getLog(segment.leaseId);
            synchronized (log) {
                if (segment.equals(log.segments.get(segment.firstPosition))) {
                    Path file = segment.markRemoved();
                    log.segments.remove(segment.firstPosition);
                    log.openCopies.remove(segment);
                    var damage = new DamagedFile(System.currentTimeMillis(), segment.getLastPosition(), true);
                    quarantineFile(file, segment.leaseId, damage, exception);
                }
            }
            throw exception;
        }
    }

    /** Stores {@code blocks} of another node's log durably. Throws if one differs from what is stored at its position. */
    public void storeBlocks(long leaseId, List<Block> blocks) throws IOException {
        directory.requireSpaceForCopies();
        mergeBlocks(leaseId, blocks);
    }

    /** {@code blocks} are in log order, and may have gaps. */
    private void mergeBlocks(long leaseId, List<Block> blocks) throws IOException {
        LogSegments log = getLog(leaseId);
        synchronized (log) {
            List<Block> consecutiveBlocks = new ArrayList<>();
            for (Block block : selectNewBlocks(leaseId, blocks)) {
                if (!consecutiveBlocks.isEmpty()
                        && block.firstPosition() != consecutiveBlocks.getLast().lastPosition() + 1) {
                    appendCopy(log, leaseId, consecutiveBlocks);
                    consecutiveBlocks.clear();
                }
                consecutiveBlocks.add(block);
            }
            appendCopy(log, leaseId, consecutiveBlocks);
        }
    }

    private List<Block> selectNewBlocks(long leaseId, List<Block> blocks) throws IOException {
        List<Block> newBlocks = new ArrayList<>();
        Set<Block> storedBlocks = new HashSet<>();
        for (Block block : blocks) {
            Map.Entry<Long, Segment> nearest = getSegments(leaseId).floorEntry(block.lastPosition());
            if (nearest == null || nearest.getValue().getLastPosition() < block.firstPosition()) {
                newBlocks.add(block);
            } else if (!storedBlocks.contains(block)) {
                storedBlocks.addAll(readBlocks(nearest.getValue(), block.firstPosition()));
                if (!storedBlocks.contains(block)) {
                    throw new IOException("directory=%s holds a different block of leaseId=%d at position=%d"
                            .formatted(directory, leaseId, block.firstPosition()));
                }
            }
        }
        return newBlocks;
    }

    private void appendCopy(LogSegments log, long leaseId, List<Block> blocks) throws IOException {
        if (blocks.isEmpty()) {
            return;
        }
        long firstPosition = blocks.getFirst().firstPosition();
        Segment segment = findSegment(leaseId, firstPosition - 1);
        // The segment returns to openCopies only after a successful sync: a file that failed is never appended to.
        if (segment == null || !log.openCopies.remove(segment)) {
            segment = new Segment(directory.createFile(leaseId), leaseId, firstPosition);
        }
        boolean isNew = segment.firstPosition == firstPosition;
        try (FileChannel channel = FileChannel.open(segment.getFile(), StandardOpenOption.WRITE)) {
            if (isNew) {
                new SegmentHeader(leaseId, SegmentHeader.FileIdentity.NONE, false).write(channel);
            }
            FileAccess.writeBlocks(channel, segment.getByteCount(), blocks);
            channel.force(false);
        } catch (IOException exception) {
            if (isNew) {
                Files.deleteIfExists(segment.getFile());
            }
            throw exception;
        }
        blocks.forEach(segment::publishBlock);
        if (isNew) {
            addSegment(segment);
        }
        if (segment.getByteCount() < Segment.MAX_BYTES) {
            log.openCopies.add(segment);
        } else {
            segment.sealFile();
        }
    }

    /** Deletes the segments that lie wholly inside {@code extent}, except one that this node's log still writes. */
    public void deleteSegments(Extent extent) throws IOException {
        LogSegments log = logs.get(extent.leaseId());
        if (log == null) {
            return;
        }
        synchronized (log) {
            for (Segment segment :
                    log.segments.tailMap(extent.firstPosition(), true).values()) {
                if (segment.getLastPosition() > extent.lastPosition()) {
                    break;
                }
                if (log.openCopies.remove(segment) || !segment.isOpen()) {
                    log.segments.remove(segment.firstPosition);
                    Files.deleteIfExists(segment.markRemoved());
                }
            }
        }
    }

    /** Seals the copies that have not grown since {@code beforeMillis}, so that they can be compressed and archived. */
    void sealIdleCopies(long beforeMillis) {
        for (LogSegments log : logs.values()) {
            synchronized (log) {
                for (Segment segment : List.copyOf(log.openCopies)) {
                    if (segment.getFile().toFile().lastModified() < beforeMillis) {
                        log.openCopies.remove(segment);
                        LogAppender.sealSegment(segment);
                    }
                }
            }
        }
    }

    List<DamagedFile> listDamagedFiles(long leaseId) {
        return getLog(leaseId).damagedFiles;
    }

    /** Returns, for each damaged file, records that its log is known to have had. */
    public List<Extent> listDamagedLogs() {
        return logs.entrySet().stream()
                .flatMap(log ->
                        log.getValue().damagedFiles.stream().map(file -> new Extent(log.getKey(), 1, file.position())))
                .toList();
    }

    /** Returns when a damaged file was last found, or 0. */
    public long getLastDamageMillis() {
        return logs.values().stream()
                .flatMap(log -> log.damagedFiles.stream())
                .mapToLong(DamagedFile::timeMillis)
                .max()
                .orElse(0);
    }

    /** Returns the segments of all logs, in a new list. */
    List<Segment> listSegments() {
        return streamSegments().collect(Collectors.toCollection(ArrayList::new));
    }

    Stream<Segment> streamSegments() {
        return logs.values().stream().flatMap(log -> log.segments.values().stream());
    }

    public long getStoredBytes() {
        return streamSegments().mapToLong(Segment::getByteCount).sum();
    }

    /** Returns whether this process has started a log of its own. */
    public boolean hasOpenedLog() {
        return hasOpenedLog;
    }

    void registerNewLog(long leaseId) throws IOException {
        if (!getSegments(leaseId).isEmpty()) {
            throw new IOException(
                    "directory=%s already holds a log of the new leaseId=%d, so it belongs to another cluster"
                            .formatted(directory.getLeaseDirectory(leaseId), leaseId));
        }
        hasOpenedLog = true;
    }

    /** Files restored over a newer directory can start at the same position. The longer one is used. */
    void addSegment(Segment segment) {
        getSegments(segment.leaseId)
                .merge(
                        segment.firstPosition,
                        segment,
                        (first, second) -> first.getLastPosition() > second.getLastPosition() ? first : second);
    }

    NavigableMap<Long, Segment> getSegments(long leaseId) {
        return getLog(leaseId).segments;
    }

    private LogSegments getLog(long leaseId) {
        return logs.computeIfAbsent(leaseId, _ -> new LogSegments());
    }

    @Nullable
    Segment findSegment(long leaseId, long position) {
        Map.Entry<Long, Segment> entry = getSegments(leaseId).floorEntry(position);
        return entry != null && entry.getValue().getLastPosition() >= position ? entry.getValue() : null;
    }

    /** Keeps {@code file} unchanged under another name, and stores a copy of its valid blocks. */
    private void quarantineFile(Path file, long leaseId, DamagedFile damage, IOException cause) throws IOException {
        LOG.error(
                "A receipt segment is damaged. What it lacks will be copied from any node that has it: {}",
                cause.toString());
        getLog(leaseId).damagedFiles.add(damage);
        if (Files.exists(file)) {
            copyValidBlocks(Files.move(file, damage.createPath(file)), leaseId);
        }
    }

    private void copyValidBlocks(Path quarantinedFile, long leaseId) {
        try {
            mergeBlocks(
                    leaseId,
                    SegmentContents.read(quarantinedFile, leaseId).blocks().stream()
                            .filter(block -> findSegment(leaseId, block.firstPosition()) == null)
                            .toList());
        } catch (IOException exception) {
            LOG.warn("Cannot copy the valid blocks of file={}: {}", quarantinedFile, exception.toString());
        }
    }
}
