package com.saltmarsh.cli;

import static com.saltmarsh.receipt.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.saltmarsh.process.LoopbackPorts;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HaproxyConfigurationTest {
    private static final int CHECK_DURATION_MILLIS = 100;
    private static final int DEFAULT_DRAIN_GRACE_MILLIS = 500;

    @Test
    void marksRestartedGatewayUpBeforeItMarksTheNextOneDown() throws IOException {
        int intervalMillis = readSetting("inter", 2000);
        int transitionIntervalMillis = readSetting("fastinter", intervalMillis);
        int latestUpMillis =
                readSetting("downinter", intervalMillis) + (readSetting("rise", 2) - 1) * transitionIntervalMillis;
        int earliestDownMillis = (readSetting("fall", 3) - 1) * transitionIntervalMillis;

        assertThat(latestUpMillis + CHECK_DURATION_MILLIS).isLessThan(earliestDownMillis);
        assertThat(intervalMillis + earliestDownMillis + CHECK_DURATION_MILLIS).isLessThan(DEFAULT_DRAIN_GRACE_MILLIS);
    }

    @Test
    void forwardsRequestsWhileEveryGatewayIsMarkedDown(@TempDir Path directory) throws Exception {
        var gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        gateway.createContext("/", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(exchange.getRequestURI().getPath().equals("/readyz") ? 503 : 204, -1);
            }
        });
        gateway.start();
        int port = LoopbackPorts.reserveRange();
        Map<String, String> replacements = Map.of(
                " ssl .*",
                "",
                "bind :7443",
                "bind 127.0.0.1:" + port,
                "g[12].example.net:7410",
                "127.0.0.1:" + gateway.getAddress().getPort());
        try (var _ = Haproxy.start(directory, replacements);
                var client = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build()) {
            waitUntil(() -> readLog(directory).contains("0 active and"));
            HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/openrtb2/bid"))
                    .build();

            assertThat(client.send(request, BodyHandlers.discarding()).statusCode())
                    .isEqualTo(204);
        } finally {
            gateway.stop(0);
        }
    }

    private static String readLog(Path directory) {
        return contentOf(directory.resolve("haproxy.log").toFile());
    }

    private static int readSetting(String name, int defaultValue) throws IOException {
        Matcher setting = Pattern.compile("default-server .* " + name + " (\\d+)(ms)? ")
                .matcher(Files.readString(Path.of("../../deploy/haproxy.cfg")));
        return setting.find() ? Integer.parseInt(setting.group(1)) : defaultValue;
    }
}
