package com.saltmarsh.receipt;

import com.saltmarsh.protocol.cell.ReceiptLog;
import com.saltmarsh.protocol.message.CellMessage.LogReport;
import com.saltmarsh.protocol.message.CellMessage.LogRequest;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.CopyFloor;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.receipt.replication.BackupShipper;
import com.saltmarsh.receipt.storage.LogRecord;
import com.saltmarsh.receipt.storage.LogRecovery;
import com.saltmarsh.receipt.storage.ReceiptStore;
import com.saltmarsh.transport.Transport;
import com.saltmarsh.wire.WireWriter;
import io.prometheus.metrics.core.metrics.Histogram;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The event loop's side of a gateway's receipt log: it encodes records, and leaves all I/O to other threads. */
final class DiskReceiptLog implements ReceiptLog, AutoCloseable {

    private final ReceiptStore store;
    private final Transport transport;
    private final Executor eventLoop;
    private final LogListener listener;
    private final BackupShipper shipper;
    private final LogWriter writer;
    private final ExecutorService background = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("receipt-background").factory());
    private final Set<Long> leaseIdsBeingRead = ConcurrentHashMap.newKeySet();
    private final WireWriter records = new WireWriter();
    private String gatewayName = "";
    private long openLeaseId;
    private long position;
    private boolean isOpen;

    DiskReceiptLog(
            ReceiptStore store, Transport transport, ReceiptMetrics metrics, Executor eventLoop, LogListener listener) {
        this.store = store;
        this.transport = transport;
        this.eventLoop = eventLoop;
        this.listener = listener;
        shipper = BackupShipper.start(store, transport, new BackupShipper.Listener() {
            @Override
            public void onBackedUp(long leaseId, long backedUpPosition) {
                eventLoop.execute(() -> listener.onLogBackedUp(leaseId, backedUpPosition));
            }

            @Override
            public void onRecordLost(long leaseId, long lostPosition) {
                eventLoop.execute(() -> failLog(leaseId, lostPosition));
            }
        });
        Histogram syncSeconds = metrics.addSyncHistogram();
        writer = new LogWriter(store, background, new LogWriter.Listener() {
            @Override
            public void onSynced(long leaseId, long syncedPosition, long durationNanos) {
                eventLoop.execute(() -> listener.onLogSynced(leaseId, syncedPosition));
                shipper.onLogSynced(leaseId, syncedPosition);
                syncSeconds.observe(durationNanos / 1e9);
            }

            @Override
            public void onFailed() {
                eventLoop.execute(listener::onLogFailed);
            }
        });
        metrics.addGauge(
                "backup_lag_records", "Synced records that a backup has yet to acknowledge", shipper::countLagRecords);
        metrics.addGauge(
                "missing_backup_hosts",
                "How many of the backups on other hosts new receipts lack",
                shipper::countMissingHosts);
        metrics.addGauge(
                "backups_below_floor",
                "1 while the working backups are below the floor, so that bidders retain every offer",
                () -> shipper.isBelowFloor() ? 1 : 0);
        metrics.addGauge("log_failed", "1 if the receipt log has failed", () -> writer.hasFailed() ? 1 : 0);
    }

    /** Ends the lease, so that its bidders report the receipts that they retain for the backups. */
    private void failLog(long leaseId, long lostPosition) {
        if (isOpen && leaseId == openLeaseId) {
            writer.reportFailure(
                    "leaseId=%d lost position=%d before its backups had it".formatted(leaseId, lostPosition));
        }
    }

    @Override
    public void openLog(long leaseId) {
        closeLog();
        openLeaseId = leaseId;
        isOpen = true;
        writer.openLog(leaseId);
        LogRecord.writeOpening(records);
        position = 1;
        requestSync();
    }

    @Override
    public long appendReceipt(Receipt receipt) {
        LogRecord.writeReceipt(receipt, records);
        return advancePosition();
    }

    @Override
    public long appendEncodedReceipt(
            long streamId, long sequence, int campaignIndex, long priceMicros, long timeMillis, ByteRange encodedIds) {
        LogRecord.writeReceiptType(records);
        Receipt.writeEncoded(records, streamId, sequence, campaignIndex, priceMicros, timeMillis, encodedIds);
        return advancePosition();
    }

    @Override
    public long appendOutcome(long streamId, long sequence, boolean sent) {
        LogRecord.writeOutcome(streamId, sequence, sent, records);
        return advancePosition();
    }

    private long advancePosition() {
        if (!isOpen) {
            throw new IllegalStateException("a record was appended while no log is open");
        }
        return ++position;
    }

    @Override
    public void requestSync() {
        if (records.size() > 0) {
            writer.appendRecords(records.toByteArray(), position);
            records.clear();
        }
    }

    @Override
    public void closeLog() {
        if (isOpen) {
            // Another wallet repeats this cluster's lease ids, and only the opening record is equal in all logs.
            if (position > 1 || store.getDirectory().getMembershipFiles().isWalletVerified()) {
                LogRecord.writeClosing(records);
                advancePosition();
            }
            isOpen = false;
            requestSync();
            writer.closeLog();
        }
    }

    @Override
    public boolean hasFailed() {
        return writer.hasFailed();
    }

    @Override
    public void assignBackups(NodeInfo gateway, List<NodeInfo> stores, int hostCount) {
        gatewayName = gateway.name();
        shipper.assignStores(gateway, stores, hostCount);
    }

    @Override
    public void setBackupFloor(CopyFloor floor) {
        shipper.setFloor(floor);
    }

    @Override
    public void readLog(LogRequest request) {
        if (leaseIdsBeingRead.add(request.leaseId())) {
            String name = gatewayName;
            background.execute(() -> {
                LogCopies copies = LogCopies.fetchCopies(
                        request, name, store.getDirectory().getMembershipFiles(), transport);
                LogReport report = copies.applyToReport(LogRecovery.createReport(
                        store, request.leaseId(), request.replayPosition(), copies.lastPosition()));
                leaseIdsBeingRead.remove(request.leaseId());
                eventLoop.execute(() -> listener.onLogRead(report));
            });
        }
    }

    /** Stops the threads, from any thread. Records for which no sync was requested are dropped. */
    @Override
    public void close() {
        writer.close();
        shipper.close();
    }
}
