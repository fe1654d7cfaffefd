package com.saltmarsh.receipt;

import com.saltmarsh.protocol.cell.ReceiptLog;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.archive.ArchiveConfig;
import com.saltmarsh.receipt.replication.ReplicationRepair;
import com.saltmarsh.receipt.replication.RunningRequests;
import com.saltmarsh.receipt.replication.StoreClients;
import com.saltmarsh.receipt.replication.StoreMessage;
import com.saltmarsh.receipt.replication.StoreServer;
import com.saltmarsh.receipt.storage.ReceiptStore;
import com.saltmarsh.receipt.storage.SegmentArchiver;
import com.saltmarsh.receipt.storage.SegmentCompressor;
import com.saltmarsh.receipt.storage.SegmentScrubber;
import com.saltmarsh.security.ClusterTls;
import com.saltmarsh.transport.ConnectionListener;
import com.saltmarsh.transport.EventLoops;
import com.saltmarsh.transport.Service;
import com.saltmarsh.transport.Transport;
import io.netty.channel.EventLoop;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The receipt subsystem of a gateway or wallet replica: its store, and an event loop for all receipt traffic. */
public final class ReceiptNode implements AutoCloseable {
    /** The service to offer on the node's peer port, with {@link #createListener}. */
    public static final Service SERVICE = StoreMessage.SERVICE;

    private static final Logger LOG = LoggerFactory.getLogger(ReceiptNode.class);
    private static final Duration ADMISSION_POLL_INTERVAL = Duration.ofMillis(10);
    private static final int ADMISSION_POLLS_PER_WARNING = 3000;
    private static final long WALLET_RESERVED_BYTES = 4L << 30;

    private final ReceiptStore store;
    private final @Nullable SegmentArchiver archiver;
    private final ReceiptMetrics metrics;
    private final EventLoop loop = EventLoops.createLoop("receipt-network");
    private final Transport transport;
    private final RunningRequests runningRequests = new RunningRequests();
    private final List<Runnable> closeActions = new CopyOnWriteArrayList<>();

    private ReceiptNode(
            ReceiptStore store, @Nullable ArchiveConfig archive, ClusterTls tls, PrometheusRegistry registry) {
        this.store = store;
        archiver = archive == null ? null : new SegmentArchiver(store, archive);
        transport = new Transport(loop, tls);
        metrics = new ReceiptMetrics(registry);
        metrics.addGauge("stored_bytes", "Size of this node's receipt logs and copies", store::getStoredBytes);
        metrics.addGauge(
                "disk_free_bytes",
                "Usable space on the file system of the data directory",
                store.getDirectory()::getFreeBytes);
        metrics.addGauge(
                "archive_failed",
                "1 if this node's last archiving round had an error",
                () -> archiver == null || archiver.getLastFailure().isEmpty() ? 0 : 1);
        var scrubber = SegmentScrubber.start(store);
        closeActions.add(scrubber::close);
        closeActions.add(SegmentCompressor.start(store)::close);
        metrics.addGauge(
                "last_scrub_timestamp_seconds",
                "When this process last finished verifying all segments, or 0",
                () -> scrubber.getLastPassMillis() / 1000);
        metrics.addGauge(
                "last_damage_timestamp_seconds",
                "When a damaged segment was last found on this disk, or 0",
                () -> store.getLastDamageMillis() / 1000);
    }

    public static ReceiptNode open(Path dataDirectory, ClusterTls tls, PrometheusRegistry registry) throws IOException {
        return open(dataDirectory, null, tls, registry);
    }

    public static ReceiptNode open(
            Path dataDirectory, @Nullable ArchiveConfig archive, ClusterTls tls, PrometheusRegistry registry)
            throws IOException {
        return new ReceiptNode(ReceiptStore.open(dataDirectory.resolve("receipts")), archive, tls, registry);
    }

    /** Opens a wallet replica's store, whose copies leave room for the Raft log and its snapshots. */
    public static ReceiptNode openOnWallet(
            Path dataDirectory, @Nullable ArchiveConfig archive, ClusterTls tls, PrometheusRegistry registry)
            throws IOException {
        long reservedBytes = Math.min(
                WALLET_RESERVED_BYTES, Files.getFileStore(dataDirectory).getTotalSpace() / 2);
        return new ReceiptNode(
                ReceiptStore.open(dataDirectory.resolve("receipts"), reservedBytes), archive, tls, registry);
    }

    public ConnectionListener createListener() {
        return new StoreServer(store, archiver, transport, loop, runningRequests);
    }

    /** Blocks until a restore would learn of this process of {@code gateway}, which must not bid earlier. */
    public void awaitAdmission(NodeInfo gateway) throws InterruptedException {
        for (int pollCount = 1; !store.getDirectory().getMembershipFiles().isAdmitted(gateway); pollCount++) {
            if (pollCount % ADMISSION_POLLS_PER_WARNING == 0) {
                LOG.warn(
                        "This gateway does not bid until the wallet leader has stored its name here and on an earlier gateway."
                                + " If no earlier gateway runs, start one, or remove them with `saltmarsh node remove`");
            }
            Thread.sleep(ADMISSION_POLL_INTERVAL);
        }
    }

    /** Starts a gateway's log. Only {@code eventLoop} may call the log, and {@code listener} is called through it. */
    public ReceiptLog startLog(Executor eventLoop, LogListener listener) {
        var log = new DiskReceiptLog(store, transport, metrics, eventLoop, listener);
        closeActions.add(log::close);
        return log;
    }

    /** Starts a wallet replica's re-replication. {@code leaderLedger} gives a private copy while the replica leads. */
    public void startRepair(Supplier<Optional<LedgerView>> leaderLedger) {
        var repair = ReplicationRepair.start(transport, leaderLedger);
        metrics.addGauge(
                "under_replicated_records",
                "Records with too few reachable copies; 0 except on the wallet leader",
                repair::getUnderReplicatedCount);
        metrics.addGauge(
                "unreachable_records",
                "Records with no reachable copy; 0 except on the wallet leader",
                repair::getUnreachableCount);
        closeActions.add(repair::close);
    }

    /** Returns new connections to the cluster's stores, which the caller closes. */
    public StoreClients createClients() {
        return new StoreClients(transport);
    }

    /** Seals the log and stops the background tasks. The event loop is a daemon, and serves requests in progress. */
    @Override
    public void close() {
        closeActions.forEach(Runnable::run);
    }
}
