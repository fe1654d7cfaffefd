package com.saltmarsh.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.EventLoops;
import com.saltmarsh.transport.ServerSocket;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ArrivalEstimateTest {
    private static final long KERNEL_TICK_MILLIS = 4;

    private record Connection(EpollSocketChannel channel, ArrivalClock.InputTracker tracker) {}

    /** A tick can fall between a request's arrival and its immediate read, which must not place it before an earlier request. */
    @Test
    void discountsOneKernelTickFromTheAgeOfARequest() throws Exception {
        EventLoop loop = EventLoops.createLoop("arrival-test");
        ArrivalClock clock = ArrivalClock.start(loop);
        var accepted = new CompletableFuture<Connection>();
        try (var server = ServerSocket.bind(
                        loop,
                        new Address("127.0.0.1", 0),
                        channel -> accepted.complete(
                                new Connection((EpollSocketChannel) channel, clock.trackConnection(channel))));
                var client = new Socket(InetAddress.ofLiteral("127.0.0.1"), server.getPort())) {
            client.setTcpNoDelay(true);
            Connection connection = accepted.get(60, TimeUnit.SECONDS);
            // The loop does not poll during this task, so only the kernel's age determines the estimates.
            loop.submit(() -> {
                        for (int count = 0; count < 20; count++) {
                            client.getOutputStream().write(0);
                            Thread.sleep(KERNEL_TICK_MILLIS + 1);
                            checkEstimate(connection);
                        }
                        return true;
                    })
                    .get(60, TimeUnit.SECONDS);
        } finally {
            loop.shutdownGracefully();
        }
    }

    private static void checkEstimate(Connection connection) {
        long ageBeforeMillis = connection.channel().tcpInfo().lastDataRecv();
        long startNanos = System.nanoTime();
        ArrivalTime arrival = connection.tracker().getArrivalTime(connection.channel());
        long ageAfterMillis = connection.channel().tcpInfo().lastDataRecv();
        if (ageBeforeMillis == ageAfterMillis) {
            assertThat(startNanos - arrival.estimatedNanos())
                    .isLessThanOrEqualTo(
                            TimeUnit.MILLISECONDS.toNanos(Math.max(0, ageAfterMillis - KERNEL_TICK_MILLIS)));
        }
    }
}
