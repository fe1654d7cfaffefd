package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.ledger.ClosedStream.Closer;
import com.saltmarsh.protocol.ledger.PrunedReceipts.LogBound;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The closed streams. Almost all are closed by their gateway, and no command needs those again. They leave the ledger in
 * segments, in the order of closing, so every replica makes the same segments.
 */
public final class ClosedStreamTable {
    /** Part of the stored format. */
    private static final int SEGMENT_STREAM_COUNT = 2048;

    /**
     * What the ledger keeps of the archived streams.
     *
     * @param backupPositions by lease, the highest {@link ClosedStream#backupPosition}
     */
    public record Archive(long segmentCount, List<LogBound> backupPositions) {
        static final Archive EMPTY = new Archive(0, List.of());
    }

    private final Map<Long, ClosedStream> streams = new LinkedHashMap<>();
    private Archive archive;
    private int archivableCount;

    ClosedStreamTable(List<ClosedStream> streams, Archive archive) {
        this.archive = archive;
        putStreams(streams);
    }

    public Archive getArchive() {
        return archive;
    }

    /** Also serves to add archived streams to a private copy of the ledger. */
    public void putStreams(List<ClosedStream> newStreams) {
        newStreams.forEach(this::putStream);
    }

    /**
     * Removes the next segment if it is full, and otherwise returns no stream. The segment's number is the new
     * {@link Archive#segmentCount}. The caller must store it before it stores a later snapshot.
     */
    public List<ClosedStream> takeFullSegment() {
        if (archivableCount < SEGMENT_STREAM_COUNT) {
            return List.of();
        }
        List<ClosedStream> segment = streams.values().stream()
                .filter(ClosedStreamTable::isArchivable)
                .limit(SEGMENT_STREAM_COUNT)
                .toList();
        segment.forEach(stream -> streams.remove(stream.streamId()));
        archivableCount -= segment.size();
        archive = new Archive(
                archive.segmentCount() + 1,
                LogBound.mergeBounds(
                        archive.backupPositions(),
                        segment.stream()
                                .map(stream -> new LogBound(stream.leaseId(), stream.backupPosition()))
                                .toList()));
        return segment;
    }

    Collection<ClosedStream> getStreams() {
        return Collections.unmodifiableCollection(streams.values());
    }

    @Nullable
    ClosedStream findStream(long streamId) {
        return streams.get(streamId);
    }

    void putStream(ClosedStream stream) {
        if (streams.put(stream.streamId(), stream) == null && isArchivable(stream)) {
            archivableCount++;
        }
    }

    private static boolean isArchivable(ClosedStream stream) {
        return stream.closer() == Closer.GATEWAY;
    }
}
