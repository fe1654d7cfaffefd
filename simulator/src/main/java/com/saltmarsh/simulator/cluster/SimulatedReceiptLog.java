package com.saltmarsh.simulator.cluster;

import com.saltmarsh.protocol.cell.BackupSelector;
import com.saltmarsh.protocol.cell.ReceiptLog;
import com.saltmarsh.protocol.message.CellMessage.LogOrigin;
import com.saltmarsh.protocol.message.CellMessage.LogReport;
import com.saltmarsh.protocol.message.CellMessage.LogRequest;
import com.saltmarsh.protocol.model.CopyFloor;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.OfferId;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** A gateway's log writer and backup shipper. Each has one operation in flight for each log. */
final class SimulatedReceiptLog implements ReceiptLog {
    private static final long BACKUP_TIMEOUT_NANOS = 1_000_000_000;
    private static final long BACKUP_INTERVAL_NANOS = 20_000_000;
    private static final long PROBE_INTERVAL_NANOS = 1_000_000_000;

    private static final class Writer {
        final long leaseId;
        final List<LogFile.Entry> records = new ArrayList<>();
        final Map<OfferId, Receipt> undecidedReceipts = new HashMap<>();
        long requestedPosition;
        long syncedPosition;
        long backedUpPosition;

        /** How far the log is on backups that are below the floor. */
        long pendingPosition;

        /** The backups of the batch in flight meet the floor. */
        boolean meetsFloor;

        boolean syncing;
        int awaitedBackupCount;
        boolean hasBackupFailed;
        boolean failed;

        Writer(long leaseId) {
            this.leaseId = leaseId;
        }

        long getAppendedPosition() {
            return records.size() + 1L;
        }
    }

    private final GatewayProcess gateway;
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SimulatedDisk disk;
    private final List<Writer> writers = new ArrayList<>();
    private BackupSelector selector = BackupSelector.UNASSIGNED;
    private CopyFloor floor = CopyFloor.TWO_ZONES;
    private boolean failed;

    SimulatedReceiptLog(GatewayProcess gateway) {
        this.gateway = gateway;
        this.cluster = gateway.cluster;
        this.scheduler = gateway.scheduler;
        this.disk = gateway.node.getDisk();
    }

    @Override
    public void openLog(long leaseId) {
        writers.add(new Writer(leaseId));
        writers.getLast().failed = failed;
    }

    @Override
    public long appendReceipt(Receipt receipt) {
        Writer writer = writers.getLast();
        writer.undecidedReceipts.put(new OfferId(receipt), receipt);
        writer.records.add(new LogFile.Entry(LogFile.EntryType.RECEIPT, receipt));
        return writer.getAppendedPosition();
    }

    @Override
    public long appendOutcome(long streamId, long sequence, boolean sent) {
        Writer writer = writers.getLast();
        Receipt receipt = Objects.requireNonNull(writer.undecidedReceipts.remove(new OfferId(streamId, sequence)));
        writer.records.add(new LogFile.Entry(sent ? LogFile.EntryType.SENT : LogFile.EntryType.VOID, receipt));
        return writer.getAppendedPosition();
    }

    @Override
    public void requestSync() {
        Writer writer = writers.getLast();
        writer.requestedPosition = writer.getAppendedPosition();
        startSync(writer);
    }

    @Override
    public void closeLog() {
        requestSync();
    }

    @Override
    public void assignBackups(NodeInfo gatewayInfo, List<NodeInfo> assigned, int hostCount) {
        selector = selector.withStores(gatewayInfo, assigned, hostCount);
        writers.forEach(this::startBackup);
    }

    @Override
    public void setBackupFloor(CopyFloor newFloor) {
        if (floor != newFloor) {
            floor = newFloor;
            writers.forEach(this::startBackup);
        }
    }

    @Override
    public void readLog(LogRequest request) {
        long leaseId = request.leaseId();
        LogFile log = disk.getLog(leaseId);
        Map<OfferId, RecoveredReceipt> receipts = new LinkedHashMap<>();
        for (LogFile.Entry entry : log.listRecordsAfter(request.replayPosition())) {
            OfferId id = new OfferId(entry.receipt());
            switch (entry.type()) {
                case RECEIPT -> receipts.put(id, new RecoveredReceipt(Kind.PRESUMED, entry.receipt()));
                case SENT -> receipts.replace(id, new RecoveredReceipt(Kind.CONFIRMED, entry.receipt()));
                case VOID -> receipts.remove(id);
            }
        }
        long backupPosition = selector.getStores().stream()
                .map(store -> cluster.getNode(store.name()))
                .filter(store -> cluster.getNetwork().canCall(gateway.node, store))
                .mapToLong(store -> store.getDisk().getLog(leaseId).position())
                .max()
                .orElse(0);
        LogOrigin origin =
                log.position() == 0 ? LogOrigin.UNUSABLE : log.original() ? LogOrigin.ORIGINAL : LogOrigin.COPY;
        var report = new LogReport(leaseId, origin, log.position(), backupPosition, List.copyOf(receipts.values()));
        scheduler.scheduleAfter(
                sampleSyncNanos(disk),
                () -> gateway.submitInput(() -> gateway.getProtocol().onLogRead(report)));
    }

