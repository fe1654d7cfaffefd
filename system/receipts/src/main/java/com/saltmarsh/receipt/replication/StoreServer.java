package com.saltmarsh.receipt.replication;

import com.saltmarsh.os.BackgroundPriority;
import com.saltmarsh.protocol.ledger.ArchiveLayout;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.receipt.storage.Block;
import com.saltmarsh.receipt.storage.Failures;
import com.saltmarsh.receipt.storage.LogRecovery;
import com.saltmarsh.receipt.storage.LogScanner;
import com.saltmarsh.receipt.storage.ReceiptStore;
import com.saltmarsh.receipt.storage.ScanSource;
import com.saltmarsh.receipt.storage.SegmentArchiver;
import com.saltmarsh.transport.ConnectionListener;
import com.saltmarsh.transport.FramedConnection;
import com.saltmarsh.transport.Transport;
import com.saltmarsh.wire.WireFormatException;
import com.saltmarsh.wire.WireWriter;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves one connection to a receipt store. Its TLS work runs on {@code loop}, and its disk work on its own thread. */
public final class StoreServer implements ConnectionListener {
    private static final Logger LOG = LoggerFactory.getLogger(StoreServer.class);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration PAGE_TIME_LIMIT = Duration.ofMillis(200);

    /** Re-replication shares its disks and network with the bid path. */
    private static final long COPY_BYTES_PER_SECOND = 32 << 20;

    private final ReceiptStore store;
    private final @Nullable SegmentArchiver archiver;
    private final ScanSource scanSource;
    private final Transport transport;

