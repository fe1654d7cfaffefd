package com.saltmarsh.receipt.replication;

import com.saltmarsh.protocol.cell.BackupSelector;
import com.saltmarsh.protocol.model.CopyFloor;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.storage.Block;
import com.saltmarsh.receipt.storage.ReceiptStore;
import com.saltmarsh.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the newly synced records of a gateway's logs to its backups in parallel. A replacement store continues from the last
 * acknowledged position, so a failover does not wait for history; re-replication restores the older copies. A record is
 * acknowledged only when its copies meet the {@link CopyFloor}, because bidders then drop theirs.
 */
public final class BackupShipper implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BackupShipper.class);

    /** Each batch costs every backup a sync. Until then, witnesses retain its offers. See journal/background-cpu.md. */
    private static final Duration BATCH_INTERVAL = Duration.ofMillis(100);

    /** The last chunk of a batch can exceed it. A backup must store this much within the timeout. */
    private static final int MAX_BATCH_BYTES = 768 << 10;

    private static final Duration CLOSE_POLL_INTERVAL = Duration.ofMillis(10);
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration CLOSE_TIMEOUT = SILENCE_TIMEOUT.multipliedBy(2);
    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

    /** While enough stores work, the failed ones are probed only once in this many intervals. */
    private static final int SPARE_PROBE_PERIOD = 10;

    /** Is called on the shipper's thread. */
    public interface Listener {
        /** The log is on every backup up to {@code position}. */
        void onBackedUp(long leaseId, long position);

        /** The log has lost the record at {@code position}, so its backups can never continue. */
        void onRecordLost(long leaseId, long position);
    }

    private record Batch(List<StoreMessage> messages, long lastPosition) {}

    private final ReceiptStore store;
    private final StoreClients clients;
    private final Listener listener;
    private final Thread thread =
            Thread.ofPlatform().daemon().name("receipt-backup").unstarted(this::runLoop);
    private final Map<Long, Long> syncedPositions = new ConcurrentSkipListMap<>();
    private final Map<Long, Long> backedUpPositions = new ConcurrentHashMap<>();

    /** How far each log is copied to backups that are below the floor. Those records are sent again once the backups meet it. */
    private final Map<Long, Long> pendingPositions = new HashMap<>();

    private final AtomicReference<BackupSelector> selector = new AtomicReference<>(BackupSelector.UNASSIGNED);
    private final SlowBackupDetector slowBackupDetector = new SlowBackupDetector();

    private final Set<Long> unreadableLeaseIds = new HashSet<>();
    private final Set<Long> abandonedLeaseIds = ConcurrentHashMap.newKeySet();
    private volatile CopyFloor floor = CopyFloor.TWO_ZONES;
    private volatile boolean isClosed;
    private List<NodeInfo> lastBackups = List.of();

    private BackupShipper(ReceiptStore store, Transport transport, Listener listener) {
        this.store = store;
        this.clients = new StoreClients(transport);
        this.listener = listener;
    }

    public static BackupShipper start(ReceiptStore store, Transport transport, Listener listener) {
        var shipper = new BackupShipper(store, transport, listener);
        shipper.thread.start();
        Thread.ofVirtual().name("receipt-backup-probe").start(() -> shipper.probeFailedStores(transport));
        return shipper;
    }

    public void assignStores(NodeInfo gateway, List<NodeInfo> stores, int hostCount) {
        selector.updateAndGet(current -> current.withStores(gateway, stores, hostCount));
    }

    public void setFloor(CopyFloor floor) {
        this.floor = floor;
    }

    public int countMissingHosts() {
        return getSelector().countMissingHosts();
    }

    /** Returns whether no working backup meets the floor, so that no record can be acknowledged. */
    public boolean isBelowFloor() {
        BackupSelector current = getSelector();
        return !current.getStores().isEmpty() && (!current.hasWorkingStore() || !current.meetsFloor(floor));
    }

    private BackupSelector getSelector() {
        return Objects.requireNonNull(selector.get());
    }

    public void onLogSynced(long leaseId, long position) {
        syncedPositions.put(leaseId, position);
    }

    /** Returns the number of synced records that no backup has acknowledged. */
    public long countLagRecords() {
        return syncedPositions.entrySet().stream()
                .filter(log -> !abandonedLeaseIds.contains(log.getKey()))
                .mapToLong(log -> Math.max(0, log.getValue() - backedUpPositions.getOrDefault(log.getKey(), 0L)))
                .sum();
    }

    private void runLoop() {
        try (clients) {
            while (!isClosed) {
                boolean hasBacklog = false;
                for (Map.Entry<Long, Long> log : syncedPositions.entrySet()) {
                    hasBacklog |= shipBatch(log.getKey(), log.getValue());
                }
                if (hasBacklog) {
                    slowBackupDetector
                            .findSlowStore(countLagRecords())
                            .ifPresent(
                                    backup -> markFailed(backup, "it stores records more slowly than the log grows"));
                } else {
                    slowBackupDetector.onCaughtUp();
                    LockSupport.parkNanos(BATCH_INTERVAL.toNanos());
                }
            }
        }
    }

    /** Returns whether a batch was acknowledged and ended before {@code syncedPosition}. */
    private boolean shipBatch(long leaseId, long syncedPosition) {
        long backedUpPosition = backedUpPositions.getOrDefault(leaseId, 0L);
        BackupSelector currentSelector = getSelector();
        List<NodeInfo> backups = currentSelector.getBackups();
        if (backedUpPosition >= syncedPosition || backups.isEmpty() || abandonedLeaseIds.contains(leaseId)) {
            return false;
        }
        boolean meetsFloor = currentSelector.meetsFloor(floor);
        long sentPosition =
                meetsFloor ? backedUpPosition : Math.max(backedUpPosition, pendingPositions.getOrDefault(leaseId, 0L));
        if (sentPosition >= syncedPosition) {
            return false;
        }
        Batch batch;
        try {
            batch = readBatch(leaseId, sentPosition, syncedPosition);
        } catch (IOException exception) {
            if (unreadableLeaseIds.add(leaseId)) {
                LOG.warn("Cannot read leaseId={} for its backups: {}", leaseId, exception.getMessage());
            }
            if (!store.hasRecord(leaseId, sentPosition + 1)) {
                // Re-replication copies the later records.
                abandonedLeaseIds.add(leaseId);
                listener.onRecordLost(leaseId, sentPosition + 1);
            }
            return false;
        }
        if (!sendToBackups(backups, batch.messages())) {
            return false;
        }
        if (!backups.equals(lastBackups)) {
            List<String> names = backups.stream().map(NodeInfo::name).toList();
            LOG.info("Copying leaseId={} after position={} to backups={}", leaseId, sentPosition, names);
            lastBackups = backups;
        }
        long position = batch.lastPosition();
        if (meetsFloor) {
            backedUpPositions.put(leaseId, position);
            listener.onBackedUp(leaseId, position);
        } else {
            pendingPositions.put(leaseId, position);
        }
        return position < syncedPosition;
    }

    /** Throws only if the first record is unreadable, so that the records before a lost one still get their copies. */
    private Batch readBatch(long leaseId, long sentPosition, long syncedPosition) throws IOException {
        List<StoreMessage> messages = new ArrayList<>();
        List<Block> chunk = store.readBlocks(leaseId, sentPosition + 1);
        int byteCount = countBytes(chunk);
        while (chunk.getLast().lastPosition() < syncedPosition
                && byteCount < MAX_BATCH_BYTES
                && messages.size() < StoreMessage.LeadingBlocks.MAX_COUNT) {
            List<Block> nextChunk;
            try {
                nextChunk = store.readBlocks(leaseId, chunk.getLast().lastPosition() + 1);
            } catch (IOException _) {
                break;
            }
            messages.add(new StoreMessage.LeadingBlocks(Block.concatenateBlocks(chunk)));
            chunk = nextChunk;
            byteCount += countBytes(chunk);
        }
        messages.add(new StoreMessage.Blocks(leaseId, Block.concatenateBlocks(chunk)));
        return new Batch(messages, chunk.getLast().lastPosition());
    }

    private static int countBytes(List<Block> blocks) {
        return blocks.stream().mapToInt(Block::getByteCount).sum();
    }

    /** Returns whether all {@code backups} have synced the blocks of {@code messages}. */
    private boolean sendToBackups(List<NodeInfo> backups, List<StoreMessage> messages) {
        backups.forEach(backup -> clients.getClient(backup).startRequest(messages, SILENCE_TIMEOUT));
        boolean isAcknowledged = true;
        for (NodeInfo backup : backups) {
            long startNanos = System.nanoTime();
            try {
                clients.getClient(backup).awaitReply(StoreMessage.Done.class);
                slowBackupDetector.recordWait(backup, System.nanoTime() - startNanos);
                markWorking(backup);
            } catch (IOException exception) {
                markFailed(backup, String.valueOf(exception.getMessage()));
                isAcknowledged = false;
            }
        }
        return isAcknowledged;
    }

    private void markWorking(NodeInfo backup) {
        selector.updateAndGet(current -> current.withWorkingStore(backup));
    }

    private void markFailed(NodeInfo backup, String reason) {
        BackupSelector previous = selector.getAndUpdate(current -> current.withFailedStore(backup));
        if (!previous.listFailedStores().contains(backup)) {
            LOG.warn("Cannot copy receipts to backup={}: {}", backup.name(), reason);
        }
    }

    /**
     * Runs on its own thread, so that a store that is still silent does not delay a batch. The probe is an empty batch,
     * which a store with a full disk refuses.
     */
    private void probeFailedStores(Transport transport) {
        var probe = new StoreMessage.Blocks(0, new byte[0]);
        for (long round = 0; !isClosed; round++) {
            List<NodeInfo> failedStores = getSelector().listFailedStores();
            if (!failedStores.isEmpty() && (countMissingHosts() > 0 || round % SPARE_PROBE_PERIOD == 0)) {
                try (var probeClients = new StoreClients(transport)) {
                    probeClients
                            .sendRequests(failedStores, _ -> probe, StoreMessage.Done.class, SILENCE_TIMEOUT)
                            .keySet()
                            .forEach(this::markWorking);
                }
            }
            LockSupport.parkNanos(PROBE_INTERVAL.toNanos());
        }
    }

    /** Waits briefly for the backlog: a copy proves that a log is complete only if it has the closing record. */
    @Override
    public void close() {
        long deadlineNanos = System.nanoTime() + CLOSE_TIMEOUT.toNanos();
        while (!isClosed
                && countLagRecords() > 0
                && getSelector().hasWorkingStore()
                && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.unpark(thread);
            LockSupport.parkNanos(CLOSE_POLL_INTERVAL.toNanos());
        }
        isClosed = true;
    }
}
