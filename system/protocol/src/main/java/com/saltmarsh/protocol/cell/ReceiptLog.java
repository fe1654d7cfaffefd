package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.message.CellMessage.LogRequest;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.CopyFloor;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Receipt;
import java.util.List;

/**
 * The gateway's disk and its backups. Each lease has its own log. A position is a count of records, and the opening
 * record has position 1. No method blocks or calls back: results arrive later through {@link Cell#onLogSynced}, {@link
 * Cell#onLogBackedUp}, {@link Cell#onLogRead} and {@link Cell#onLogFailed}.
 */
public interface ReceiptLog {
    /** Starts the log of {@code leaseId} and appends its opening record. */
    void openLog(long leaseId);

    /** Returns the position of the new record. */
    long appendReceipt(Receipt receipt);

    /** Has the effect of {@link #appendReceipt}. See {@link Receipt#writeEncoded}. */
    default long appendEncodedReceipt(
            long streamId, long sequence, int campaignIndex, long priceMicros, long timeMillis, ByteRange encodedIds) {
        return appendReceipt(
                Receipt.createFromEncoded(streamId, sequence, campaignIndex, priceMicros, timeMillis, encodedIds));
    }

    /** Records whether the bid of an earlier receipt was sent, and returns the position of the new record. */
    long appendOutcome(long streamId, long sequence, boolean sent);

    /** Starts a group sync of all appended records. Synced records are then copied to the backups. */
    void requestSync();

    /** Syncs and ends the current log. */
    void closeLog();

    /** Returns true from before {@link Cell#onLogFailed} until the disk can take a new log. */
    default boolean hasFailed() {
        return false;
    }

    /** Sets the nodes that may hold the backups, from which a {@link BackupSelector} selects. */
    void assignBackups(NodeInfo gateway, List<NodeInfo> stores, int hostCount);

    /** Sets what the backups must meet before {@link Cell#onLogBackedUp}. Until the first call, that is the strictest floor. */
    void setBackupFloor(CopyFloor floor);

    /** Reads the end of an earlier lease's log, and compares its length with its copies. */
    void readLog(LogRequest request);
}
