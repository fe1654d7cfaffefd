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
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoop;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BidServerTest {
    private static final String HEAD = "POST /openrtb2/bid HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer bid-secret\r\n";
    private static final String GZIP = "Content-Encoding: gzip\r\n";
    private static final String CHUNKED = HEAD + "Transfer-Encoding: chunked\r\n\r\n";
    private static final String LARGEST_BODY = "x".repeat(BidServer.MAX_BODY_BYTES);

    private final EventLoop loop = EventLoops.createLoop("test");
    private final AtomicInteger auctionCount = new AtomicInteger();
    private final BidServer server = new BidServer(
            loop,
            new TokenStore(
                    List.of(new Token("a", Scope.BID, "bid-secret"), new Token("b", Scope.ADMIN, "admin-secret"))),
            new HealthEndpoints(new PrometheusRegistry(), () -> true),
            BidServer.Timeouts.of(Duration.ofMinutes(1)),
            this::answerRequest);
    private int finishedTaskCount;
    private RawHttpClient client;

    @BeforeEach
    void startServer() throws IOException {
        client = new RawHttpClient(server.listen(new HttpBinding(new Address("127.0.0.1", 0), null))
                .getPort());
    }

    @AfterEach
    void stopServer() throws IOException {
        client.close();
        loop.shutdownGracefully();
    }

    @Test
    void acceptsEveryFormOfBody() throws IOException {
        for (String request : List.of(
                formatRequest("", "{}"),
                formatRequest("", "{}").replace("/bid ", "/bid?exchange=a "),
                formatRequest("", "{}").replace("POST /", "POST http://localhost:80/"),
                formatRequest("content-type: Application/JSON ; charset=UTF-8\r\n", "{}"),
                formatRequest(GZIP, compressText("{}")),
                formatRequest(GZIP, compressText("{") + compressText("").repeat(62) + compressText("}")),
                CHUNKED + "1\r\n{\r\n1\r\n}\r\n0\r\n\r\n")) {
            assertThat(client.sendRequest(request).body()).isEqualTo("{}");
        }
        assertThat(client.sendRequest(formatRequest("", LARGEST_BODY)).body()).isEqualTo(LARGEST_BODY);
        assertThat(client.sendRequest(formatRequest(GZIP, compressText(LARGEST_BODY)))
                        .body())
                .isEqualTo(LARGEST_BODY);
        assertThat(client.sendRequest(HEAD + "Expect: 100-continue\r\nContent-Length: 2\r\n\r\n")
                        .status())
                .isEqualTo(100);
        assertThat(client.sendRequest("{}").body()).isEqualTo("{}");
    }

    @Test
    void sendsCurrentDateWithEveryResponse() throws Exception {
        for (int round = 0; round < 2; round++) {
            Thread.sleep(round * 1000L);
            for (String request : List.of(
                    formatRequest("", "{}"),
                    formatRequest("", "delay"),
                    formatRequest("", "reject"),
                    "GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n")) {
                long startMillis = System.currentTimeMillis();
                var headers = client.sendRequest(request).headers();

                assertThat(headers.get("Date")).matches("\\w{3}, \\d\\d \\w{3} \\d{4} [\\d:]{8} GMT");
                assertThat(headers.getTimeMillis("Date")).isBetween(startMillis - 999, System.currentTimeMillis());
            }
        }
    }

    @Test
    void acceptsIncompressibleGzipBody() throws IOException {
        byte[] bytes = new byte[200_000];
        new Random(1).nextBytes(bytes);
        String body = new String(bytes, ISO_8859_1);

        assertThat(client.sendRequest(formatRequest(GZIP, compressText(body))).body())
                .isEqualTo(body);
    }

    @Test
    void acceptsGzipInStoredBlocksAndWithFrequentFlushes() throws IOException {
        byte[] bytes = new byte[BidServer.MAX_BODY_BYTES];
        new Random(1).nextBytes(bytes);
        assertThat(client.sendRequest(formatRequest(GZIP, compressText(new String(bytes, ISO_8859_1))))
                        .status())
                .isEqualTo(200);

        var compressed = new ByteArrayOutputStream();
        try (var output = new GZIPOutputStream(compressed, /* syncFlush= */ true)) {
            for (int offset = 0; offset < 8000; offset += 2) {
                output.write(bytes, offset, 2);
                output.flush();
            }
        }
        assertThat(client.sendRequest(formatRequest(GZIP, compressed.toString(ISO_8859_1)))
                        .body())
                .hasSize(8000);
    }

    @Test
    void runsOtherTasksBetweenLargeGzipBodiesOfOneRead() throws IOException {
        client.write(
                formatRequest(GZIP, compressText("count" + " ".repeat(100_000))).repeat(10));

        for (int index = 0; index < 10; index++) {
            assertThat(client.readResponse().headers().get("X-Error")).isEqualTo("finishedTaskCount=" + index);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void requiresOneHostHeader(int hostCount) throws IOException {
        assertThat(client.sendRequest("GET /readyz HTTP/1.0\r\nConnection: keep-alive\r\n\r\n")
                        .status())
                .isEqualTo(200);
        assertRefused("GET /readyz HTTP/1.1\r\n" + "Host: a\r\n".repeat(hostCount) + "\r\n", 400, "one Host header");
    }

    @Test
    void namesCauseOfEachRefusalAndKeepsConnection() throws IOException {
        String request = formatRequest("", "{}");
        assertRefused(request.replace("bid-secret", "bad-secret"), 401, "Authorization");
        assertRefused(request.replace("bid-secret", "admin-secret"), 401, "bid token");
        assertRefused(request.replace("POST", "PUT"), 405, "POST");
        assertRefused(request.replace("/bid ", "/other "), 404, "/openrtb2/bid");
        assertRefused(formatRequest("Content-Type: text/xml\r\n", "{}"), 415, "text/xml");
        assertRefused(formatRequest("Content-Encoding: br\r\n", "{}"), 415, "br");
        assertRefused(formatRequest("", LARGEST_BODY + "x"), 413, "262144");
        assertRefused(CHUNKED + "40000\r\n" + LARGEST_BODY + "\r\n1\r\nx\r\n0\r\n\r\n", 413, "262144");
        assertRefused(formatRequest(GZIP, compressText(LARGEST_BODY.repeat(100))), 413, "decompressed");
        assertRefused(formatRequest("", compressText("{}")), 400, "Content-Encoding: gzip is missing");
        assertRefused(formatRequest(GZIP, "{}"), 400, "valid gzip");
        assertRefused(formatRequest(GZIP, compressText("{}").substring(0, 16)), 400, "valid gzip");
        assertRefused(
                formatRequest(GZIP, compressText("").repeat(13_000) + compressText("{}")), 413, "64 gzip members");
        String emptyBlocks = "\0\0\0\377\377".repeat(50_000);
        assertRefused(
                formatRequest(
                        GZIP,
                        new StringBuilder(compressText("{}"))
                                .insert(10, emptyBlocks)
                                .toString()),
                413,
                "without content");
        assertThat(auctionCount).hasValue(0);
        assertRefused(formatRequest("", "reject"), 400, "a??Injected: b");
        assertThat(client.sendRequest(request).status()).isEqualTo(200);
    }

    @Test
    void servesMetricsOnlyWithReadOnlyOrAdminToken() throws IOException {
        String request = "GET /metrics HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer admin-secret\r\n\r\n";
        assertRefused("GET /metrics HTTP/1.1\r\nHost: a\r\n\r\n", 401, "read-only");
        assertRefused(request.replace("admin-", "bid-"), 401, "read-only");
        assertThat(client.sendRequest(request).status()).isEqualTo(200);
    }

    @Test
    void answersPipelinedRequestsInOrder() throws IOException {
        client.write(formatRequest("", "delay") + "GET /readyz HTTP/1.1\r\nHost: a\r\n\r\n"
                + formatRequest("", "{}").repeat(600));
        assertThat(client.readResponse().headers().get("X-No-Bid-Reason")).isEqualTo("timeout");
        assertThat(client.readResponse().body()).isEqualTo("ready\n");
        for (int index = 0; index < 600; index++) {
            assertThat(client.readResponse().body()).isEqualTo("{}");
        }
    }

    @Test
    void startsNoAuctionAfterTheLastRequestOfConnection() throws IOException {
        server.disableKeepAlive();
        assertThat(client.sendRequest(formatRequest("", "{}").repeat(3))
                        .headers()
                        .get("Connection"))
                .isEqualTo("close");
        assertThatThrownBy(client::readResponse).isInstanceOf(EOFException.class);
        assertThat(auctionCount).hasValue(1);
    }

    @Test
    void answersCallerThatShutDownItsOutput() throws IOException {
        client.write(formatRequest("", "delay"));
        client.shutdownOutput();
        assertThat(client.readResponse().status()).isEqualTo(204);
        assertThatThrownBy(client::readResponse).isInstanceOf(EOFException.class);
    }

    @Test
    void closesAfterMalformedChunk() throws IOException {
        assertRefused(CHUNKED + "1\r\n{\r\nzz\r\n", 400, "chunked");
        assertThatThrownBy(client::readResponse).isInstanceOf(EOFException.class);
    }

    @Test
    void closesAfterMalformedHeader() throws IOException {
        assertRefused(HEAD + "Content-Length: many\r\n\r\n", 400, "malformed");
        assertThatThrownBy(client::readResponse).isInstanceOf(EOFException.class);
    }

    private void answerRequest(byte[] body, BidExchange exchange) {
        auctionCount.incrementAndGet();
        switch (new String(body, ISO_8859_1).strip()) {
            case "count" -> {
                exchange.sendError(400, "finishedTaskCount=" + finishedTaskCount);
                loop.execute(() -> finishedTaskCount++);
            }
            case "delay" -> loop.schedule(() -> exchange.sendNoBid(NoBidReason.TIMEOUT), 50, TimeUnit.MILLISECONDS);
            case "reject" -> exchange.sendError(400, "a\r\nInjected: b");
            default -> exchange.sendBidResponse(body, body.length);
        }
    }

    private void assertRefused(String request, int expectedStatus, String expectedCause) throws IOException {
        var response = client.sendRequest(request);
        assertThat(response.status()).isEqualTo(expectedStatus);
        assertThat(response.headers().get("X-Error")).contains(expectedCause);
        assertThat(response.body()).isEmpty();
    }

    private static String formatRequest(String headers, String body) {
        return HEAD + headers + "Content-Length: " + body.length() + "\r\n\r\n" + body;
    }

    private static String compressText(String text) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var output = new GZIPOutputStream(bytes)) {
            output.write(text.getBytes(ISO_8859_1));
        }
        return bytes.toString(ISO_8859_1);
    }
}
