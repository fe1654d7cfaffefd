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
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArrivalClockTest {
    private static final int CONNECTION_COUNT = 120;

    private final Semaphore responsePermits = new Semaphore(Integer.MAX_VALUE);
    private final Queue<ArrivalTime> arrivalTimes = new ConcurrentLinkedQueue<>();
    private ArrivalClock clock;
    private String request;

    private ServerSocket startServer(EventLoop loop, Path directory) throws IOException {
        SecretsDirectory.initialize(directory);
        var tokenFile = new TokenFile(directory);
        request = "GET /arrival HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n"
                .formatted(tokenFile.addToken("caller", Scope.ADMIN).secret());
        HttpHandler handler = exchange -> {
            responsePermits.acquire();
            exchange.sendResponse(
                    200,
                    "text/plain",
                    Long.toString(exchange.getArrivalTime().earliestNanos()).getBytes(UTF_8));
        };
        Router router = new Router().addRoute("GET", "/arrival", Scope.ADMIN, HttpHandler.fromPreparation(exchange -> {
            arrivalTimes.add(exchange.getArrivalTime());
            return handler;
        }));
        clock = ArrivalClock.start(loop);
        return HttpServer.startWithArrivalClock(
                clock,
                new HttpBinding(new Address("127.0.0.1", 0), null),
                router,
                new TokenStore(tokenFile.readTokens()));
    }

    @Test
    void drainsAcceptQueueAndEstimatesArrivalsDuringPause(@TempDir Path directory) throws Exception {
        EventLoop loop = EventLoops.createLoop("arrival-test");
        var isLoopPaused = new CompletableFuture<Boolean>();
        var isLoopResumed = new CompletableFuture<Boolean>();
        List<RawHttpClient> clients = new ArrayList<>();
        try (var server = startServer(loop, directory)) {
            loop.execute(() -> {
                isLoopPaused.complete(true);
                isLoopResumed.join();
            });
            isLoopPaused.join();
            long pauseNanos = System.nanoTime();
            Thread.sleep(100);
            for (int count = 0; count < CONNECTION_COUNT; count++) {
                clients.add(new RawHttpClient(server.getPort()));
                clients.getLast().write(request);
            }
            Thread.sleep(100);
            CompletableFuture<List<ArrivalTime>> drained =
                    clock.drainSockets().thenApply(_ -> List.copyOf(arrivalTimes));
            long resumptionNanos = System.nanoTime();
            isLoopResumed.complete(true);

            long marginNanos = TimeUnit.MILLISECONDS.toNanos(50);
            assertThat(drained.join())
                    .hasSize(CONNECTION_COUNT)
                    .extracting(ArrivalTime::estimatedNanos)
                    .allMatch(nanos -> nanos > pauseNanos + marginNanos && nanos < resumptionNanos - marginNanos);
        } finally {
            isLoopResumed.complete(true);
            for (RawHttpClient client : clients) {
                client.close();
            }
            loop.shutdownGracefully();
        }
    }

    @Test
    void reportsLaterDataOnlyForSeveralUnreadSegments(@TempDir Path directory) throws Exception {
        EventLoop loop = EventLoops.createLoop("arrival-test");
        try (var server = startServer(loop, directory);
                var client = new RawHttpClient(server.getPort())) {
            for (int segmentCount : List.of(1, 1, 2, 1)) {
                // The loop cannot read between the writes of one task.
                loop.submit(() -> {
                            for (int count = 0; count < segmentCount; count++) {
                                client.write(request);
                                Thread.sleep(100);
                            }
                            return true;
                        })
                        .sync();
                for (int count = 0; count < segmentCount; count++) {
                    client.readResponse();
                }
            }

            assertThat(arrivalTimes).map(ArrivalTime::hasLaterData).containsExactly(false, false, true, true, false);
        } finally {
            loop.shutdownGracefully();
        }
    }

    @Test
    void countsPipelinedRequestsFromBeforeTheyWereSent(@TempDir Path directory) throws Exception {
        EventLoop loop = EventLoops.createLoop("arrival-test");
        responsePermits.drainPermits();
        try (var server = startServer(loop, directory);
                var client = new RawHttpClient(server.getPort())) {
            List<Long> sentNanos = new ArrayList<>();
            for (int count = 0; count < 4; count++) {
                client.write(request);
                awaitProbe(loop);
                sentNanos.add(System.nanoTime());
            }
            for (long maxArrivalNanos : sentNanos) {
                awaitProbe(loop);
                responsePermits.release();
                assertThat(Long.parseLong(client.readResponse().body())).isLessThan(maxArrivalNanos);
            }
        } finally {
            loop.shutdownGracefully();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void advancesWhileTheConnectionAwaitsAResponse(int earlierRequestCount, @TempDir Path directory) throws Exception {
        EventLoop loop = EventLoops.createLoop("arrival-test");
        responsePermits.drainPermits();
        try (var server = startServer(loop, directory);
                var client = new RawHttpClient(server.getPort())) {
            client.write(request.repeat(earlierRequestCount + 1));
            for (int count = 0; count < earlierRequestCount; count++) {
                responsePermits.release();
                client.readResponse();
            }
            while (!responsePermits.hasQueuedThreads()) {
                awaitProbe(loop);
            }
            long minArrivalNanos = System.nanoTime();
            awaitProbe(loop);
            responsePermits.release(2);
            client.readResponse();
            // The second task follows the one that resumes reading.
            loop.submit(() -> {}).sync();
            loop.submit(() -> {}).sync();
            client.write(request);

            assertThat(Long.parseLong(client.readResponse().body())).isGreaterThan(minArrivalNanos);
        } finally {
            loop.shutdownGracefully();
        }
    }

    /** Waits for more time and more iterations of {@code loop} than two probes take. */
    private static void awaitProbe(EventLoop loop) throws InterruptedException {
        for (int count = 0; count < 20; count++) {
            loop.schedule(() -> {}, 5, TimeUnit.MILLISECONDS).sync();
        }
    }

    @Test
    void advancesForNewConnectionsWhileAnotherHasInputInEveryIteration(@TempDir Path directory) throws Exception {
        EventLoop loop = EventLoops.createLoop("arrival-test");
        try (var server = startServer(loop, directory);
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
                    client.write(request);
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
    void advancesWhileAcceptQueueIsNeverEmpty() throws Exception {
        EventLoop loop = EventLoops.createLoop("arrival-test");
        ArrivalClock clock = ArrivalClock.start(loop);
        int queueLength = 20;
        List<Long> connectNanos = new ArrayList<>();
        List<Long> arrivalNanos = new ArrayList<>();
        var isFinished = new CompletableFuture<Boolean>();
        try (var server = ServerSocket.bind(loop, new Address("127.0.0.1", 0), channel -> {
            arrivalNanos.add(clock.trackConnection(channel).getEarliestArrivalNanos());
            while (connectNanos.size() < Math.min(arrivalNanos.size() + queueLength, CONNECTION_COUNT)) {
                connectNanos.add(System.nanoTime());
                connectOnce(((InetSocketAddress) channel.localAddress()).getPort());
            }
            if (arrivalNanos.size() == CONNECTION_COUNT) {
                isFinished.complete(true);
            }
        })) {
            loop.execute(() -> {
                connectNanos.add(System.nanoTime());
                connectOnce(server.getPort());
            });
            isFinished.get(60, TimeUnit.SECONDS);

            for (int index = 2 * queueLength; index < CONNECTION_COUNT; index++) {
                assertThat(arrivalNanos.get(index)).isBetween(connectNanos.get(index - 1), connectNanos.get(index));
            }
        } finally {
            loop.shutdownGracefully();
        }
    }

    private static void connectOnce(int port) {
        try {
            new Socket(InetAddress.ofLiteral("127.0.0.1"), port).close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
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
            ArrivalClock.InputTracker tracker = clock.trackConnection(channel);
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
