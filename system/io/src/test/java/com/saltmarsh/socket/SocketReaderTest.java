package com.saltmarsh.socket;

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
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SocketReaderTest {
    private static final int SOCKET_COUNT = 4 * SocketReader.NEWEST_READ_PERIOD;

    private final BlockingQueue<Integer> inputs = new LinkedBlockingQueue<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(60)
    void readsTheNewestSocketEarlyOnlyInALastingBacklog(boolean hasLastingBacklog) throws Exception {
        EventLoop loop = EventLoops.createLoop("test");
        var accepts = new Semaphore(0);
        List<Socket> callers = new ArrayList<>();
        var target = new TcpListener.Target(
                loop,
                socket -> {
                    socket.setListener(new InputListener((firstByte, _) -> inputs.add(firstByte)));
                    accepts.release();
                },
                () -> hasLastingBacklog);
        try (var listener = new TcpListener(new Address("127.0.0.1", 0), null, List.of(target))) {
            for (int index = 0; index < SOCKET_COUNT; index++) {
                callers.add(new Socket(InetAddress.ofLiteral("127.0.0.1"), listener.getPort()));
            }
            accepts.acquire(SOCKET_COUNT);
            // The timer follows a poll, which removes the events of the registrations.
            loop.schedule(() -> null, 20, TimeUnit.MILLISECONDS).get();

            loop.submit(() -> {
                        for (int index = 0; index < SOCKET_COUNT; index++) {
                            callers.get(index).getOutputStream().write(index);
                        }
                        return null;
                    })
                    .get();

            List<Integer> order = new ArrayList<>();
            while (order.size() < SOCKET_COUNT) {
                order.add(inputs.take());
            }
            assertThat(order).doesNotHaveDuplicates();
            assertThat(order.subList(0, SocketReader.NEWEST_READ_PERIOD))
                    .containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5, 6, hasLastingBacklog ? SOCKET_COUNT - 1 : 7);
        } finally {
            for (Socket caller : callers) {
                caller.close();
            }
            var _ = loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        }
    }
}
