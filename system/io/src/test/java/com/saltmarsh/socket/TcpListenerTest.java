package com.saltmarsh.socket;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TcpListenerTest {
    private record Accepted(EventLoop loop, DuplexSocket socket) {}

    private final List<EventLoop> loops =
            Stream.generate(() -> EventLoops.createLoop("test")).limit(3).toList();
    private final BlockingQueue<Accepted> accepted = new LinkedBlockingQueue<>();
    private final List<Socket> callers = new ArrayList<>();

    @Test
    void givesEachConnectionToTheLoopThatHasTheFewest() throws Exception {
        var targets = loops.stream()
                .map(loop -> new TcpListener.Target(loop, socket -> accepted.add(new Accepted(loop, socket))))
                .toList();
        try (var listener = new TcpListener(new Address("127.0.0.1", 0), null, targets)) {
            List<Accepted> connections = openConnections(listener, 9);
            for (EventLoop loop : loops) {
                assertThat(connections)
                        .filteredOn(connection -> connection.loop().equals(loop))
                        .hasSize(3);
            }

            EventLoop emptiedLoop = loops.getLast();
            for (Accepted connection : connections) {
                if (connection.loop().equals(emptiedLoop)) {
                    emptiedLoop.submit(connection.socket()::close).get(30, SECONDS);
                }
            }

            assertThat(openConnections(listener, 3)).extracting(Accepted::loop).containsOnly(emptiedLoop);
            assertThat(listener.getConnectionCount()).isEqualTo(9);
        } finally {
            loops.forEach(loop -> loop.shutdownGracefully(0, 0, SECONDS));
            for (Socket caller : callers) {
                caller.close();
            }
        }
    }

    private List<Accepted> openConnections(TcpListener listener, int count) throws Exception {
        List<Accepted> connections = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            callers.add(new Socket(InetAddress.ofLiteral("127.0.0.1"), listener.getPort()));
            connections.add(accepted.poll(30, SECONDS));
        }
        return connections;
    }
}
