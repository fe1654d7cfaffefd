package com.saltmarsh.node.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.admin.NodeTokens;
import com.saltmarsh.node.SystemClock;
import com.saltmarsh.node.WalletConnection;
import com.saltmarsh.process.LoopbackPorts;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.AdminCommand.PutCampaigns;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.Message.CatalogDelta;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.raft.RaftBootstrap;
import com.saltmarsh.raft.RaftConfig;
import com.saltmarsh.raft.RaftTransport;
import com.saltmarsh.security.ClusterTls;
import com.saltmarsh.security.SecretsDirectory;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.Addressee;
import com.saltmarsh.transport.EventLoops;
import com.saltmarsh.transport.Transport;
import io.netty.channel.EventLoop;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ReplicatedWalletTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @TempDir
    Path directory;

    private final EventLoop loop = EventLoops.createLoop("test");
    private final Map<ReplicatedWallet, RaftTransport> transportsByWallet = new HashMap<>();
    private final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
    private ClusterTls tls;
    private List<String> addresses;

    @BeforeEach
    void formatFirstOfTwoReplicas() throws Exception {
        SecretsDirectory.initialize(directory.resolve("secrets"));
        tls = ClusterTls.load(directory.resolve("secrets"));
        int port = LoopbackPorts.reserveRange();
        addresses = List.of("127.0.0.1:" + port, "127.0.0.1:" + (port + 1));
        var ledger = new Ledger(LedgerSnapshot.createEmpty());
        var definition = new CampaignDefinition("campaign", 1, 1, Long.MAX_VALUE, new byte[0], new byte[0]);
        ledger.applyCommand(
                1,
                1,
                new PutCampaigns(
                        0, 0, List.of(new CampaignChange(definition, 1, CampaignChange.ANY_VERSION)), "test", 0));
        RaftBootstrap.formatWithSnapshot(
                directory.resolve("wallet-0"),
                addresses,
                output -> StorageFormat.SNAPSHOT_CODEC.write(ledger.captureSnapshot(), output),
                List.of());
    }

    @AfterEach
    void stopReplicas() {
        transportsByWallet.keySet().forEach(wallet -> wallet.getLog().close());
        transportsByWallet.values().forEach(RaftTransport::close);
        loop.shutdownGracefully();
    }

    @Test
    void readsLeaderLedgerOnlyOnLeaderWithQuorum() throws Exception {
        List<ReplicatedWallet> wallets = List.of(startWallet(0), startWallet(1));
        List<ReplicatedWallet> leaders;
        do {
            wallets.forEach(wallet -> wallet.requestReadBarrier(TIMEOUT).join());
            leaders = wallets.stream()
                    .filter(wallet -> wallet.readLeaderLedger().isPresent())
                    .toList();
        } while (leaders.size() != 1 && !Thread.interrupted());
        ReplicatedWallet leader = leaders.getFirst();
        transportsByWallet.get(leader).close();
        assertThat(leader.readLeaderLedger()).isEmpty();
    }

    @Test
    void refusesNameOfAnotherMember() throws Exception {
        ReplicatedWallet first = startWallet(0);
        ReplicatedWallet second = startWallet(1);
        assertThat(registerNode(first, "replaced:1")).isInstanceOf(CommandResult.Applied.class);
        assertThat(registerNode(first, "wallet-0:1")).isInstanceOf(CommandResult.Applied.class);
        while (second.getLog().listMembers().size() < 2) {
            second.requestReadBarrier(TIMEOUT).join();
        }
        assertThat(registerNode(second, "wallet-1:1")).isInstanceOf(CommandResult.Refused.class);
        assertThat(registerNode(first, "wallet-0:1")).isInstanceOf(CommandResult.Applied.class);
    }

    @Test
    void announcesMemberThatHasNotRegistered() throws Exception {
        connectPeer(startWallet(0));
        startWallet(1);
        List<String> announced;
        do {
            announced = takeMessage(Message.ReplicaList.class).peerAddresses();
        } while (announced.size() < 2);
        assertThat(announced).containsExactly("wallet-0:1", "wallet-1:1");
    }

    @Test
    void servesCatalogOnlyAfterFirstQuorum() throws Exception {
        ReplicatedWallet wallet = startWallet(0);
        WalletConnection connection = connectPeer(wallet);
        loop.execute(() -> connection.send(new Message.CatalogRequest(0, 0)));
        // A delta would follow the first reply, in the same iteration of the replica's loop.
        for (int count = 0; count < 3; count++) {
            loop.execute(() -> connection.send(new Message.LatencyProbe(0, false)));
            for (Message message = messages.take();
                    !(message instanceof Message.LatencyReply);
                    message = messages.take()) {
                assertThat(message).isNotInstanceOf(CatalogDelta.class);
            }
        }

        startWallet(1);
        wallet.requestReadBarrier(TIMEOUT).join();
        loop.execute(() -> connection.send(new Message.CatalogRequest(0, 0)));
        assertThat(takeMessage(CatalogDelta.class).getEntries()).hasSize(1);
    }

    private static CommandResult registerNode(ReplicatedWallet wallet, String peerAddress) {
        return wallet.registerNode(
                        new NodeInfo(NodeInfo.Role.WALLET, "same-name", 1, "host", "", peerAddress, ""), TIMEOUT)
                .join();
    }

    private ReplicatedWallet startWallet(int index) throws IOException {
        String host = "wallet-" + index;
        var config = new RaftConfig(
                "same-name",
                addresses.get(index),
                host + ":1",
                addresses,
                Files.createDirectories(directory.resolve(host)),
                500,
                3_600);
        var transport = new RaftTransport(tls);
        var wallet = new ReplicatedWallet(
                config, transport, Timeouts.DEFAULT, new SystemClock(), new PrometheusRegistry(), new NodeTokens());
        transportsByWallet.put(wallet, transport);
        wallet.getLog().start(Address.parse(config.address()));
        return wallet;
    }

    private WalletConnection connectPeer(ReplicatedWallet wallet) throws Exception {
        var transport = new Transport(loop, tls);
        int port = transport
                .listen(
                        new Address("127.0.0.1", 0),
                        "wallet",
                        Map.of(WalletConnection.SERVICE, wallet::createPeerListener))
                .getPort();
        var connection = new WalletConnection(Runnable::run, new WalletConnection.Handler() {
            @Override
            public void onMessage(WalletConnection source, Message message) {
                messages.add(message);
            }

            @Override
            public void onClosed(WalletConnection source) {}
        });
        transport.connect(Addressee.ofSeed(new Address("127.0.0.1", port)), WalletConnection.SERVICE, connection);
        takeMessage(Message.ReplicaIdentity.class);
        return connection;
    }

    private <T extends Message> T takeMessage(Class<T> type) throws InterruptedException {
        Message message = messages.take();
        return type.isInstance(message) ? type.cast(message) : takeMessage(type);
    }
}
