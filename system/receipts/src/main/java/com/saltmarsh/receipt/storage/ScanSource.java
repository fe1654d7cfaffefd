package com.saltmarsh.receipt.storage;

import com.saltmarsh.protocol.ledger.ArchiveLayout;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one connection's scans read: the node's segments, and the archive for the records that it lacks. */
public final class ScanSource implements LogSource, AutoCloseable {
    private final ReceiptStore store;
    private final @Nullable ArchiveReader archiveReader;

    public ScanSource(ReceiptStore store, @Nullable SegmentArchiver archiver) {
        this.store = store;
        archiveReader = archiver == null ? null : archiver.openReader(ArchiveLayout.NONE);
    }

    /** Sets the keys that the following reads use. */
    public void setArchiveLayout(ArchiveLayout layout) {
        if (archiveReader != null) {
            archiveReader.setLayout(layout);
        }
    }

    @Override
    public long skipSegmentOutside(TimeRange timeRange, long leaseId, long position) throws IOException {
        return selectSource(leaseId, position).skipSegmentOutside(timeRange, leaseId, position);
    }

    @Override
    public List<Block> readBlocks(long leaseId, long position) throws IOException {
        return selectSource(leaseId, position).readBlocks(leaseId, position);
    }

    private LogSource selectSource(long leaseId, long position) {
        return archiveReader == null || store.findSegment(leaseId, position) != null ? store : archiveReader;
    }

    @Override
    public void close() {
        if (archiveReader != null) {
            archiveReader.close();
        }
    }
}
