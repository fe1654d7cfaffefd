package com.saltmarsh.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.security.ClusterTls;
import com.saltmarsh.security.SecretsDirectory;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class DescriptorReuseTest {
    private static final Service ECHO = new Service("echo");
    /** A new socket gets the lowest free descriptor, and earlier tests can have left gaps. */
    private static final int CONNECTION_COUNT = 8;

    private final EventLoop loop = EventLoops.createLoop("test");
    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

    @AfterEach
    void stopLoop() {
        loop.shutdownGracefully();
    }

    @Test
    void newConnectionGetsNoEventOfASocketThatClosedInTheSameIteration(@TempDir Path directory) throws Exception {
        SecretsDirectory.initialize(directory);
        var transport = new Transport(loop, ClusterTls.load(directory));
        try (ServerSocket server = transport.listen(
                        new Address("127.0.0.1", 0), "server", Map.of(ECHO, () -> FramedConnection::send));
                var plainServer = new java.net.ServerSocket(0, 2, InetAddress.getLoopbackAddress())) {
            List<Channel> channels = new CopyOnWriteArrayList<>();
            for (int count = 0; count < 2; count++) {
                channels.add(connectChannel(plainServer.getLocalSocketAddress(), () -> {
                    channels.forEach(Channel::close);
                    openConnections(transport, new Address("127.0.0.1", server.getPort()));
                }));
            }
            try (Socket first = plainServer.accept();
                    Socket second = plainServer.accept()) {
                // Writing on the loop makes both channels readable in one batch of events.
                loop.submit(() -> {
                            first.getOutputStream().write(1);
                            second.getOutputStream().write(1);
                            return true;
                        })
                        .sync();

                for (int count = 0; count < CONNECTION_COUNT; count++) {
                    assertThat(events.take()).isEqualTo("frame");
                }
            }
        }
    }

    private Channel connectChannel(SocketAddress address, Runnable readListener) throws InterruptedException {
        ChannelFactory<Channel> factory = EventLoops::createClientChannel;
        return new Bootstrap()
                .group(loop)
                .channelFactory(factory)
                .handler(new SimpleChannelInboundHandler<Object>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, Object message) {
                        readListener.run();
                    }
                })
                .connect(address)
                .sync()
                .channel();
    }

    private void openConnections(Transport transport, Address address) {
        for (int count = 0; count < CONNECTION_COUNT; count++) {
            FramedConnection connection = transport.connect(Addressee.ofSeed(address), ECHO, new ConnectionListener() {
                @Override
                public void onFrame(FramedConnection source, byte[] bytes, int offset, int length) {
                    events.add("frame");
                }

                @Override
                public void onClose(FramedConnection source) {
                    events.add("close");
                }
            });
            connection.send(new byte[100_000]);
            connection.flush();
        }
    }
}
