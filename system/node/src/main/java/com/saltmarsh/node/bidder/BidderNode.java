package com.saltmarsh.node.bidder;

import com.saltmarsh.node.NodeContext;
import com.saltmarsh.node.ProtocolDriver;
import com.saltmarsh.node.StreamConnection;
import com.saltmarsh.node.SystemClock;
import com.saltmarsh.node.WalletDialer;
import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.bidder.Bidder;
import com.saltmarsh.protocol.bidder.IndexMatcher;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.ServerIdentity;
import com.saltmarsh.transport.ServerSocket;
import com.saltmarsh.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A {@link Bidder} connected to its gateway, its witnesses and the wallet replicas. */
public final class BidderNode implements AutoCloseable {
    private final Transport transport;
    private final ServerSocket peerSocket;
    private final NodeInfo identity;
    private final IndexMatcher matcher;
    private final @Nullable PricerThread pricer;
    private final Bidder bidder;
    private final ProtocolDriver driver;
    private final WalletDialer walletDialer;

    /** Listens for witnesses on {@code listenAddress}. {@code identityFactory} gets the bound port. */
    public BidderNode(
            NodeContext context,
            Address listenAddress,
            IntFunction<NodeInfo> identityFactory,
            Timeouts timeouts,
            @Nullable PricerJar pricerJar)
            throws IOException {
        transport = context.transport();
        var createdDriver = new CompletableFuture<ProtocolDriver>();
        pricer = pricerJar == null
                ? null
                : new PricerThread(
                        pricerJar::createPricer,
                        context.loop(),
                        task -> createdDriver.join().execute(task),
                        PricerThread.HANG_TIMEOUT);
        var serverIdentity = new CompletableFuture<ServerIdentity>();
        peerSocket = transport.listen(
                listenAddress,
                _ -> serverIdentity.join(),
                Map.of(StreamConnection.SERVICE, () -> new StreamConnection(createdDriver.join())));
        identity = identityFactory.apply(peerSocket.getPort());
        serverIdentity.complete(new ServerIdentity(identity.name(), identity.peerAddress()));
        matcher = new IndexMatcher(identity.incarnation());
        bidder = new Bidder(identity, timeouts, new SystemClock(), matcher, pricer, this::dialPeer, context.events());
        driver = new ProtocolDriver(context.loop(), bidder);
        createdDriver.complete(driver);
        walletDialer = WalletDialer.create(context, driver);
        var metrics = new BidderMetrics(context.registry(), driver);
        metrics.addBidderMetrics(bidder, this::canServe);
        metrics.addPricerMetrics(pricer, bidder.getCounters());
    }

    /** Returns an empty string if the bidder has no pricer. */
    public String getPricerName() {
        return pricer == null ? "" : pricer.getName();
    }

    public long getIncarnation() {
        return identity.incarnation();
    }

    /** Asks the wallet for a cell. */
    public void joinCluster() {
        walletDialer.startDialing();
    }

    /** See {@link Bidder#setWarmingUp}. */
    public void setWarmingUp(boolean warmingUp) {
        driver.execute(() -> bidder.setWarmingUp(warmingUp));
    }

    /** See {@link Bidder#hasOutageNotice}. */
    public boolean hasOutageNotice() {
        return driver.readState(bidder::hasOutageNotice);
    }

    /** See {@link Bidder#hasFollowedLeader}. */
    public boolean hasFollowedLeader() {
        return driver.readState(bidder::hasFollowedLeader);
    }

    /** A failing pricer makes the bidder unready, which stops a rolling restart. Its gateway does not use this. */
    public boolean isReady() {
        return driver.readState(this::canServe);
    }

    private boolean canServe() {
        return bidder.isReady() && (pricer == null || pricer.isHealthy());
    }

    public long estimateIndexBytes() {
        return driver.readState(matcher::estimateHeapBytes);
    }

    /** Leaves the cell, and blocks until no offer depends on this process. */
    public void drain(Duration timeout) throws InterruptedException, TimeoutException {
        driver.execute(bidder::startDrain);
        driver.waitUntil(bidder::isDrained, timeout, "the wallet released this bidder's streams");
    }

    @Override
    public void close() {
        walletDialer.close();
        peerSocket.close();
        if (pricer != null) {
            pricer.close();
        }
        driver.stopPolling();
    }

    private Connection dialPeer(String address) {
        return StreamConnection.dial(transport, address, driver);
    }
}
