package com.saltmarsh.receipt.storage;

import java.io.IOException;

/** The logs that a scan reads. */
public interface LogSource extends BlockSource {
    /** Returns {@code position}, advanced past its segment if that has no receipt in {@code timeRange}. */
    long skipSegmentOutside(TimeRange timeRange, long leaseId, long position) throws IOException;
}
