package com.saltmarsh.receipt;

import com.saltmarsh.protocol.message.CellMessage.LogReport;

/** Receives the results of a gateway's receipt log, on the gateway's event loop. */
public interface LogListener {
    /** All records up to {@code position} are on the local disk. */
    void onLogSynced(long leaseId, long position);

    /** All records up to {@code position} are also on the disk of every backup. */
    void onLogBackedUp(long leaseId, long position);

    void onLogRead(LogReport report);

    /** The disk failed or is full. No later record of the current log will be synced. */
    void onLogFailed();
}
