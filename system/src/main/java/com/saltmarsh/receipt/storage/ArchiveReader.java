package com.saltmarsh.receipt.storage;

import com.saltmarsh.receipt.archive.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads archived segments for one thread. It keeps one page of names, and one segment in a temporary file. */
final class ArchiveReader implements LogSource, AutoCloseable {
    private final ReceiptStore store;
    private final ObjectStore objects;
    private long listedLeaseId;
    private List<SegmentName> listedNames = List.of();
    private @Nullable Segment download;

    ArchiveReader(ReceiptStore store, ObjectStore objects) {
        this.store = store;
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
        if (download == null
                || download.leaseId != leaseId
                || !download.getName().equals(name)) {
            close();
            download = downloadSegment(leaseId, name);
        }
        try {
            return download.readBlocks(position);
        } catch (CorruptSegmentException exception) {
            close();
            throw new IOException(
                    "archive object=%s/%s is damaged".formatted(formatDirectory(leaseId), name.formatObjectName()),
                    exception);
        }
    }

    private Segment downloadSegment(long leaseId, SegmentName name) throws IOException {
        Path file = store.createTemporaryFile();
        try (InputStream input = objects.openObject(formatDirectory(leaseId), name.formatObjectName());
                OutputStream output = Files.newOutputStream(file, StandardOpenOption.WRITE)) {
            input.transferTo(output);
            return Segment.openSealed(file, leaseId, name);
        } catch (IOException exception) {
            Files.deleteIfExists(file);
            throw exception;
        }
    }

    @Override
    public void close() throws IOException {
        Segment closed = download;
        download = null;
        if (closed != null) {
            Files.deleteIfExists(closed.getFile());
        }
    }
}
