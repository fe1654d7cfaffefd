package com.saltmarsh.simulator.cluster;

import com.saltmarsh.protocol.model.Receipt;
import java.util.List;

/**
 * The durable prefix of one lease's receipt log on one disk.
 *
 * @param records all that the gateway ever appended, shared by every copy of the log
 * @param position the last durable position; the opening record has position 1 and is not in {@code records}
 * @param original whether this is the file that the gateway wrote
 */
public record LogFile(List<LogFile.Entry> records, long position, boolean original) {
    /** The kinds of log record. */
    public enum EntryType {
        RECEIPT,
        SENT,
        VOID
    }

    /** A receipt, or the outcome of an earlier one. */
    public record Entry(EntryType type, Receipt receipt) {}

    public List<Entry> listRecordsAfter(long startPosition) {
        int endIndex = (int) Math.max(0, position - 1);
        return records.subList(Math.clamp(startPosition - 1, 0, endIndex), endIndex);
    }
}
