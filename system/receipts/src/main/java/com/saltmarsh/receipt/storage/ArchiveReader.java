package com.saltmarsh.receipt.storage;

import com.saltmarsh.receipt.archive.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** Reads archived segments for one thread. It keeps one page of names, and one object open. */
final class ArchiveReader implements LogSource, AutoCloseable {
    private final ObjectStore objects;
    private long listedLeaseId;
    private List<SegmentName> listedNames = List.of();
    private @Nullable FrameStream stream;

    ArchiveReader(ObjectStore objects) {
        this.objects = objects;
    }

    static String formatDirectory(long leaseId) {
        return "lease-" + leaseId;
    }

    static List<SegmentName> parseNames(List<String> objectNames) {
        return objectNames.stream()
                .flatMap(name -> SegmentName.parseObjectName(name).stream())
                .toList();
    }

    /** Returns the next page of the segments that end at or after {@code position}. */
    List<SegmentName> listNames(long leaseId, long position) throws IOException {
        listedNames = parseNames(objects.listNames(formatDirectory(leaseId), SegmentName.formatPosition(position)));
        listedLeaseId = leaseId;
        return listedNames;
    }

    private SegmentName requireName(long leaseId, long position) throws IOException {
        Predicate<SegmentName> containsPosition =
                name -> name.toExtent(listedLeaseId).containsPosition(leaseId, position);
        if (listedNames.stream().noneMatch(containsPosition)) {
            listNames(leaseId, position);
        }
        return listedNames.stream()
                .filter(containsPosition)
                .findFirst()
                .orElseThrow(() -> new IOException("the archive has no object in %s with position=%d"
                        .formatted(formatDirectory(leaseId), position)));
    }

    @Override
    public long skipSegmentOutside(TimeRange timeRange, long leaseId, long position) throws IOException {
        SegmentName name = requireName(leaseId, position);
        return name.timeRange().overlapsRange(timeRange) ? position : name.lastPosition() + 1;
    }

    @Override
    public List<Block> readBlocks(long leaseId, long position) throws IOException {
        return readBlocks(leaseId, requireName(leaseId, position), position);
    }

    List<Block> readBlocks(long leaseId, SegmentName name, long position) throws IOException {
        if (stream != null && stream.leaseId == leaseId && stream.name.equals(name) && stream.canReach(position)) {
            try {
                return readStream(stream, position);
            } catch (IOException _) {
                // The server can close a download while the scan waits for its client, so it is repeated once.
            }
        }
        close();
        stream = new FrameStream(objects.openObject(formatDirectory(leaseId), name.formatObjectName()), leaseId, name);
        return readStream(stream, position);
    }

    private List<Block> readStream(FrameStream source, long position) throws IOException {
        try {
            List<Block> blocks = source.readBlocks(position);
            if (blocks.isEmpty()) {
                throw new IOException("archive object=%s/%s is damaged"
                        .formatted(formatDirectory(source.leaseId), source.name.formatObjectName()));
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
