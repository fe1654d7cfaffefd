package com.saltmarsh.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.security.Scope;
import com.saltmarsh.security.SecretsDirectory;
import com.saltmarsh.security.TokenFile;
import com.saltmarsh.security.TokenStore;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.EventLoops;
import com.saltmarsh.transport.ServerSocket;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArrivalClockTest {
    private static final int CONNECTION_COUNT = 120;

    @Test
    void advancesForNewConnectionsWhileAnotherHasInputInEveryIteration(@TempDir Path directory) throws Exception {
        SecretsDirectory.initialize(directory);
        var tokenFile = new TokenFile(directory);
        String token = tokenFile.addToken("caller", Scope.ADMIN).secret();
        Router router = new Router()
                .addRoute(
                        "GET",
                        "/arrival",
                        Scope.ADMIN,
                        exchange -> exchange.sendResponse(
                                200,
                                "text/plain",
                                Long.toString(exchange.getArrivalNanos()).getBytes(UTF_8)));
        EventLoop loop = EventLoops.createLoop("arrival-test");
        try (var server = HttpServer.startWithArrivalClock(
                        loop,
                        new HttpBinding(new Address("127.0.0.1", 0), null),
                        router,
                        new TokenStore(tokenFile.readTokens()));
                var busySocket = new Socket(InetAddress.ofLiteral("127.0.0.1"), server.getPort())) {
            busySocket.setTcpNoDelay(true);
            busySocket
                    .getOutputStream()
                    .write("POST /absent HTTP/1.1\r\nContent-Length: 1000000000\r\n\r\n".getBytes(UTF_8));
            writeInEveryIteration(loop, busySocket.getOutputStream());
            long expectedNanos = System.nanoTime() + Duration.ofMillis(500).toNanos();
            long timeoutNanos = expectedNanos + Duration.ofSeconds(20).toNanos();
            long arrivalNanos;
            do {
                try (var client = new RawHttpClient(server.getPort())) {
                    client.write("GET /arrival HTTP/1.1\r\nAuthorization: Bearer " + token + "\r\n\r\n");
                    arrivalNanos = Long.parseLong(client.readResponse().body());
                }
            } while (arrivalNanos < expectedNanos && System.nanoTime() < timeoutNanos);

            assertThat(arrivalNanos).isGreaterThanOrEqualTo(expectedNanos);
        } finally {
            loop.shutdownGracefully();
        }
    }

    /** Ends when {@code output} is closed. */
    private static void writeInEveryIteration(EventLoop loop, OutputStream output) {
        var _ = loop.schedule(
                () -> {
                    output.write(0);
                    // Stands for the work of a busy iteration, which also limits the rate of connections.
                    LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
                    writeInEveryIteration(loop, output);
                    return true;
                },
                0,
                TimeUnit.NANOSECONDS);
    }

    @Test
    void countsLastConnectionInAcceptQueueFromBeforeThePause() throws Exception {
        EventLoop loop = EventLoops.createLoop("arrival-test");
        ArrivalClock clock = ArrivalClock.start(loop);
        var acceptedCount = new AtomicInteger();
        var lastArrivalNanos = new CompletableFuture<Long>();
        var pauseNanos = new CompletableFuture<Long>();
        var isResumed = new CompletableFuture<Boolean>();
        try (var server = ServerSocket.bind(loop, new Address("127.0.0.1", 0), channel -> {
            ArrivalClock.InputTracker tracker = clock.trackConnection();
            channel.pipeline().addFirst(tracker);
            // Stands for the work of a connection, so that the queue outlasts several probe intervals.
            LockSupport.parkNanos(Duration.ofMillis(2).toNanos());
            if (acceptedCount.incrementAndGet() == CONNECTION_COUNT) {
                channel.pipeline().addLast(new SimpleChannelInboundHandler<Object>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, Object message) {
                        lastArrivalNanos.complete(tracker.getEarliestArrivalNanos());
                    }
                });
            }
        })) {
            loop.execute(() -> {
                pauseNanos.complete(System.nanoTime());
                isResumed.join();
            });
            pauseNanos.join();
            try {
                for (int count = 0; count < CONNECTION_COUNT; count++) {
                    try (var socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), server.getPort())) {
                        socket.getOutputStream().write(0);
                    }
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
