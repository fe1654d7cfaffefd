package com.saltmarsh.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.message.CellMessage.GrantBatch;
import com.saltmarsh.protocol.message.CellMessage.GrantRequest;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.security.ClusterTls;
import com.saltmarsh.security.SecretsDirectory;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.Addressee;
import com.saltmarsh.transport.EventLoops;
import com.saltmarsh.transport.Transport;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WalletConnectionTest {
    private static final class RecordingHandler implements WalletConnection.Handler {
        final CompletableFuture<WalletConnection> connected = new CompletableFuture<>();
        final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();

        @Override
        public void onConnected(WalletConnection connection) {
            connected.complete(connection);
        }

        @Override
        public void onMessage(WalletConnection connection, Message message) {
            messages.add(message);
        }

        @Override
        public void onClosed(WalletConnection connection) {}
    }

    @Test
    void keepsIdleConnectionOpenWithRarePingsInLargeFleet(@TempDir Path secrets) throws Exception {
        SecretsDirectory.initialize(secrets);
        var loop = EventLoops.createLoop("test");
        var transport = new Transport(loop, ClusterTls.load(secrets));
        var wallet = new RecordingHandler();
        var bidder = new RecordingHandler();
        try (var socket = transport.listen(
                new Address("127.0.0.1", 0),
                "wallet",
                Map.of(WalletConnection.SERVICE, () -> new WalletConnection(loop, wallet, () -> 8000)))) {
            transport.connect(
                    Addressee.ofSeed(new Address("127.0.0.1", socket.getPort())),
                    WalletConnection.SERVICE,
                    new WalletConnection(Runnable::run, bidder));
            WalletConnection connection = bidder.connected.get(30, TimeUnit.SECONDS);
            Thread.sleep(3500); // Longer than the timeout of a small fleet, and shorter than this ping interval.
            assertThat(connection.getOverdueNanos()).isZero();
            connection.send(new Message.ProbeReply());
            assertThat(wallet.messages.poll(30, TimeUnit.SECONDS)).isEqualTo(new Message.ProbeReply());
        } finally {
            loop.shutdownGracefully();
        }
    }

    @Test
    void refusesOnlyTheGrantBatchThatTimedOutInTheQueue(@TempDir Path secrets) throws Exception {
        SecretsDirectory.initialize(secrets);
        var loop = EventLoops.createLoop("test");
        var transport = new Transport(loop, ClusterTls.load(secrets));
        var wallet = new RecordingHandler();
        var cell = new RecordingHandler();
        var slowExecutor = CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS, loop);

        try (var socket = transport.listen(
                new Address("127.0.0.1", 0),
                "wallet",
                Map.of(WalletConnection.SERVICE, () -> new WalletConnection(slowExecutor, wallet)))) {
            transport.connect(
                    Addressee.ofSeed(new Address("127.0.0.1", socket.getPort())),
                    WalletConnection.SERVICE,
                    new WalletConnection(Runnable::run, cell));
            WalletConnection connection = cell.connected.get(30, TimeUnit.SECONDS);
            var prices = new Amounts();
            prices.add(0, 1000);
            List<GrantRequest> requests = List.of(new GrantRequest(2, 0, prices));
            connection.send(new GrantBatch(1, TimeUnit.MILLISECONDS.toNanos(10), requests));
            connection.send(new GrantBatch(1, TimeUnit.MINUTES.toNanos(1), requests));

            for (String expectedPrices : List.of("[]", "[0=1000]")) {
                var batch = (GrantBatch) wallet.messages.poll(30, TimeUnit.SECONDS);
                assertThat(batch.requests())
                        .singleElement()
                        .satisfies(request -> assertThat(request.prices()).hasToString(expectedPrices));
            }
        } finally {
            loop.shutdownGracefully();
        }
    }
}
