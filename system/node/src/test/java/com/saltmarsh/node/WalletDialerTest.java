package com.saltmarsh.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.admin.NodeTokens;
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
import com.saltmarsh.transport.ServerIdentity;
import com.saltmarsh.transport.ServerSocket;
import com.saltmarsh.transport.Transport;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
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
        Address leaderAddress = serveReplica(transport, new ReplicaHandler(leader, leaderMessage::complete));
        WalletReplica follower = createReplica();
        follower.applyCommand(
                1,
                1,
                new RegisterNode(
                        new NodeInfo(NodeInfo.Role.WALLET, "leader", 1, "a", "", leaderAddress.toString(), "")));
        follower.applyCommand(
                2, 1, new RegisterNode(new NodeInfo(NodeInfo.Role.WALLET, "invalid", 1, "c", "", ":7401", "")));
        Address followerAddress = serveReplica(transport, new ReplicaHandler(follower, _ -> {}));

        var context = new NodeContext(
                loop,
                transport,
                List.of(followerAddress),
                new PrometheusRegistry(),
                (_, _) -> {},
                new TokenRequester(loop, new NodeTokens()));
        try (var bidder = createBidder(context)) {
            bidder.joinCluster();
            assertThat(leaderMessage.get(30, TimeUnit.SECONDS)).isInstanceOf(BidderStatus.class);
        } finally {
            loop.shutdownGracefully();
        }
    }

    @Test
    void usesOneConnectionToAReplicaWithTwoAddressesAndTheOtherAfterItsFailure(@TempDir Path secrets) throws Exception {
        SecretsDirectory.initialize(secrets);
        var loop = EventLoops.createLoop("test");
        var transport = new Transport(loop, ClusterTls.load(secrets));
        WalletReplica leader = createReplica();
        leader.onLeaderStart(1);
        var advertisedEvents = new LinkedBlockingQueue<String>();
        var aliasConnections = new LinkedBlockingQueue<WalletConnection>();
        var isAliasDown = new AtomicBoolean();
        Address advertised = serveReplica(transport, new ReplicaHandler(leader, _ -> advertisedEvents.add("message")) {
            @Override
            public void onClosed(WalletConnection connection) {
                super.onClosed(connection);
                advertisedEvents.add("closed");
            }
        });
        Address alias = serveReplica(transport, new ReplicaHandler(leader, _ -> {}) {
            @Override
            public void onConnected(WalletConnection connection) {
                if (isAliasDown.get()) {
                    connection.close();
                } else {
                    aliasConnections.add(connection);
                    super.onConnected(connection);
                }
            }
        });
        leader.applyCommand(
                1,
                1,
                new RegisterNode(new NodeInfo(NodeInfo.Role.WALLET, "leader", 1, "a", "", advertised.toString(), "")));

        var context = new NodeContext(
                loop,
                transport,
                List.of(alias),
                new PrometheusRegistry(),
                (_, _) -> {},
                new TokenRequester(loop, new NodeTokens()));
        try (var bidder = createBidder(context)) {
            bidder.joinCluster();
            assertThat(advertisedEvents.poll(30, TimeUnit.SECONDS)).isEqualTo("closed");

            isAliasDown.set(true);
            loop.execute(() -> aliasConnections.forEach(WalletConnection::close));
            assertThat(advertisedEvents.poll(30, TimeUnit.SECONDS)).isEqualTo("message");
        } finally {
            loop.shutdownGracefully();
        }
    }

    @Test
    void redialsAnnouncedSeedThatReachedAnotherReplica(@TempDir Path secrets) throws Exception {
        SecretsDirectory.initialize(secrets);
        var loop = EventLoops.createLoop("test");
        var transport = new Transport(loop, ClusterTls.load(secrets));
        WalletReplica follower = createReplica();
        var isFollowerConnected = new CompletableFuture<Boolean>();
        var followerHandler = new ReplicaHandler(follower, _ -> {}) {
            @Override
            public void onConnected(WalletConnection connection) {
                super.onConnected(connection);
                isFollowerConnected.complete(true);
            }
        };
        Address followerAddress = serveReplica(transport, followerHandler);
        // The leader's address leads to the follower at first, as after an outdated name lookup.
        ServerSocket misdirectedSocket = transport.listen(
                new Address("127.0.0.1", 0),
                _ -> new ServerIdentity("follower", followerAddress.toString()),
                Map.of(WalletConnection.SERVICE, () -> new WalletConnection(Runnable::run, followerHandler)));
        var leaderAddress = new Address("127.0.0.1", misdirectedSocket.getPort());
        follower.applyCommand(
                1,
                1,
                new RegisterNode(
                        new NodeInfo(NodeInfo.Role.WALLET, "leader", 1, "a", "", leaderAddress.toString(), "")));
        follower.applyCommand(
                2,
                1,
                new RegisterNode(
                        new NodeInfo(NodeInfo.Role.WALLET, "follower", 1, "c", "", followerAddress.toString(), "")));
        WalletReplica leader = createReplica();
        leader.onLeaderStart(1);
        var leaderMessage = new CompletableFuture<Message>();
        var leaderHandler = new ReplicaHandler(leader, leaderMessage::complete);

        var context = new NodeContext(
                loop,
                transport,
                List.of(leaderAddress),
                new PrometheusRegistry(),
                (_, _) -> {},
                new TokenRequester(loop, new NodeTokens()));
        try (var bidder = createBidder(context)) {
            bidder.joinCluster();
            assertThat(isFollowerConnected.get(30, TimeUnit.SECONDS)).isTrue();
            misdirectedSocket.stopAccepting();
            transport.listen(
                    leaderAddress,
                    "leader",
                    Map.of(WalletConnection.SERVICE, () -> new WalletConnection(Runnable::run, leaderHandler)));

            assertThat(leaderMessage).succeedsWithin(30, TimeUnit.SECONDS);
        } finally {
            loop.shutdownGracefully();
        }
    }

    private static BidderNode createBidder(NodeContext context) throws IOException {
        return new BidderNode(
                context,
                new Address("127.0.0.1", 0),
                _ -> new NodeInfo(NodeInfo.Role.BIDDER, "bidder", 1, "b", "", "", ""),
                Timeouts.DEFAULT,
                /* pricerJar= */ null);
    }

    private static WalletReplica createReplica() {
        return new WalletReplica(Timeouts.DEFAULT, new SystemClock(), (_, _) -> {}, (_, _) -> {});
    }

    private static class ReplicaHandler implements WalletConnection.Handler {
        private final WalletReplica replica;
        private final Consumer<Message> listener;

        ReplicaHandler(WalletReplica replica, Consumer<Message> listener) {
            this.replica = replica;
            this.listener = listener;
        }

        @Override
        public void onConnected(WalletConnection connection) {
            connection.send(new Message.ReplicaIdentity(System.identityHashCode(replica)));
            replica.onConnected(connection);
        }

        @Override
        public void onMessage(WalletConnection connection, Message message) {
            listener.accept(message);
        }

        @Override
        public void onClosed(WalletConnection connection) {
            replica.onClosed(connection);
        }
    }

    private static Address serveReplica(Transport transport, ReplicaHandler handler) throws IOException {
        return new Address(
                "127.0.0.1",
                transport
                        .listen(
                                new Address("127.0.0.1", 0),
                                "wallet",
                                Map.of(WalletConnection.SERVICE, () -> new WalletConnection(Runnable::run, handler)))
                        .getPort());
    }
}
