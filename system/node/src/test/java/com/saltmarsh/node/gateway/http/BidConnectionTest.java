package com.saltmarsh.node.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.saltmarsh.http.HealthEndpoints;
import com.saltmarsh.http.HttpBinding;
import com.saltmarsh.http.RawHttpClient;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.Token;
import com.saltmarsh.security.TokenStore;
import com.saltmarsh.socket.StallDetector;
import com.saltmarsh.socket.TcpListener;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The arrival times, timeouts and ends of bid connections. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class BidConnectionTest {
    private static final String HEAD = "POST /openrtb2/bid HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer secret\r\n";
    private static final Duration LONG = Duration.ofMinutes(5);
    private static final Duration SHORT = Duration.ofMillis(100);
    private static final int LARGE_BYTES = 30_000;

    private final boolean isTls;
    private final EventLoop loop = EventLoops.createLoop("test");
    private final Semaphore auctions = new Semaphore(0);
    private final List<Socket> sockets = new ArrayList<>();
    private final SSLContext clientContext = SSLContext.getInstance("TLS");
    private final ArrayDeque<BidExchange> heldExchanges = new ArrayDeque<>();
    private volatile int checkedResponseBytes = LARGE_BYTES;
    private BidServer server;
    private TcpListener serverSocket;

    BidConnectionTest(boolean isTls) throws Exception {
        this.isTls = isTls;
    }

    @AfterEach
    void stopServer() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        loop.shutdownGracefully();
    }

    @Test
    void deliversEveryPipelinedResponseAfterHalfClose() throws Exception {
        RawHttpClient client = startServer(LONG, LONG, LONG);
        var writing = new FutureTask<>(() -> {
            client.write(formatRequest("large").repeat(2000));
            client.shutdownOutput();
            return true;
        });
        Thread.ofPlatform().start(writing);
        Thread.sleep(SHORT.multipliedBy(3));

        assertLargeResponses(client, 2000);
        assertThatThrownBy(client::readResponse).isInstanceOf(EOFException.class);
        writing.get();
    }

    @Test
    void deliversResponsesToSlowCallerThatWritesAfterConnectionClose() throws Exception {
        RawHttpClient client = startServer(LONG, LONG, LONG);
        String request = formatRequest("large");
        client.write(request.repeat(19) + request.replace(HEAD, HEAD + "Connection: close\r\n"));
        Thread.sleep(2500);
        client.write(request);

        assertLargeResponses(client, 20);
        assertThatThrownBy(client::readResponse).isInstanceOf(EOFException.class);
        assertThat(auctions.availablePermits()).isEqualTo(20);
    }

    @Test
    void deliversResponsesBeforeMalformedRequest() throws Exception {
        RawHttpClient client = startServer(LONG, LONG, LONG);
        client.write(formatRequest("large").repeat(200) + HEAD + "Content-Length: many\r\n\r\n" + "x".repeat(30_000));

        assertLargeResponses(client, 200);
        assertThat(client.readResponse().status()).isEqualTo(400);
    }

    @Test
    void deliversResponsesAfterIdleTimeout() throws Exception {
        RawHttpClient client = startServer(LONG, LONG, Duration.ofSeconds(1));
        client.write(formatRequest("large").repeat(20));
        Thread.sleep(2100);

        assertLargeResponses(client, 20);
        assertThatThrownBy(client::readResponse).isInstanceOf(EOFException.class);
    }

    @Test
    void drainWaitsForSlowCallerButNotForIdleConnection() throws Exception {
        RawHttpClient client = startServer(LONG, LONG, LONG);
        connect().sendRequest(formatRequest("time"));
        client.write(formatRequest("large").repeat(250));
        auctions.acquire(2);
        var drain = new FutureTask<>(() -> {
            server.endConnections(LONG);
            serverSocket.close();
            return true;
        });
        Thread.ofPlatform().start(drain);
        Thread.sleep(SHORT.multipliedBy(3));

        int responseCount = client.readUntilClosed().split("HTTP/1.1 200", -1).length - 1;

        assertThat(responseCount).isEqualTo(auctions.availablePermits() + 1);
        drain.get(30, TimeUnit.SECONDS);
    }

    @Test
    void countsPauseOfEventLoopInArrivalTime() throws Exception {
        RawHttpClient client = startServer(LONG, LONG, LONG);
        client.sendRequest(formatRequest("time"));
        var paused = new CompletableFuture<Boolean>();
        var resumed = new CompletableFuture<Boolean>();
        loop.execute(() -> {
            paused.complete(true);
            resumed.join();
        });
        paused.join();
        // A TLS client cannot send a request before the server has answered its handshake.
        RawHttpClient unacceptedClient = isTls ? client : connect();
        client.write(formatRequest("time"));
        unacceptedClient.write(formatRequest("time"));
        long sentNanos = System.nanoTime();
        Thread.sleep(400);
        client.write(formatRequest("time"));
        resumed.complete(true);

        assertThat(readArrivalNanos(client)).isLessThan(sentNanos + SHORT.toNanos());
        assertThat(readArrivalNanos(unacceptedClient)).isLessThan(sentNanos + SHORT.toNanos());
    }

    @Test
    void distinguishesRequestThatWaitedForResponseFromOneOnIdleConnection() throws Exception {
        RawHttpClient client = startServer(LONG, LONG, LONG);
        client.sendRequest(formatRequest("time"));
        Thread.sleep(SHORT);
        waitForTick();
        client.write(formatRequest("hold"));
        auctions.acquire(2);
        BidExchange first = loop.submit(() -> heldExchanges.remove()).get();
        assertThat(loop.submit(first::followsResponse).get()).isFalse();

        // The next request arrives before the response leaves, so the result does not depend on timing.
        client.write(formatRequest("hold"));
        auctions.acquire();
        loop.submit(() -> first.sendNoBid(NoBidReason.NO_MATCH)).get();
        client.readResponse();

        assertThat(loop.submit(() -> heldExchanges.remove().followsResponse()).get())
                .isTrue();
    }

    @Test
    void countsFromFirstByteAndNotFromIdlePeriod() throws Exception {
        RawHttpClient client = startServer(LONG, LONG, LONG);
        client.sendRequest(formatRequest("time") + "\r\n");
        Thread.sleep(SHORT);
        long idleNanos = System.nanoTime();
        waitForTick();
        client.write("P");
        Thread.sleep(SHORT);
        waitForTick();
        long secondPartNanos = System.nanoTime();
        client.write(formatRequest("time").substring(1));

        assertThat(readArrivalNanos(client)).isBetween(idleNanos, secondPartNanos);
    }

    @Test
    void answersStalledBodyAtDeadlineAndKeepsConnection() throws Exception {
        RawHttpClient client = startServer(SHORT, LONG, LONG);

        var response = client.sendRequest(HEAD + "Content-Length: 4\r\n\r\nti");

        assertThat(response.headers().get("X-No-Bid-Reason")).isEqualTo("timeout");
        assertThat(client.sendRequest("me" + formatRequest("time")).status()).isEqualTo(200);
        assertThat(auctions.availablePermits()).isEqualTo(1);
    }

    @Test
    void endsConnectionWithStalledHeaders() throws Exception {
        RawHttpClient client = startServer(SHORT, SHORT, LONG);

        assertThatThrownBy(() -> client.sendRequest(HEAD)).isInstanceOf(EOFException.class);
    }

    @Test
    void evictsOldestStalledBodyForNewRequest() throws Exception {
        RawHttpClient oldestClient = startServer(LONG, LONG, LONG);
        String request = formatRequest("x".repeat(BidServer.MAX_BODY_BYTES));
        String incompleteRequest = request.substring(0, request.length() - 1);
        oldestClient.write(incompleteRequest);
        connect().sendRequest(request);
        for (int index = 0; index < BodyMemory.MAX_BYTES / BidServer.MAX_BODY_BYTES; index++) {
            connect().write(incompleteRequest);
        }

        assertThat(oldestClient.readResponse().headers().get("X-No-Bid-Reason")).isEqualTo("overload");
        assertThat(connect().sendRequest(request).status()).isEqualTo(200);
    }

    @Test
    void servesOthersAfterInputOfAnotherProtocol() throws Exception {
        RawHttpClient client = startServer(LONG, LONG, LONG);
        for (String input : List.of("\26\3\1\377\377", "\26\3\1\0\4abcd", "\26\3\1\0\0\27\3\3\0\1a", "GET\r\n\r\n")) {
            try (var socket = new Socket(InetAddress.getLoopbackAddress(), serverSocket.getPort())) {
                socket.setSoTimeout(5_000);
                socket.getOutputStream().write(input.getBytes(ISO_8859_1));

                assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
                        .doesNotContain("200 OK");
            }
        }
        assertThat(client.sendRequest(formatRequest("time")).status()).isEqualTo(200);
    }

    @Test
    void releasesConnectionsThatAreResetWithResponsesDue() throws Exception {
        startServer(LONG, LONG, LONG).write(formatRequest("large").repeat(300));
        auctions.acquire();
        sockets.getFirst().setSoLinger(true, 0);
        sockets.getFirst().close();

        waitUntilConnectionsAreClosed();
        assertThat(connect().sendRequest(formatRequest("time")).status()).isEqualTo(200);
    }

    @Test
    void keepsHalfClosedSocketUntilTheCallerHasItsResponses() throws Exception {
        RawHttpClient client = startServer(LONG, LONG, LONG);
        sockets.getFirst().setReceiveBufferSize(65_536);
        client.write(formatRequest("checked").repeat(10));
        sockets.getFirst().shutdownOutput();
        auctions.acquire(10);
        waitForTick();

        assertThat(serverSocket.getConnectionCount()).isOne();
        assertThat(sockets.getFirst().getInputStream().readAllBytes().length).isGreaterThan(10 * LARGE_BYTES);
        waitUntilConnectionsAreClosed();
    }

    @Test
    void refusesBidsAboveTheLimitOfUnsentBytesAndReleasesThem() throws Exception {
        RawHttpClient client = startServer(LONG, LONG, LONG);
        checkedResponseBytes = UnsentResponses.MAX_CONNECTION_BYTES / 2;
        client.write(formatRequest("hold") + formatRequest("checked").repeat(3));
        auctions.acquire(4);
        loop.execute(() -> heldExchanges.remove().sendNoBid(NoBidReason.TIMEOUT));

        assertThat(client.readResponse().status()).isEqualTo(204);
        assertThat(client.readResponse().status()).isEqualTo(200);
        assertThat(client.readResponse().status()).isEqualTo(200);
        assertThat(client.readResponse().headers().get("X-No-Bid-Reason")).isEqualTo("overload");
        assertThat(client.sendRequest(formatRequest("checked")).status()).isEqualTo(200);
        assertThat(loop.submit(() -> server.unsentByteCount).get()).isZero();
    }

    @Test
    void servesOnlySmallResponsesWhileOtherConnectionsHoldAllMemory() throws Exception {
        RawHttpClient client = startServer(LONG, LONG, LONG);
        loop.submit(() -> server.unsentByteCount = UnsentResponses.MAX_SERVER_BYTES)
                .get();

        assertThat(client.sendRequest(formatRequest("checked")).status()).isEqualTo(200);
        checkedResponseBytes = UnsentResponses.MIN_CONNECTION_BYTES + 1;
        assertThat(client.sendRequest(formatRequest("checked")).status()).isEqualTo(204);
    }

    private void waitUntilConnectionsAreClosed() {
        long startNanos = System.nanoTime();
        while (serverSocket.getConnectionCount() > 0 && System.nanoTime() - startNanos < 30_000_000_000L) {
            waitForTick();
        }
        assertThat(serverSocket.getConnectionCount()).isZero();
    }

    @Test
    void blocksResponseUntilEveryEarlierRequestIsAnswered() throws Exception {
        RawHttpClient client = startServer(LONG, LONG, LONG);
        client.write(formatRequest("hold").repeat(4));
        auctions.acquire(4);

        List<Boolean> results = loop.submit(() -> {
                    List<BidExchange> exchanges = List.copyOf(heldExchanges);
                    exchanges.get(0).sendNoBid(NoBidReason.OVERLOAD);
                    exchanges.get(2).sendNoBid(NoBidReason.OVERLOAD);
                    boolean wasBlocked = exchanges.get(3).isBlocked();
                    exchanges.get(1).sendBidResponse(new byte[1], 1);
                    boolean isBlocked = exchanges.get(3).isBlocked();
                    exchanges.get(3).sendBidResponse(new byte[1], 1);
                    return List.of(wasBlocked, isBlocked);
                })
                .get();

        assertThat(results).containsExactly(true, false);
        for (int expectedStatus : List.of(204, 200, 204, 200)) {
            assertThat(client.readResponse().status()).isEqualTo(expectedStatus);
        }
    }

    @Test
    void flushesPipelinedResponseBeforeTheIterationEnds() throws Exception {
        RawHttpClient client = startServer(LONG, LONG, LONG);
        client.write(formatRequest("hold").repeat(2));
        auctions.acquire(2);
        sockets.getFirst().setSoTimeout(10_000);

        var status = loop.submit(() -> {
            heldExchanges.getFirst().sendBidResponse(new byte[1], 1);
            heldExchanges.getFirst().flushResponse();
            return client.readResponse().status();
        });

        assertThat(status.get()).isEqualTo(200);
    }

    private RawHttpClient startServer(Duration deadline, Duration uploadTimeout, Duration idleTimeout)
            throws Exception {
        SslContext tlsContext = null;
        if (isTls) {
            X509Bundle certificate = new CertificateBuilder()
                    .subject("CN=test")
                    .setIsCertificateAuthority(true)
                    .buildSelfSigned();
            tlsContext = SslContextBuilder.forServer(
                            certificate.getKeyPair().getPrivate(), certificate.getCertificatePath())
                    .sslProvider(SslProvider.OPENSSL)
                    .build();
            clientContext.init(null, new TrustManager[] {certificate.toTrustManager()}, null);
        }
        server = new BidServer(
                loop,
                new TokenStore(List.of(new Token("a", Scope.BID, "secret"))),
                new HealthEndpoints(new PrometheusRegistry(), () -> true),
                new BidServer.Timeouts(deadline, uploadTimeout, idleTimeout),
                this::answerRequest);
        serverSocket = server.listen(new HttpBinding(new Address("127.0.0.1", 0), tlsContext));
        return connect();
    }

    private RawHttpClient connect() throws IOException {
        var socket = new Socket(InetAddress.getLoopbackAddress(), serverSocket.getPort());
        socket.setTcpNoDelay(true);
        sockets.add(socket);
        if (!isTls) {
            return new RawHttpClient(socket);
        }
        var tlsSocket =
                (SSLSocket) clientContext.getSocketFactory().createSocket(socket, "127.0.0.1", socket.getPort(), true);
        tlsSocket.startHandshake();
        return new RawHttpClient(tlsSocket);
    }

    private void answerRequest(byte[] body, BidExchange exchange) {
        auctions.release();
        if (new String(body, ISO_8859_1).equals("large")) {
            loop.schedule(
                    () -> exchange.sendBidResponse(new byte[LARGE_BYTES], LARGE_BYTES), 20, TimeUnit.MILLISECONDS);
        } else if (new String(body, ISO_8859_1).equals("hold")) {
            heldExchanges.add(exchange);
        } else if (new String(body, ISO_8859_1).equals("checked")) {
            NoBidReason reason = exchange.findNoBidReason(checkedResponseBytes);
            if (reason == null) {
                exchange.sendBidResponse(new byte[checkedResponseBytes], checkedResponseBytes);
            } else {
                exchange.sendNoBid(reason);
            }
        } else {
            byte[] time = Long.toString(exchange.getArrivalNanos()).getBytes(ISO_8859_1);
            exchange.sendBidResponse(time, time.length);
        }
    }

    private void waitForTick() {
        loop.schedule(() -> {}, 2 * StallDetector.TICK_NANOS, TimeUnit.NANOSECONDS)
                .syncUninterruptibly();
    }

    private static long readArrivalNanos(RawHttpClient client) throws IOException {
        return Long.parseLong(client.readResponse().body());
    }

    private static void assertLargeResponses(RawHttpClient client, int expectedCount) throws IOException {
        for (int index = 0; index < expectedCount; index++) {
            assertThat(client.readResponse().body().length()).isEqualTo(LARGE_BYTES);
        }
    }

    private static String formatRequest(String body) {
        return HEAD + "Content-Length: " + body.length() + "\r\n\r\n" + body;
    }
}
