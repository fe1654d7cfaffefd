package com.saltmarsh.node.warmup;

import com.saltmarsh.protocol.cell.ReceiptLog;
import com.saltmarsh.protocol.message.CellMessage.LogRequest;
import com.saltmarsh.protocol.model.CopyFloor;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.receipt.LogListener;
import java.util.List;
import java.util.concurrent.Executor;

/** Acknowledges records without storing them, because a bidder's warm-up needs no disk. */
final class DiscardingReceiptLog implements ReceiptLog {
    private final Executor eventLoop;
    private final LogListener listener;
    private long leaseId;
    private long position;

    DiscardingReceiptLog(Executor eventLoop, LogListener listener) {
        this.eventLoop = eventLoop;
        this.listener = listener;
    }

    @Override
    public void openLog(long newLeaseId) {
        leaseId = newLeaseId;
        position = 1;
        requestSync();
    }

    @Override
    public long appendReceipt(Receipt receipt) {
        return ++position;
    }

    @Override
    public long appendOutcome(long streamId, long sequence, boolean sent) {
        return ++position;
    }

    @Override
    public void requestSync() {
        eventLoop.execute(() -> {
            listener.onLogBackedUp(leaseId, position);
            listener.onLogSynced(leaseId, position);
        });
    }

    @Override
    public void closeLog() {}

    @Override
    public void assignBackups(NodeInfo gateway, List<NodeInfo> stores, int hostCount) {}

    @Override
    public void setBackupFloor(CopyFloor floor) {}

    @Override
    public void readLog(LogRequest request) {}
}
