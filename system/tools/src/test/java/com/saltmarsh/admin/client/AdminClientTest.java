package com.saltmarsh.admin.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdminClientTest {
    private HttpServer server;
    private List<String> urls;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.start();
        urls = List.of("http://127.0.0.1:" + server.getAddress().getPort());
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void sendsNewWriteCountWithEachAttemptAndRepeatsOnlySupersededWrite() {
        var writeCount = new AtomicInteger();
        List<String> sentCounts = new CopyOnWriteArrayList<>();
        server.createContext(
                "/v1/cluster/write-count",
                exchange -> sendJson(exchange, 200, "{\"write_count\": %d}".formatted(writeCount.incrementAndGet())));
        server.createContext("/v1/campaigns", exchange -> {
            sentCounts.add(exchange.getRequestHeaders().getFirst("X-Write-Count") + " "
                    + exchange.getRequestHeaders().getFirst("X-Retry-Id"));
            sendJson(
                    exchange,
                    503,
                    sentCounts.size() == 1
                            ? "{\"superseded\": true, \"retry_id\": \"7\"}"
                            : "{\"detail\": \"no quorum\"}");
        });

        try (var client = new AdminClient(urls, "token").enableWriteOrder()) {
            assertThatThrownBy(() -> client.sendJson("POST", "/v1/campaigns/sale:resume", Map.of()))
                    .hasMessageContaining("no quorum");
        }
        assertThat(sentCounts).containsExactly("1 null", "2 7");
    }

    /** A probe of a silent replica takes longer than other writes wait for the retry. */
    @ParameterizedTest
    @ValueSource(ints = {200, 503})
    void repeatsSupersededWriteWithoutProbingReplicas(int readinessStatus) throws IOException {
        List<String> paths = new CopyOnWriteArrayList<>();
        var attemptCount = new AtomicInteger();
        server.createContext("/", exchange -> {
            String path = exchange.getRequestURI().getPath();
            paths.add(path);
            switch (path) {
                case "/first/readyz" -> sendJson(exchange, 503, "{}");
                case "/second/readyz" -> sendJson(exchange, readinessStatus, "{}");
                case "/second/write" -> {
                    // Only a first attempt's response has a retry_id.
                    switch (attemptCount.incrementAndGet()) {
                        case 1 -> sendJson(exchange, 503, "{\"superseded\": true, \"retry_id\": \"7\"}");
                        case 2 -> sendJson(exchange, 503, "{\"superseded\": true}");
                        default -> sendJson(exchange, 200, "{}");
                    }
                }
                default -> sendJson(exchange, 200, "{\"write_count\": 1}");
            }
        });

        List<String> replicaUrls = List.of(urls.getFirst() + "/first", urls.getFirst() + "/second");
        try (var client = new AdminClient(replicaUrls, "token").enableWriteOrder()) {
            client.sendJson("POST", "/write", Map.of());
        }

        assertThat(attemptCount).hasValue(3);
        assertThat(paths).containsOnlyOnce("/first/readyz", "/second/readyz");
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void failsWhenResponseStallsAfterItsHeaders() {
        server.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write('{');
            exchange.getResponseBody().flush();
        });

        try (var client = new AdminClient(urls, "token", null, Duration.ofMillis(50))) {
            assertThatThrownBy(() -> client.openStream("/v1/campaigns:export").readAllBytes())
                    .isInstanceOf(HttpTimeoutException.class);
        }
    }

    private static void sendJson(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }
}
