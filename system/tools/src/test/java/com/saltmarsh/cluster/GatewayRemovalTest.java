package com.saltmarsh.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.saltmarsh.admin.client.AdminClient;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

class GatewayRemovalTest {
    /** Two poll intervals. The wait must fail at the first poll that finds no progress for this long. */
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(2);

    @Test
    void waitsForReplicationOnlyWhileItProgresses() {
        assertThatThrownBy(() -> awaitReplication(9, 8, 8, 8, 0))
                .isInstanceOf(IOException.class)
                .hasMessage("8 receipt records lack copies, and that number has not fallen for 2 s");
    }

    @Test
    void waitsForReplicationThatProgressesAfterLossOfAnotherCopy() {
        assertThatCode(() -> awaitReplication(2, 9, 8, 0)).doesNotThrowAnyException();
    }

    private static void awaitReplication(Integer... counts) throws IOException, InterruptedException {
        Iterator<Integer> recordCounts = List.of(counts).iterator();
        var server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.createContext("/v1/receipts:status", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody()
                        .write("{\"under_replicated_records\": %d}"
                                .formatted(recordCounts.next())
                                .getBytes(UTF_8));
            }
        });
        server.start();

        try (var client = new AdminClient(
                List.of("http://127.0.0.1:" + server.getAddress().getPort()), "token")) {
            GatewayRemoval.awaitReplication(client, PROGRESS_TIMEOUT, _ -> {});
        } finally {
            server.stop(0);
        }
    }
}
