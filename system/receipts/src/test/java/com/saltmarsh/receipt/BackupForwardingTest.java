package com.saltmarsh.receipt;

import static com.saltmarsh.receipt.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.model.CopyPlacement;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.replication.StoreClient;
import com.saltmarsh.receipt.replication.StoreMessage;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.ConnectionListener;
import com.saltmarsh.transport.ServerSocket;
import com.saltmarsh.wire.WireReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The gateway's address of the only store in another zone refuses requests. The proxies of its own zone have a working address. */
class BackupForwardingTest {
    private static final long LEASE_ID = 7;

    @TempDir
    Path root;

    private final List<ServerSocket> sockets = new ArrayList<>();
    private final Set<String> connectedProxyNames = ConcurrentHashMap.newKeySet();
    private final Set<String> failedProxyNames = ConcurrentHashMap.newKeySet();
    private final AtomicInteger remainingRefusalCount = new AtomicInteger();
    private TestNode gateway;
    private TestNode first;
    private TestNode second;
    private TestNode remote;
    private volatile boolean isBatchRefused;
    private volatile boolean areProxiesDown;
    private List<NodeInfo> proxies;
    private volatile String refusingAddress;
    private boolean isStreamClosing;
    private long nextSequence;

    @BeforeEach
    void startNodes() throws Exception {
        gateway = new TestNode(root, "gateway", NodeInfo.Role.GATEWAY);
        first = new TestNode(root, "first", NodeInfo.Role.GATEWAY);
        second = new TestNode(root, "second", NodeInfo.Role.GATEWAY);
        remote = new TestNode(root, "remote", NodeInfo.Role.GATEWAY);
        // The first TLS handshakes of a JVM are slow, and must not count toward the timeout of a route.
        List.of(first, second, remote)
                .forEach(node -> assertThat(listExtents(node)).isEmpty());
        proxies = List.of(startProxy(first), startProxy(second));
        refusingAddress = startServer("remote", (connection, _, _, _) -> connection.close());
        assignStores(createNode("remote", "b", refusingAddress));
        gateway.log.openLog(LEASE_ID);
    }

    private void assignStores(NodeInfo... remoteStores) {
        gateway.log.assignBackups(
                createNode("gateway", "a", gateway.info.peerAddress()),
                Stream.concat(proxies.stream(), Stream.of(remoteStores)).toList(),
                CopyPlacement.HOST_COUNT);
    }

    /** Makes the remote store the wallet's only replica, so that the loss of the gateway's zone leaves a quorum. */
    private void assignRemoteQuorum() {
        assignStores(new NodeInfo(NodeInfo.Role.WALLET, "remote", 1, "remote", "b", refusingAddress, ""));
    }

    @AfterEach
    void stopNodes() {
        gateway.close();
        sockets.forEach(ServerSocket::close);
        List.of(first, second, remote).forEach(TestNode::close);
    }

    @Test
    void acknowledgesRecordsOnlyWhenRemoteStoreHasThem() throws Exception {
        connectedProxyNames.add("second");
        for (int round = 0; round < 5; round++) {
            long position = backUpBid();
            assertThat(listExtents(remote)).containsExactly(new Extent(LEASE_ID, 1, position));
        }
    }

    @Test
    void replacesFailedRouteWithoutGap() throws Exception {
        connectedProxyNames.add("first");
        backUpBid();
        connectedProxyNames.add("second");
        connectedProxyNames.remove("first");
        long position = backUpBid();
        assertThat(listExtents(remote)).containsExactly(new Extent(LEASE_ID, 1, position));
    }

    @Test
    void continuesWithoutRouteAndUsesLaterRoute() throws Exception {
        backUpBid();
        assertThat(listExtents(remote)).isEmpty();
        connectedProxyNames.add("first");
        waitUntil(() -> {
            long position = backUpBid();
            return listExtents(remote).stream().anyMatch(extent -> extent.lastPosition() == position);
        });
    }

    @Test
    void sendsRecordsOfPartitionToRemoteStoreBeforeAcknowledgement() {
        for (int round = 0; round < 3; round++) {
            long position = gateway.appendBids(8, nextSequence, ++nextSequence);
            waitUntil(() -> listExtents(first).equals(List.of(new Extent(LEASE_ID, 1, position))));
        }
        assertThat(gateway.backedUpPosition).isZero();
        connectedProxyNames.add("first");
        long position = backUpBid();
        assertThat(List.of(listExtents(remote), listExtents(first), listExtents(second)))
                .containsOnly(List.of(new Extent(LEASE_ID, 1, position)));
    }

