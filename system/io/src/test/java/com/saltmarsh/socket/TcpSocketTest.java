package com.saltmarsh.socket;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TcpSocketTest {
    @Test
    void closesWhenOutputEndsAfterResetThatEpollHasNotReported() throws Exception {
        EventLoop loop = EventLoops.createLoop("test");
        var accepted = new CompletableFuture<DuplexSocket>();
        try (var listener = new TcpListener(loop, new Address("127.0.0.1", 0), null, accepted::complete);
                var caller = new Socket(InetAddress.ofLiteral("127.0.0.1"), listener.getPort())) {
            var socket = (TcpSocket) accepted.get(30, TimeUnit.SECONDS);

            int connectionCount = loop.submit(() -> {
                        resetConnection(caller, socket);
                        socket.endOutput();
                        return listener.getConnectionCount();
                    })
                    .get(30, TimeUnit.SECONDS);

            assertThat(connectionCount).isZero();
        } finally {
            var _ = loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        }
    }

    private static void resetConnection(Socket caller, TcpSocket socket) throws Exception {
        caller.setSoLinger(true, 0);
        caller.close();
        while (((io.netty.channel.unix.Socket) socket.fd()).getSoError() == 0) {
            Thread.sleep(1);
        }
    }
}
