package com.saltmarsh.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.node.bidder.BidderNode;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.ledger.AdminCommand.RegisterNode;
import com.saltmarsh.protocol.message.BidderMessage.BidderStatus;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.wallet.WalletReplica;
import com.saltmarsh.security.ClusterTls;
import com.saltmarsh.security.SecretsDirectory;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.EventLoops;
import com.saltmarsh.transport.Transport;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WalletDialerTest {
    @Test
    void findsLeaderFromTheAddressOfOneFollower(@TempDir Path secrets) throws Exception {
        SecretsDirectory.initialize(secrets);
        var loop = EventLoops.createLoop("test");
        var transport = new Transport(loop, ClusterTls.load(secrets));
        var leaderMessage = new CompletableFuture<Message>();
        WalletReplica leader = createReplica();
        leader.onLeaderStart(1);
        Address leaderAddress = serveReplica(transport, leader, leaderMessage);
        WalletReplica follower = createReplica();
        follower.applyCommand(
                1,
                1,
                new RegisterNode(
                        new NodeInfo(NodeInfo.Role.WALLET, "leader", 1, "a", "", leaderAddress.toString(), "")));
        Address followerAddress = serveReplica(transport, follower, new CompletableFuture<>());

        var context = new NodeContext(
                loop, transport, List.of(followerAddress), new PrometheusRegistry(), (_, _) -> {}, _ -> {});
        try (var bidder = new BidderNode(
                context,
                new Address("127.0.0.1", 0),
                _ -> new NodeInfo(NodeInfo.Role.BIDDER, "bidder", 1, "b", "", "", ""),
                Timeouts.DEFAULT)) {
            bidder.joinCluster();
            assertThat(leaderMessage.get(30, TimeUnit.SECONDS)).isInstanceOf(BidderStatus.class);
        } finally {
            loop.shutdownGracefully();
        }
    }

    private static WalletReplica createReplica() {
        return new WalletReplica(Timeouts.DEFAULT, new SystemClock(), (_, _) -> {}, (_, _) -> {});
    }

    private static Address serveReplica(
            Transport transport, WalletReplica replica, CompletableFuture<Message> firstMessage) throws IOException {
        var handler = new WalletConnection.Handler() {
            @Override
            public void onConnected(WalletConnection connection) {
                replica.onConnected(connection);
            }

            @Override
            public void onMessage(WalletConnection connection, Message message) {
                firstMessage.complete(message);
            }

            @Override
            public void onClosed(WalletConnection connection) {
                replica.onClosed(connection);
            }
        };
        return new Address(
                "127.0.0.1",
                transport
                        .listen(
                                new Address("127.0.0.1", 0),
                                Map.of(WalletConnection.SERVICE, () -> new WalletConnection(Runnable::run, handler)))
                        .getPort());
    }
}
