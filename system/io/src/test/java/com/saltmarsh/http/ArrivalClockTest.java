package com.saltmarsh.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.EventLoops;
import com.saltmarsh.transport.ServerSocket;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class ArrivalClockTest {
    private static final int CONNECTION_COUNT = 120;

    @Test
    void countsLastConnectionInAcceptQueueFromBeforeThePause() throws Exception {
        EventLoop loop = EventLoops.createLoop("arrival-test");
        ArrivalClock clock = ArrivalClock.start(loop);
        var acceptedCount = new AtomicInteger();
        var lastArrivalNanos = new CompletableFuture<Long>();
        var pauseNanos = new CompletableFuture<Long>();
        var isResumed = new CompletableFuture<Boolean>();
        try (var server = ServerSocket.bind(loop, new Address("127.0.0.1", 0), channel -> {
            channel.pipeline().addFirst(clock);
            // Stands for the work of a connection, so that the queue outlasts several probe intervals.
            LockSupport.parkNanos(Duration.ofMillis(2).toNanos());
            if (acceptedCount.incrementAndGet() == CONNECTION_COUNT) {
                lastArrivalNanos.complete(clock.getEarliestArrivalNanos());
            }
        })) {
            loop.execute(() -> {
                pauseNanos.complete(System.nanoTime());
                isResumed.join();
            });
            pauseNanos.join();
            try {
                for (int count = 0; count < CONNECTION_COUNT; count++) {
                    new Socket(InetAddress.ofLiteral("127.0.0.1"), server.getPort()).close();
                }
            } finally {
                isResumed.complete(true);
            }

            assertThat(lastArrivalNanos.get(60, TimeUnit.SECONDS)).isLessThan(pauseNanos.join());
        } finally {
            loop.shutdownGracefully();
        }
    }
}
