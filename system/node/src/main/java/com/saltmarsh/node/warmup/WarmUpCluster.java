package com.saltmarsh.node.warmup;

import com.saltmarsh.admin.NodeTokens;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.node.NodeContext;
import com.saltmarsh.node.StreamConnection;
import com.saltmarsh.node.TokenRequester;
import com.saltmarsh.node.WalletConnection;
import com.saltmarsh.node.bidder.BidderNode;
import com.saltmarsh.node.bidder.PricerJar;
import com.saltmarsh.node.gateway.CellNode;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.bidder.IndexMatcher;
import com.saltmarsh.protocol.cell.CellConfig;
import com.saltmarsh.protocol.cell.ReceiptLog;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.model.WitnessPolicy;
import com.saltmarsh.receipt.LogListener;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.ServerSocket;
import com.saltmarsh.transport.Transport;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A wallet, a cell and bidders inside this process, on the node's event loop and on loopback sockets. Their transport
 * is isolated, so they cannot exchange a message with any node of the real cluster.
 */
final class WarmUpCluster implements AutoCloseable {
    static final Address ANY_LOOPBACK_PORT = new Address("127.0.0.1", 0);
    static final Duration TIMEOUT = Duration.ofSeconds(20);
    static final Timeouts TIMEOUTS = new Timeouts(TIMEOUT, TIMEOUT, TIMEOUT);

    /** Long enough for interpreted code on a busy machine to bid. */
    static final Duration DEADLINE = Duration.ofMillis(500);

    private static final int EMBEDDED_WITNESS_COUNT = 3;

    private final NodeContext nodeContext;
    private final Transport transport;
    private final MemoryWallet wallet;
    private final ServerSocket peerSocket;
    private final Address peerAddress;

    /** Bound, but not listening. It stands for a dead replica, whose redials would otherwise deoptimize the transport. */
    private final Socket refusingSocket = new Socket();

    private final NodeContext gatewayContext;
    private final CellNode cell;
    private final List<BidderNode> bidders = new ArrayList<>();

    WarmUpCluster(
            NodeContext nodeContext,
            List<Campaign> campaigns,
            Durability durability,
            Duration deadline,
            boolean embedsBidder,
            @Nullable PricerJar pricerJar,
            BiFunction<Executor, LogListener, ReceiptLog> logFactory)
            throws IOException {
        this.nodeContext = nodeContext;
        refusingSocket.bind(ANY_LOOPBACK_PORT.resolve());
        transport = nodeContext.transport().createIsolatedTransport();
        wallet = new MemoryWallet(nodeContext.loop(), TIMEOUTS, campaigns);
        peerSocket = transport.listen(
                ANY_LOOPBACK_PORT,
                Role.GATEWAY.name(),
                Map.of(
                        WalletConnection.SERVICE,
                        wallet::createListener,
                        StreamConnection.SERVICE,
                        () -> getCell().createStreamListener()));
        peerAddress = new Address(ANY_LOOPBACK_PORT.host(), peerSocket.getPort());
        var terms = new LeaseTerms(
                createIdentity(Role.GATEWAY, peerAddress), durability, GrantMode.MEMORY, WitnessPolicy.DEFAULT);
        gatewayContext = createContext();
        cell = new CellNode(
                gatewayContext,
                new CellConfig(terms, deadline, TIMEOUTS),
                logFactory,
                embedsBidder ? new IndexMatcher(/* tieSeed= */ 1) : null);
        cell.joinCluster();
        // Two standalone bidders are the witness of each other.
        int bidderCount = embedsBidder ? EMBEDDED_WITNESS_COUNT : 2;
        for (int index = 0; index < bidderCount; index++) {
            String name = "bidder-" + index;
            bidders.add(new BidderNode(
                    createContext(),
                    ANY_LOOPBACK_PORT,
                    port -> new NodeInfo(
                            Role.BIDDER,
                            name,
                            port,
                            name,
                            "",
                            new Address(ANY_LOOPBACK_PORT.host(), port).toString(),
                            ""),
                    TIMEOUTS,
                    // One instance of a model suffices, so the others are only witnesses.
                    index == 0 ? pricerJar : null));
        }
        if (pricerJar != null) {
            wallet.setPricer(bidders.getFirst().getPricerName());
        }
        bidders.forEach(BidderNode::joinCluster);
    }

    void editCampaign(int editNumber) {
        wallet.editCampaign(editNumber);
    }

    CellNode getCell() {
        return cell;
    }

    NodeContext getGatewayContext() {
        return gatewayContext;
    }

    /** Returns a context whose metrics and events reach no operator. */
    private NodeContext createContext() {
        return new NodeContext(
                nodeContext.loop(),
                transport,
                List.of(peerAddress, new Address(ANY_LOOPBACK_PORT.host(), refusingSocket.getLocalPort())),
                new PrometheusRegistry(),
                (_, _) -> {},
                new TokenRequester(nodeContext.loop(), new NodeTokens()));
    }

    @Override
    public void close() throws IOException {
        bidders.forEach(BidderNode::close);
        cell.close();
        wallet.stopPolling();
        peerSocket.close();
        refusingSocket.close();
    }

    static NodeInfo createIdentity(Role role, Address peerAddress) {
        return new NodeInfo(role, role.name(), 1, role.name(), "", peerAddress.toString(), "");
    }
}
