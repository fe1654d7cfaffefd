package com.saltmarsh.receipt;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.cell.ReceiptLog;
import com.saltmarsh.protocol.message.CellMessage.LogReport;
import com.saltmarsh.protocol.model.CopyFloor;
import com.saltmarsh.protocol.model.CopyPlacement;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.receipt.archive.ArchiveConfig;
import com.saltmarsh.security.ClusterTls;
import com.saltmarsh.security.SecretsDirectory;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.EventLoops;
import com.saltmarsh.transport.ServerSocket;
import com.saltmarsh.transport.Transport;
import io.netty.channel.EventLoop;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A receipt node with a real port and directory. The test's thread plays the gateway's event loop. */
public final class TestNode implements LogListener, AutoCloseable {
    public final ReceiptNode node;
    public final NodeInfo info;
    public final ReceiptLog log;
    public final Transport transport;
    public volatile long syncedPosition;
    public volatile long backedUpPosition;
    public volatile boolean hasFailed;
    public volatile LogReport report;

    private final EventLoop loop = EventLoops.createLoop("test-peer");
    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final ServerSocket socket;

    public TestNode(Path root, String name, NodeInfo.Role role) throws Exception {
        this(root, name, role, null);
    }

    public TestNode(Path root, String name, NodeInfo.Role role, @Nullable ArchiveConfig archive) throws Exception {
        SecretsDirectory.initialize(root.resolve("secrets"));
        ClusterTls tls = ClusterTls.load(root.resolve("secrets"));
        node = ReceiptNode.open(root.resolve(name), archive, tls, registry);
        transport = new Transport(loop, tls);
        socket = transport.listen(new Address("127.0.0.1", 0), name, Map.of(ReceiptNode.SERVICE, node::createListener));
        info = new NodeInfo(role, name, 1, name, "", "127.0.0.1:" + socket.getPort(), "");
        log = node.startLog(Runnable::run, this);
    }

    public static Receipt createReceipt(long streamId, long sequence) {
        return new Receipt(streamId, sequence, 0, 1000, 1_800_000_000_000L + sequence, "request-" + sequence, "1");
    }

    public void assignBackups(List<NodeInfo> stores) {
        log.setBackupFloor(CopyFloor.TWO_HOSTS);
        log.assignBackups(info, stores, CopyPlacement.HOST_COUNT);
    }

    /** Appends sent bids, waits for their sync, and returns the last position. */
    public long appendBids(long streamId, long fromSequence, long toSequence) {
        long position = 0;
        for (long sequence = fromSequence; sequence < toSequence; sequence++) {
            log.appendReceipt(createReceipt(streamId, sequence));
            position = log.appendOutcome(streamId, sequence, true);
        }
        log.requestSync();
        long lastPosition = position;
        waitUntil(() -> syncedPosition == lastPosition);
        return lastPosition;
    }

    public double readGauge(String name) {
        var gauge = (GaugeSnapshot) registry.scrape(name::equals).get(0);
        return gauge.getDataPoints().getFirst().getValue();
    }

    public static void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
        while (!condition.getAsBoolean()) {
            assertThat(deadlineNanos - System.nanoTime())
                    .as("time until the timeout")
                    .isPositive();
            LockSupport.parkNanos(2_000_000);
        }
    }

    @Override
    public void onLogSynced(long leaseId, long position) {
        syncedPosition = position;
    }

    @Override
    public void onLogBackedUp(long leaseId, long position) {
        backedUpPosition = position;
    }

    @Override
    public void onLogRead(LogReport logReport) {
        report = logReport;
    }

    @Override
    public void onLogFailed() {
        hasFailed = true;
    }

    @Override
    public void close() {
        socket.close();
        waitUntil(() -> socket.getConnectionCount() == 0);
        node.close();
    }
}