    /** The proxies recover just as the search starts, before a periodic probe can notice it. */
    @Test
    void findsRouteThroughStoreThatHasJustRecovered() {
        areProxiesDown = true;
        gateway.appendBids(8, nextSequence, ++nextSequence);
        waitUntil(() -> failedProxyNames.size() == 2);
        connectedProxyNames.add("first");
        long position = backUpBid();
        assertThat(listExtents(remote)).containsExactly(new Extent(LEASE_ID, 1, position));
    }

    @Test
    void continuesIfRouteAcceptsOnlyProbes() {
        connectedProxyNames.add("first");
        isBatchRefused = true;
        backUpBid();
        backUpBid();
        assertThat(listExtents(remote)).isEmpty();
    }

    /** The route accepts probes and refuses the first batches, as it does while the remote store is full or exceeds the timeout. */
    @Test
    void delaysAcknowledgementWhileRemoteStoreRefusesBatches() {
        assignRemoteQuorum();
        connectedProxyNames.add("first");
        remainingRefusalCount.set(3);
        long position = backUpBid();
        assertThat(listExtents(remote)).containsExactly(new Extent(LEASE_ID, 1, position));
    }

    @Test
    @ExpectedToFail(value = "journal/bug-full-remote-stores-lose-receipts.md", withExceptions = AssertionError.class)
    void delaysAcknowledgementWithoutRemoteQuorumWhileRemoteStoreRefusesBatches() {
        connectedProxyNames.add("first");
        remainingRefusalCount.set(3);
        long position = backUpBid();
        assertThat(listExtents(remote)).containsExactly(new Extent(LEASE_ID, 1, position));
    }

    @Test
    void triesAnotherRemoteStoreAfterRefusedBatch() throws Exception {
        var refusalCount = new AtomicInteger();
        String fullAddress = startServer("full", (connection, bytes, offset, length) -> {
            if (StoreMessage.CODEC.read(new WireReader(bytes, offset, length)) instanceof StoreMessage.Blocks blocks
                    && blocks.bytes().length == 0) {
                connection.send(StoreMessage.CODEC.encode(new StoreMessage.Done()));
                return;
            }
            // The first batch comes from the gateway as to a backup, and the second on a route.
            if (refusalCount.incrementAndGet() == 2) {
                connectedProxyNames.add("first");
            }
            connection.close();
        });
        assignStores(createNode("remote", "b", refusingAddress), createNode("full", "c", fullAddress));
        long position = backUpBid();
        assertThat(listExtents(remote)).containsExactly(new Extent(LEASE_ID, 1, position));
    }

    @Test
    void acknowledgesWithoutRouteBeforeBiddersReachTheirLimit() {
        assignRemoteQuorum();
        appendLongBacklog();
        backUpBid();
        assertThat(listExtents(remote)).isEmpty();
    }

    @Test
    void acknowledgesWithoutRouteSoThatStreamCloses() {
        assignRemoteQuorum();
        isStreamClosing = true;
        backUpBid();
        assertThat(listExtents(remote)).isEmpty();
    }

    /** Each batch to a slow store would delay the rest of a drain by its timeout. */
    @Test
    void skipsRemoteStoreThatAcceptsOnlyProbesAfterCloseDelay() throws Exception {
        // The close delay of 5 s and the 5 s without remote stores cannot end before this.
        long earliestRetryNanos = System.nanoTime() + Duration.ofSeconds(9).toNanos();
        var batchCount = new AtomicInteger();
        String address = startServer("slow", (connection, bytes, offset, length) -> {
            var blocks = (StoreMessage.Blocks) StoreMessage.CODEC.read(new WireReader(bytes, offset, length));
            if (blocks.bytes().length == 0) {
                connection.send(StoreMessage.CODEC.encode(new StoreMessage.Done()));
                return;
            }
            if (System.nanoTime() - earliestRetryNanos < 0) {
                batchCount.incrementAndGet();
            }
            connection.close();
        });
        assignStores(new NodeInfo(NodeInfo.Role.WALLET, "slow", 1, "slow", "b", address, ""));
        isStreamClosing = true;
        backUpBid();
        assertThat(batchCount.getAndSet(0)).isPositive();
        isStreamClosing = false;
        waitUntil(() -> {
            backUpBid();
            return System.nanoTime() - earliestRetryNanos >= 0;
        });
        assertThat(batchCount).hasValue(0);
        assertThat(gateway.readGauge("saltmarsh_receipt_missing_backup_hosts")).isEqualTo(1);
    }

