package com.saltmarsh.receipt.storage;

import com.saltmarsh.protocol.ledger.ArchiveLayout;
import com.saltmarsh.receipt.archive.ObjectStore;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** Reads archived segments for one thread. It keeps one page of names, and one object open. */
final class ArchiveReader implements LogSource, AutoCloseable {
    private final ObjectStore objects;
    private ArchiveLayout layout;
    private String listedDirectory = "";
    private List<SegmentName> listedNames = List.of();
    private @Nullable FrameStream stream;
    private String streamDirectory = "";

    ArchiveReader(ObjectStore objects, ArchiveLayout layout) {
        this.objects = objects;
        this.layout = layout;
    }

    void setLayout(ArchiveLayout layout) {
        this.layout = layout;
    }

    static List<SegmentName> parseNames(List<String> objectNames) {
        return objectNames.stream()
                .flatMap(name -> SegmentName.parseObjectName(name).stream())
                .toList();
    }

    /** Returns the next page of the segments that end at or after {@code position}. */
    List<SegmentName> listNames(long leaseId, long position) throws IOException {
        return listNamesAfter(layout.formatDirectory(leaseId, position), SegmentName.formatPosition(position));
    }

    /** The result is empty only at the end of the listing. */
    private List<SegmentName> listNamesAfter(String directory, String afterName) throws IOException {
        List<String> page = objects.listNames(directory, afterName);
        while (!page.isEmpty() && parseNames(page).isEmpty()) {
            page = objects.listNames(directory, page.getLast());
        }
        listedNames = parseNames(page);
        listedDirectory = directory;
        return listedNames;
    }

    private SegmentName requireName(long leaseId, long position) throws IOException {
        return findName(leaseId, position, Set.of())
                .orElseThrow(() -> new IOException("the archive has no object in %s with position=%d"
                        .formatted(layout.formatDirectory(leaseId, position), position)));
    }

    /** Objects from different nodes overlap, so the one with {@code position} can be on any later page. */
    private Optional<SegmentName> findName(long leaseId, long position, Set<SegmentName> excludedNames)
            throws IOException {
        Predicate<SegmentName> isMatch =
                name -> name.toExtent(leaseId).containsPosition(leaseId, position) && !excludedNames.contains(name);
        String directory = layout.formatDirectory(leaseId, position);
        if (stream != null && streamDirectory.equals(directory) && isMatch.test(stream.name)) {
            return Optional.of(stream.name);
        }
        if (!listedDirectory.equals(directory) || listedNames.stream().noneMatch(isMatch)) {
            listNames(leaseId, position);
        }
        while (!listedNames.isEmpty() && listedNames.stream().noneMatch(isMatch)) {
            listNamesAfter(directory, listedNames.getLast().formatObjectName());
        }
        return listedNames.stream().filter(isMatch).findFirst();
    }

    @Override
    public long skipSegmentOutside(TimeRange timeRange, long leaseId, long position) throws IOException {
        SegmentName name = requireName(leaseId, position);
        return name.timeRange().overlapsRange(timeRange) ? position : name.lastPosition() + 1;
    }

    @Override
    public List<Block> readBlocks(long leaseId, long position) throws IOException {
        Set<SegmentName> damagedNames = new HashSet<>();
        SegmentName name = requireName(leaseId, position);
        while (true) {
            try {
                return readBlocks(leaseId, name, position);
            } catch (DamagedObjectException exception) {
                // A failed upload must not hide another node's valid object.
                damagedNames.add(name);
                name = findName(leaseId, position, damagedNames).orElseThrow(() -> exception);
            }
        }
    }

    List<Block> readBlocks(long leaseId, SegmentName name, long position) throws IOException {
        String directory = layout.formatDirectory(leaseId, position);
        if (stream != null
                && streamDirectory.equals(directory)
                && stream.name.equals(name)
                && stream.canReach(position)) {
            try {
                return readStream(stream, position);
            } catch (IOException _) {
                // The server can close a download while the scan waits for its client, so it is repeated once.
            }
        }
        close();
        streamDirectory = directory;
        stream = new FrameStream(objects.openObject(directory, name.formatObjectName()), leaseId, name);
        return readStream(stream, position);
    }

    private List<Block> readStream(FrameStream source, long position) throws IOException {
        try {
            List<Block> blocks = source.readBlocks(position);
            if (blocks.isEmpty()) {
                throw new DamagedObjectException(streamDirectory, source.name);
            }
            return blocks;
        } catch (IOException exception) {
            close();
            throw exception;
        }
    }

    @Override
    public void close() {
        IOUtils.closeQuietly(stream);
        stream = null;
    }
}
