package com.saltmarsh.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.saltmarsh.security.Scope;
import com.saltmarsh.security.SecretsDirectory;
import com.saltmarsh.security.TokenFile;
import com.saltmarsh.security.TokenStore;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpServerTest {
    private static final int MAX_LARGE_BODY_BYTES = 1 << 20;

    @TempDir
    Path directory;

    private final EventLoopGroup group = EventLoops.createGroup("test", 1);
    private TokenStore tokens;
    private RawHttpClient client;

    @BeforeEach
    void startServer() throws Exception {
        SecretsDirectory.initialize(directory);
        tokens = new TokenStore(new TokenFile(directory).readTokens());
        Router router = new Router()
                .addRoute(
                        "POST",
                        "/items/{id}:echo",
                        Scope.ADMIN,
                        10,
                        exchange -> exchange.sendResponse(
                                200,
                                "text/plain",
                                String.join(
                                                ",",
                                                exchange.getPathParameter("id"),
                                                exchange.getTokenName(),
                                                new String(exchange.getBody(), UTF_8))
                                        .getBytes(UTF_8)))
                .addRoute(
                        "POST",
                        "/large",
                        Scope.ADMIN,
                        MAX_LARGE_BODY_BYTES,
                        exchange -> exchange.sendResponse(200, "text/plain", exchange.getBody()))
                .addRoute("GET", "/stream{?fail,revoke}", Scope.READ_ONLY, exchange -> {
                    try (var output = exchange.openResponseStream(200, "text/plain")) {
                        for (int index = 0; index < 10_000; index++) {
                            output.write(new byte[1000]);
                            if (index == 5_000 && exchange.getQueryParameter("revoke") != null) {
                                tokens.setTokens(Map.of());
                            }
                        }
                        if (exchange.getQueryParameter("fail") != null) {
                            throw new HttpProblem(503, "failed");
                        }
                    }
                });
        new HealthEndpoints(new PrometheusRegistry(), () -> false).addRoutes(router);
        client = new RawHttpClient(
                HttpServer.start(group, new HttpBinding(new Address("127.0.0.1", 0), null), router, tokens)
                        .getPort());
    }

    @AfterEach
    void stopServer() throws Exception {
        client.close();
        group.shutdownGracefully();
    }

    @Test
    void answersPipelinedRequestsInOrder() throws Exception {
        client.write(formatRequest("POST /items/a%2Fb+c:echo", Scope.ADMIN, "hello")
                + formatRequest("POST /items/a:echo", Scope.BID, "hello")
                + formatRequest("POST /items/a:echo", Scope.READ_ONLY, "hello")
                + formatRequest("POST /items/a:echo", Scope.ADMIN, "x".repeat(11))
                + formatRequest("PUT /items/a:echo", Scope.ADMIN, "")
                + formatRequest("POST /items/:echo", Scope.ADMIN, "")
                + formatRequest("POST /items/%zz:echo", Scope.ADMIN, "")
                + "GET /readyz HTTP/1.1\r\n\r\nGET /healthz HTTP/1.1\r\n\r\nGET /metrics HTTP/1.1\r\n\r\n"
                + formatRequest("GET /metrics", Scope.BID, "") + formatRequest("GET /metrics", Scope.READ_ONLY, ""));
        assertThat(client.readResponse().body()).isEqualTo("a/b+c,admin,hello");
        for (int status : new int[] {401, 403, 413, 405, 404, 400}) {
            var response = client.readResponse();
            assertThat(response.status()).isEqualTo(status);
            assertThat(response.headers().get("Content-Type")).isEqualTo("application/problem+json");
            assertThat(response.body()).contains("\"status\":" + status);
        }
        for (int status : new int[] {503, 200, 401, 401, 200}) {
            assertThat(client.readResponse().status()).isEqualTo(status);
        }
    }

    @Test
    void decodesGzipBodyWithinTheLimitOfItsRoute() throws Exception {
        String body = "x".repeat(MAX_LARGE_BODY_BYTES);
        String twoMembers = compressText("first,") + compressText("second");

        assertThat(sendEncodedBody("gzip", compressText(body)).body()).isEqualTo(body);
        assertThat(sendEncodedBody("GZIP", twoMembers).body()).isEqualTo("first,second");
        assertThat(sendEncodedBody("identity", "plain").body()).isEqualTo("plain");
        assertThat(sendEncodedBody("gzip", compressText(body + "x")).status()).isEqualTo(413);
    }

    @Test
    void refusesGzipBodyWhoseLaterMemberHasAnInvalidHeader() throws Exception {
        String member = compressText("text");

        for (int length = 1; length < member.length(); length++) {
            assertThat(sendEncodedBody("gzip", member + member.substring(0, length))
                            .status())
                    .as("length=%d", length)
                    .isEqualTo(400);
        }
        assertThat(sendEncodedBody("gzip", member + "x" + member.substring(1)).status())
                .isEqualTo(400);
    }

    @Test
    void refusesBodyThatCannotBeDecoded() throws Exception {
        String member = compressText("text");

        assertThat(sendEncodedBody("gzip", "plain").status()).isEqualTo(400);
        assertThat(sendEncodedBody("gzip", member.substring(0, member.length() - 1))
                        .status())
                .isEqualTo(400);
        assertThat(sendEncodedBody("gzip", compressText("").repeat(40_000)).status())
                .isEqualTo(400);
        assertThat(sendEncodedBody("identity", member).body()).contains("Content-Encoding: gzip");
        var response = sendEncodedBody("br", member);
        assertThat(response.status()).isEqualTo(415);
        assertThat(response.headers().get("Accept-Encoding")).isEqualTo("gzip");
    }

    @Test
    void acceptsHeadersUpTo64KiB() throws Exception {
        String request = "GET /healthz HTTP/1.1\r\nCookie: %s\r\n\r\n";

        assertThat(client.sendRequest(request.formatted("x".repeat(60 << 10))).status())
                .isEqualTo(200);
        var response = client.sendRequest(request.formatted("x".repeat(64 << 10)));
        assertThat(response.status()).isEqualTo(431);
        assertThat(response.body()).contains("65536");
    }

    @Test
    void sendsDateWithEveryResponse() throws Exception {
        for (String target : new String[] {"GET /healthz", "GET /stream", "GET /unknown"}) {
            long startMillis = System.currentTimeMillis();
            var response = client.sendRequest(formatRequest(target, Scope.ADMIN, ""));

            assertThat(response.headers().getTimeMillis("Date"))
                    .isBetween(startMillis - 999, System.currentTimeMillis());
        }
    }

    private RawHttpClient.Response sendEncodedBody(String encoding, String body) throws Exception {
        return client.sendRequest(formatRequest("POST /large", Scope.ADMIN, body)
                .replaceFirst("\r\n", "\r\nContent-Encoding: " + encoding + "\r\n"));
    }

    private static String compressText(String text) throws Exception {
        var bytes = new ByteArrayOutputStream();
        try (var output = new GZIPOutputStream(bytes)) {
            output.write(text.getBytes(UTF_8));
        }
        return bytes.toString(ISO_8859_1);
    }

    @Test
    void answersEveryRequestOfDeepPipeline() throws Exception {
        int requestCount = 5000;
        var writing = new FutureTask<>(() -> {
            var requests = new StringBuilder();
            for (int index = 0; index < requestCount; index++) {
                requests.append(formatRequest("POST /items/" + index + ":echo", Scope.ADMIN, "body"));
            }
            client.write(requests.toString());
            return true;
        });
        Thread.ofPlatform().start(writing);

        for (int index = 0; index < requestCount; index++) {
            assertThat(client.readResponse().body()).isEqualTo(index + ",admin,body");
        }
        writing.get();
    }

    @Test
    void refusesBeforeTheBodyWhenContinueIsExpected() throws Exception {
        assertThat(client.sendRequest(
                                "POST /items/a:echo HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 5\r\n\r\n")
                        .status())
                .isEqualTo(401);
    }

    @Test
    void continuesAuthorizedRequest() throws Exception {
        String request = formatRequest("POST /items/a:echo", Scope.ADMIN, "hello");
        assertThat(client.sendRequest(request.replace("\r\nhello", "Expect: 100-continue\r\n\r\n"))
                        .status())
                .isEqualTo(100);
        assertThat(client.sendRequest("hello").body()).isEqualTo("a,admin,hello");
    }

    @Test
    void refusesTokenThatIsRevokedBetweenHeadersAndBody() throws Exception {
        String request = formatRequest("POST /items/a:echo", Scope.ADMIN, "hello");
        assertThat(client.sendRequest(request.replace("\r\nhello", "Expect: 100-continue\r\n\r\n"))
                        .status())
                .isEqualTo(100);

        tokens.setTokens(Map.of());

        assertThat(client.sendRequest("hello").status()).isEqualTo(401);
    }

    @Test
    void abortsStreamWhenTokenIsRevoked() {
        assertThatThrownBy(() -> client.sendRequest(formatRequest("GET /stream?revoke", Scope.ADMIN, "")))
                .isInstanceOf(EOFException.class);
    }

    @Test
    void streamsResponseAndOmitsLastChunkOnFailure() throws Exception {
        assertThat(client.sendRequest(formatRequest("GET /stream", Scope.ADMIN, ""))
                        .body())
                .hasSize(10_000_000);
        assertThatThrownBy(() -> client.sendRequest(formatRequest("GET /stream?fail", Scope.ADMIN, "")))
                .isInstanceOf(EOFException.class);
    }

    @Test
    void endsHttp10StreamByClosingConnection() throws Exception {
        client.write(formatRequest("GET /stream", Scope.ADMIN, "")
                .replace("HTTP/1.1", "HTTP/1.0\r\nConnection: keep-alive"));

        String[] headAndBody = client.readUntilClosed().split("\r\n\r\n", 2);
        assertThat(headAndBody[0]).startsWith("HTTP/1.0 200").doesNotContain("chunked");
        assertThat(headAndBody[1].length()).isEqualTo(10_000_000);
    }

    @Test
    void resetsConnectionWhenHttp10StreamFails() throws Exception {
        client.write(formatRequest("GET /stream?fail", Scope.ADMIN, "").replace("HTTP/1.1", "HTTP/1.0"));

        assertThatThrownBy(client::readUntilClosed).isInstanceOf(SocketException.class);
    }

    private String formatRequest(String methodAndPath, Scope scope, String body) throws Exception {
        return "%s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(
                        methodAndPath,
                        new TokenFile(directory)
                                .readTokens()
                                .get(scope.ordinal())
                                .secret(),
                        body.length(),
                        body);
    }
}