    @Override
    public boolean hasFailed() {
        return failed;
    }

    void resumeWrites() {
        failed = false;
    }

    void failWrites() {
        failed = true;
        writers.forEach(writer -> writer.failed = true);
        gateway.submitInput(gateway.getProtocol()::onLogFailed);
    }

    /** A crash keeps none or a random prefix of the records that were not synced. */
    void truncateUnsyncedRecords() {
        for (Writer writer : writers) {
            RandomGenerator random = scheduler.getRandom();
            long position = random.nextBoolean()
                    ? writer.syncedPosition
                    : random.nextLong(writer.syncedPosition, writer.getAppendedPosition() + 1);
            disk.writeLog(writer.leaseId, new LogFile(writer.records, position, true));
        }
    }

    private void startSync(Writer writer) {
        long position = writer.requestedPosition;
        if (writer.syncing || position == writer.syncedPosition) {
            return;
        }
        writer.syncing = true;
        scheduler.scheduleAfter(
                sampleSyncNanos(disk),
                () -> gateway.submitInput(() -> {
                    if (!writer.failed) {
                        disk.writeLog(writer.leaseId, new LogFile(writer.records, position, true));
                        writer.syncing = false;
                        writer.syncedPosition = position;
                        gateway.getProtocol().onLogSynced(writer.leaseId, position);
                        startSync(writer);
                        startBackup(writer);
                    }
                }));
    }

    private void startBackup(Writer writer) {
        long position = writer.syncedPosition;
        if (writer.awaitedBackupCount > 0 || position == writer.backedUpPosition) {
            return;
        }
        writer.meetsFloor = selector.meetsFloor(floor);
        if (!writer.meetsFloor && position == writer.pendingPosition) {
            return;
        }
        writer.awaitedBackupCount = selector.getBackups().size();
        writer.hasBackupFailed = false;
        for (NodeInfo backup : selector.getBackups()) {
            SimulatedNode store = cluster.getNode(backup.name());
            long delayNanos = scheduler.getRandom().nextLong(BACKUP_INTERVAL_NANOS)
                    + cluster.getNetwork().sampleDelayNanos(gateway.node, store)
                    + sampleSyncNanos(store.getDisk());
            scheduler.scheduleAfter(delayNanos, () -> storeBackup(writer, position, backup));
        }
    }

    private void storeBackup(Writer writer, long position, NodeInfo backup) {
        SimulatedNode store = cluster.getNode(backup.name());
        boolean stored = gateway.isAlive() && cluster.getNetwork().canCall(gateway.node, store);
        if (stored) {
            store.getDisk().writeLog(writer.leaseId, new LogFile(writer.records, position, false));
        }
        long delayNanos = stored ? cluster.getNetwork().sampleDelayNanos(store, gateway.node) : BACKUP_TIMEOUT_NANOS;
        scheduler.scheduleAfter(
                delayNanos, () -> gateway.submitInput(() -> onBackupResult(writer, position, backup, stored)));
    }

    private void onBackupResult(Writer writer, long position, NodeInfo backup, boolean stored) {
        if (!stored && !selector.listFailedStores().contains(backup)) {
            scheduleProbe(backup);
        }
        selector = stored ? selector.withWorkingStore(backup) : selector.withFailedStore(backup);
        writer.hasBackupFailed |= !stored;
        writer.awaitedBackupCount--;
        if (writer.awaitedBackupCount == 0 && !writer.hasBackupFailed) {
            if (writer.meetsFloor) {
                writer.backedUpPosition = position;
                gateway.getProtocol().onLogBackedUp(writer.leaseId, position);
            } else {
                writer.pendingPosition = position;
            }
        }
        writers.forEach(this::startBackup);
    }

    private void scheduleProbe(NodeInfo backup) {
        scheduler.scheduleAfter(
                PROBE_INTERVAL_NANOS,
                () -> gateway.submitInput(() -> {
                    if (cluster.getNetwork().canCall(gateway.node, cluster.getNode(backup.name()))) {
                        selector = selector.withWorkingStore(backup);
                        writers.forEach(this::startBackup);
                    } else {
                        scheduleProbe(backup);
                    }
                }));
    }

    private long sampleSyncNanos(SimulatedDisk target) {
        return cluster.getConfig().latencies().sync().sampleNanos(scheduler.getRandom())
                + target.sampleExtraDelayNanos(scheduler)
                + target.logWriteDelayNanos;
    }
}
