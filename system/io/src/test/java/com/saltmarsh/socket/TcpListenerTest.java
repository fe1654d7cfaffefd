package com.saltmarsh.socket;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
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
        }
    }

    @Test
    void loopWithoutConnectionsSleepsAndDoesNotTakeThatForAStall() throws Exception {
        var arrivals = new LinkedBlockingQueue<Long>();
        var targets = loops.stream()
                .map(loop -> new TcpListener.Target(loop, socket -> {
                    socket.setListener(new InputListener((_, arrivalNanos) -> arrivals.add(arrivalNanos)));
                    accepted.add(new Accepted(loop, socket));
                }))
                .toList();
        try (var listener = new TcpListener(new Address("127.0.0.1", 0), null, targets)) {
            Accepted first = openConnections(listener, 1).getFirst();
            assertThat(first.loop()).isNotSameAs(loops.getFirst());
            first.loop().submit(first.socket()::close).get(30, SECONDS);
            long idleNanos = System.nanoTime();
            long switchCount = countSleeps(first.loop());
            Thread.sleep(500);
            assertThat(countSleeps(first.loop()) - switchCount).isLessThan(10);

            for (EventLoop _ : loops) {
                callers.add(new Socket(InetAddress.ofLiteral("127.0.0.1"), listener.getPort()));
                callers.getLast().getOutputStream().write(0);
                assertThat(arrivals.poll(30, SECONDS) - idleNanos).isGreaterThan(StallDetector.TICK_NANOS);
            }
        }
    }

    @AfterEach
    void closeLoopsAndCallers() throws IOException {
        loops.forEach(loop -> loop.shutdownGracefully(0, 0, SECONDS));
        for (Socket caller : callers) {
            caller.close();
        }
    }

    private static long countSleeps(EventLoop loop) throws Exception {
        String status = loop.submit(() -> Files.readString(Path.of("/proc/thread-self/status")))
                .get(30, SECONDS);
        return Long.parseLong(status.replaceFirst("(?s).*\nvoluntary_ctxt_switches:\\s*(\\d+).*", "$1"));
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
