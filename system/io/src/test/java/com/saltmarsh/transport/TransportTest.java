package com.saltmarsh.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.security.ClusterTls;
import com.saltmarsh.security.SecretsDirectory;
import com.saltmarsh.wire.ClusterVersion;
import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import com.saltmarsh.wire.Since;
import com.saltmarsh.wire.VersionRange;
import com.saltmarsh.wire.WireWriter;
import io.netty.channel.EventLoopGroup;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class TransportTest {
    private static final Service ECHO = new Service("echo");

    @TempDir
    Path directory;

    private final EventLoopGroup group = EventLoops.createGroup("test", 2);
    private final RecordingListener client = new RecordingListener();
    private Transport transport;
    private ServerSocket server;
    private Addressee addressee;

    @BeforeEach
    void startServer() throws Exception {
        SecretsDirectory.initialize(directory);
        transport = new Transport(group, ClusterTls.load(directory));
        server = transport.listen(new Address("127.0.0.1", 0), "server", Map.of(ECHO, () -> FramedConnection::send));
        addressee = Addressee.ofNode("server", "127.0.0.1:" + server.getPort());
    }

    @AfterEach
    void stopServer() {
        server.close();
        group.shutdownGracefully();
    }

    @Test
    void deliversFramesInOrderFromBeforeTheHandshake() throws Exception {
        var random = new Random(1);
        List<byte[]> frames = IntStream.concat(IntStream.of(0, 1, 20 << 20, 0), random.ints(500, 0, 40_000))
                .mapToObj(byte[]::new)
                .toList();
        frames.forEach(random::nextBytes);
        FramedConnection connection = transport.connect(addressee, ECHO, client);
        frames.forEach(connection::send);
        for (byte[] frame : frames) {
            assertThat(client.frames.take()).isEqualTo(frame);
        }
        server.close();
        assertThat(client.closed.get().isClosed()).isTrue();
    }

    @Test
    void refusesClientWithoutCommonVersion() throws Exception {
        int newerVersion = ClusterVersion.SUPPORTED.newest() + 1;
        new Transport(group, ClusterTls.load(directory), () -> new VersionRange(newerVersion, newerVersion))
                .connect(addressee, ECHO, client)
                .send(new byte[1]);
        assertNeverOpened();
    }

    public record Note(@Since(1000) String text) {}

    @Test
    void writesInTheNewestCommonVersionAndClosesForANewerValue() throws Exception {
        Codec<Note> codec = Codecs.deriveCodec(Note.class);
        FramedConnection connection = new Transport(group, ClusterTls.load(directory), () -> new VersionRange(1, 1000))
                .connect(addressee, ECHO, client);
        connection.sendValue(codec, new Note(""), new WireWriter());
        assertThat(client.frames.take()).containsExactly(ClusterVersion.SUPPORTED.oldest());

        connection.sendValue(codec, new Note(""), new WireWriter());
        assertThat(client.frames.take()).containsExactly(ClusterVersion.SUPPORTED.newest());

        connection.sendValue(codec, new Note("new"), new WireWriter());
        client.closed.get();
        assertThat(client.frames).isEmpty();
    }

    @Test
    void deliversNoFrameToAnotherNodeThanTheAddressee() throws Exception {
        var serverListener = new RecordingListener();
        try (var other = transport.listen(new Address("127.0.0.1", 0), "other", Map.of(ECHO, () -> serverListener))) {
            String address = "127.0.0.1:" + other.getPort();
            transport.connect(Addressee.ofNode("server", address), ECHO, client).send(new byte[1]);

            assertNeverOpened();
            assertThat(serverListener.wasOpened).isFalse();
            assertThat(serverListener.frames).isEmpty();
        }
    }

    @Test
    void refusesAddressThatTheServerDoesNotAdvertiseAndNamesTheServer() throws Exception {
        transport.connect(Addressee.ofAdvertisedAddress("localhost:" + server.getPort()), ECHO, client);

        assertNeverOpened();
        assertThat(client.closed.get().findServerIdentity())
                .contains(new ServerIdentity("server", addressee.address()));
    }

    @Test
    void acceptsAdvertisedAddressAndAnySeed() throws Exception {
        for (Addressee accepted : List.of(
                Addressee.ofAdvertisedAddress(addressee.address()),
                Addressee.ofSeed(new Address("localhost", server.getPort())))) {
            transport.connect(accepted, ECHO, client).send(new byte[1]);
            assertThat(client.frames.take()).hasSize(1);
        }
    }

    @Test
    void refusesCertificateOfAnotherCluster() throws Exception {
        Path otherDirectory = directory.resolve("other");
        SecretsDirectory.initialize(otherDirectory);
        // The client trusts both authorities, so only the server can refuse the handshake.
        Files.write(
                otherDirectory.resolve("ca.pem"),
                Files.readAllBytes(directory.resolve("ca.pem")),
                StandardOpenOption.APPEND);
        new Transport(group, ClusterTls.load(otherDirectory))
                .connect(addressee, ECHO, client)
                .send(new byte[1]);
        assertNeverOpened();
    }

    @Test
    void refusesIsolatedTransport() throws Exception {
        transport.createIsolatedTransport().connect(addressee, ECHO, client).send(new byte[1]);
        assertNeverOpened();
    }

    @Test
    void reportsFailedConnectAsClose() throws Exception {
        server.close();
        transport.connect(addressee, ECHO, client);
        assertNeverOpened();
    }

    @Test
    void reportsInvalidAddressAsClose() throws Exception {
        transport.connect(Addressee.ofAdvertisedAddress("[[::1]]:7411"), ECHO, client);
        assertNeverOpened();
    }

    @Test
    void closesWhenServerIsSilentAfterTlsHandshake() throws Exception {
        var context = ClusterTls.load(directory).serverContext();
        try (var silentServer = ServerSocket.bind(
                group,
                new Address("127.0.0.1", 0),
                channel -> channel.pipeline().addLast(context.newHandler(channel.alloc())))) {
            transport.connect(Addressee.ofSeed(new Address("127.0.0.1", silentServer.getPort())), ECHO, client);
            assertNeverOpened();
        }
    }

    @Test
    void closesWhenPendingBytesExceedLimit() throws Exception {
        FramedConnection connection = transport.connect(addressee, ECHO.withMaxPendingBytes(1000), client);
        connection.getEventLoop().execute(() -> IntStream.range(0, 3).forEach(_ -> connection.send(new byte[600])));
        assertThat(client.closed.get().isClosed()).isTrue();
    }

    private void assertNeverOpened() throws Exception {
        client.closed.get();
        assertThat(client.wasOpened).isFalse();
        assertThat(client.frames).isEmpty();
    }

    private static final class RecordingListener implements ConnectionListener {
        final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
        final CompletableFuture<FramedConnection> closed = new CompletableFuture<>();
        volatile boolean wasOpened;

        @Override
        public void onOpen(FramedConnection connection) {
            wasOpened = true;
        }

        @Override
        public void onFrame(FramedConnection connection, byte[] bytes, int offset, int length) {
            frames.add(Arrays.copyOfRange(bytes, offset, offset + length));
        }

        @Override
        public void onClose(FramedConnection connection) {
            closed.complete(connection);
        }
    }
}