    @Test
    void keepsRemoteStoreWhileStreamClosesWithoutBacklog() {
        assignStores(createNode("remote", "b", remote.info.peerAddress()));
        isStreamClosing = true;
        backUpBid();
        long endNanos = System.nanoTime() + Duration.ofSeconds(6).toNanos();
        waitUntil(() -> {
            gateway.log.onReportCommitted(isStreamClosing);
            return System.nanoTime() - endNanos >= 0;
        });
        long position = backUpBid();
        assertThat(listExtents(remote)).containsExactly(new Extent(LEASE_ID, 1, position));
    }

    @Test
    void countsMissingHostWhileRemoteStoreAcceptsOnlyProbes() throws Exception {
        var isBatchReceived = new AtomicBoolean();
        var isBatchHeld = new AtomicBoolean();
        assignStores(createNode("slow", "b", startServer("slow", (connection, bytes, offset, length) -> {
            var blocks = (StoreMessage.Blocks) StoreMessage.CODEC.read(new WireReader(bytes, offset, length));
            if (blocks.bytes().length == 0) {
                connection.send(StoreMessage.CODEC.encode(new StoreMessage.Done()));
            } else if (isBatchHeld.get()) {
                isBatchReceived.set(true);
            } else {
                connection.close();
            }
        })));
        backUpBid();
        isBatchHeld.set(true);
        // Without commits no route is searched, so a batch shows that a probe has made the store a backup again.
        waitUntil(() -> {
            gateway.appendBids(8, nextSequence, ++nextSequence);
            return isBatchReceived.get();
        });
        assertThat(gateway.readGauge("saltmarsh_receipt_missing_backup_hosts")).isEqualTo(1);
    }

    @Test
    @ExpectedToFail(value = "journal/bug-backups-in-one-zone.md", withExceptions = AssertionError.class)
    void delaysAcknowledgementOfLongBacklogWhileRemoteStoreRefusesBatches() {
        assignRemoteQuorum();
        connectedProxyNames.add("first");
        remainingRefusalCount.set(3);
        appendLongBacklog();
        long position = backUpBid();
        assertThat(listExtents(remote)).containsExactly(new Extent(LEASE_ID, 1, position));
    }

    private void appendLongBacklog() {
        for (; nextSequence < 25_000; nextSequence += 1000) {
            gateway.appendBids(8, nextSequence, nextSequence + 1000);
        }
    }

    private long backUpBid() {
        long position = gateway.appendBids(8, nextSequence, ++nextSequence);
        waitUntil(() -> {
            gateway.log.onReportCommitted(isStreamClosing);
            return gateway.backedUpPosition == position;
        });
        return position;
    }

    private static List<Extent> listExtents(TestNode node) {
        return ((StoreMessage.Extents) sendRequest(node, new StoreMessage.ListExtents())).stored();
    }

    /** Serves the store of {@code node}, and translates the target address while it is in {@link #connectedProxyNames}. */
    private NodeInfo startProxy(TestNode node) throws Exception {
        String name = node.info.name();
        UnaryOperator<StoreMessage> translator = request -> request instanceof StoreMessage.ForwardBlocks forward
                        && forward.target().address().equals(refusingAddress)
                        && connectedProxyNames.contains(name)
                        && !(forward.blocks().bytes().length > 0
                                && (isBatchRefused || remainingRefusalCount.getAndDecrement() > 0))
                ? new StoreMessage.ForwardBlocks(
                        StoreClient.toAddressee(remote.info), forward.blocks(), forward.timeoutMillis())
                : request;
        return createNode(name, "a", startServer(name, (connection, bytes, offset, length) -> {
            StoreMessage request = translator.apply(StoreMessage.CODEC.read(new WireReader(bytes, offset, length)));
            if (request instanceof StoreMessage.ForwardBlocks) {
                areProxiesDown = false;
            } else if (areProxiesDown) {
                failedProxyNames.add(name);
                connection.close();
                return;
            }
            Thread.startVirtualThread(() -> connection.send(StoreMessage.CODEC.encode(sendRequest(node, request))));
        }));
    }

    private String startServer(String name, ConnectionListener listener) throws Exception {
        sockets.add(
                first.transport.listen(new Address("127.0.0.1", 0), name, Map.of(ReceiptNode.SERVICE, () -> listener)));
        return "127.0.0.1:" + sockets.getLast().getPort();
    }

    private static StoreMessage sendRequest(TestNode node, StoreMessage request) {
        try (var client = new StoreClient(node.transport, node.info)) {
            return client.sendRequest(request, StoreMessage.class, Duration.ofSeconds(30));
        } catch (IOException exception) {
            return new StoreMessage.Failure(exception.toString());
        }
    }

    private static NodeInfo createNode(String name, String zone, String address) {
        return new NodeInfo(NodeInfo.Role.GATEWAY, name, 1, name, zone, address, "");
    }
}
