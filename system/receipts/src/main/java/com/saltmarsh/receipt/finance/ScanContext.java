package com.saltmarsh.receipt.finance;

import com.saltmarsh.receipt.replication.StoreClients;
import java.io.IOException;

/** The connections of one pass over the receipt logs, and its observer. */
public record ScanContext(StoreClients clients, ProgressListener progress) {
    /** Is called after each chunk of records. An exception cancels the scan. */
    public interface ProgressListener {
        void onRecordsRead(long recordCount) throws IOException;
    }
}