    private final EventLoop loop;
    private final RunningRequests runningRequests;
    private final AtomicBoolean isBusy = new AtomicBoolean();
    private final ExecutorService worker = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("receipt-store").factory());

    /** Belongs to the worker while {@link #isBusy}, and otherwise to the loop. */
    private final List<byte[]> leadingChunks = new ArrayList<>();

    private boolean isLowPriority;

    public StoreServer(
            ReceiptStore store,
            @Nullable SegmentArchiver archiver,
            Transport transport,
            EventLoop loop,
            RunningRequests runningRequests) {
        this.runningRequests = runningRequests;
        this.archiver = archiver;
        scanSource = new ScanSource(store, archiver);

        this.store = store;
        this.transport = transport;

        this.loop = loop;
    }

    @Override
    public void onOpen(FramedConnection connection) {
        worker.execute(connection.moveToLoop(loop)::join);
    }

    @Override
    public void onFrame(FramedConnection connection, byte[] bytes, int offset, int length) {
        if (isBusy.get()) {
            throw new WireFormatException("a request arrived before the reply to the previous one");
        }
        StoreMessage request = FramedConnection.readValue(StoreMessage.CODEC, bytes, offset, length);
        if (request instanceof StoreMessage.LeadingBlocks(byte[] chunk)) {
            if (leadingChunks.size() == StoreMessage.LeadingBlocks.MAX_COUNT) {
                throw new WireFormatException(
                        "a request has more than %d leading chunks".formatted(leadingChunks.size()));
            }
            leadingChunks.add(chunk);
            return;
        }
        isBusy.set(true);
        worker.execute(() -> {
            StoreMessage reply;
            try {
                reply = runningRequests.runRequest(connection, request, this::handleRequest);
            } catch (IOException | RuntimeException exception) {
                LOG.warn("A receipt store request of peer={} failed: {}", connection, exception.toString());
                reply = new StoreMessage.Failure(Failures.describeFailure(exception));
            }
            leadingChunks.clear();
            isBusy.set(false);
            connection.sendValue(StoreMessage.CODEC, reply, new WireWriter());
        });
    }

    private StoreMessage handleRequest(StoreMessage request) throws IOException {
        return switch (request) {
            case StoreMessage.ListExtents _ ->
                new StoreMessage.Extents(
                        store.listExtents(),
                        store.listDamagedLogs(),
                        archiver != null,
                        archiver == null ? "" : archiver.getLastFailure());
            case StoreMessage.ListLedgerExtents(var ledger) -> {
                store.getDirectory().getMembershipFiles().requireCurrentLedger(ledger);
                yield handleRequest(new StoreMessage.ListExtents());
            }
            case StoreMessage.ListClusterExtents(var ledger) -> {
                store.getDirectory().getMembershipFiles().requireSameCluster(ledger);
                yield handleRequest(new StoreMessage.ListExtents());
            }
            case StoreMessage.RunArchiveTask(var ledger, var task) -> {
                store.getDirectory().getMembershipFiles().requireCurrentLedger(ledger);
                lowerWorkerPriority();
                yield new StoreMessage.ArchiveResult(requireArchiver().runTask(task));
            }
            case StoreMessage.ListArchive(long clusterId, boolean isLegacy, long leaseId, String afterName) -> {
                String directory = isLegacy
                        ? ArchiveLayout.formatLegacyDirectory(leaseId)
                        : ArchiveLayout.formatScopedDirectory(clusterId, leaseId);
                yield new StoreMessage.ArchiveListing(requireArchiver().listExtents(directory, leaseId, afterName));
            }
            case StoreMessage.CheckArchive(var layout, var evidence, boolean allowLostObjects) -> {
                requireArchiver().requireEvidence(layout, evidence, allowLostObjects);
                yield new StoreMessage.Done();
            }
            case StoreMessage.CreateArchiveProbe(String probeName) -> {
                requireArchiver().createProbe(probeName);
                yield new StoreMessage.Done();
            }
            case StoreMessage.DeleteArchiveProbe(String probeName, boolean isShared) -> {
                requireArchiver().deleteProbe(probeName, isShared);
                yield new StoreMessage.Done();
            }
            case StoreMessage.ScanLog(LogScanner.Query query, var archiveLayout) -> {
                scanSource.setArchiveLayout(archiveLayout);
                lowerWorkerPriority();
                yield new StoreMessage.ScannedPage(LogScanner.scanPage(scanSource, query, PAGE_TIME_LIMIT));
            }
            case StoreMessage.ReadBlocks(long leaseId, long position) ->
                new StoreMessage.Blocks(leaseId, Block.concatenateBlocks(store.readBlocks(leaseId, position)));
            case StoreMessage.Blocks(long leaseId, byte[] bytes) -> {
                store.getDirectory().getMembershipFiles().requireAcceptedLedger();
                leadingChunks.add(bytes);
                store.storeBlocks(leaseId, Block.decodeAll(leaseId, leadingChunks));
                yield new StoreMessage.Done();
            }

            case StoreMessage.CopyExtents copy -> {
                copyExtents(copy);
                yield new StoreMessage.Done();
            }
            case StoreMessage.DeleteExtents(var ledger, List<Extent> extents) -> {
                store.getDirectory().getMembershipFiles().requireCurrentLedger(ledger);
                for (Extent extent : extents) {
                    store.deleteSegments(extent);
                }
                yield new StoreMessage.Done();
            }
            case StoreMessage.ListLogs(long firstLeaseId) -> {
                List<Long> leaseIds = store.getDirectory().listLeaseIds().stream()
                        .filter(leaseId -> leaseId >= firstLeaseId)
                        .toList();
                List<Extent> wholeLogs = leaseIds.stream()
                        .flatMap(leaseId -> LogRecovery.findLogExtent(store, leaseId).stream())
                        .toList();
                yield new StoreMessage.Logs(
                        leaseIds,
                        wholeLogs,
                        store.hasOpenedLog(),
                        store.getDirectory().getMembershipFiles().readMemberships());
            }
            case StoreMessage.StoreChanges(String fileName, var page) ->
                new StoreMessage.ChangesStored(
                        store.getDirectory().getChangeFile(fileName).appendPage(page));
            case StoreMessage.ReadChanges(String fileName, long offset) ->
                new StoreMessage.Changes(
                        store.getDirectory().getChangeFile(fileName).readPage(offset));
            case StoreMessage.StoreMembership(var membership) -> {
                store.getDirectory().getMembershipFiles().storeMembership(membership);
                yield new StoreMessage.MembershipStored();
            }
            default ->
                throw new IOException("message=%s is not a request"
                        .formatted(request.getClass().getSimpleName()));
        };
    }

    /** A connection that scans or archives never carries a log's backup, which must not wait. */
    private void lowerWorkerPriority() {
        if (!isLowPriority) {
            isLowPriority = true;
            BackgroundPriority.lowerCurrentThread();
        }
    }

    private SegmentArchiver requireArchiver() throws IOException {
        if (archiver == null) {
            throw new IOException("this node was started without --archive");
        }
        return archiver;
    }

    private void copyExtents(StoreMessage.CopyExtents request) throws IOException {
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(request.durationMillis());
        try (var source = new StoreClient(transport, request.source())) {
            for (Extent extent : request.extents()) {
                long position = extent.firstPosition();
                while (position <= extent.lastPosition() && System.nanoTime() - deadlineNanos < 0) {
                    long startNanos = System.nanoTime();
                    List<Block> blocks = source.readBlocks(extent.leaseId(), position, READ_TIMEOUT).stream()
                            .filter(block -> block.firstPosition() <= extent.lastPosition())
                            .toList();
                    store.storeBlocks(extent.leaseId(), blocks);
                    position = blocks.getLast().lastPosition() + 1;
                    long byteCount =
                            blocks.stream().mapToLong(Block::getByteCount).sum();
                    long minimumNanos = TimeUnit.SECONDS.toNanos(1) * byteCount / COPY_BYTES_PER_SECOND;
                    LockSupport.parkNanos(startNanos + minimumNanos - System.nanoTime());
                }
            }
        }
    }

    @Override
    public void onClose(FramedConnection connection) {
        worker.execute(scanSource::close);

        worker.shutdown();
    }
}
