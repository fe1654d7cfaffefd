package com.saltmarsh.load;

import com.saltmarsh.load.BlockingHttpClient.Reply;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Discovers gateways and probes their readiness. A gateway is never removed, so its index is stable. */
final class GatewayMonitor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(GatewayMonitor.class);
    private static final Duration DISCOVERY_INTERVAL = Duration.ofSeconds(1);
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(200);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    private static final int MAX_PROBES_DURING_DRAIN = 6;
    private static final String UNBILLED_REQUEST =
            "{\"id\":\"token-check\",\"test\":1,\"imp\":[{\"id\":\"1\",\"banner\":{\"w\":1,\"h\":1}}]}";

    private final List<Gateway> gateways = new CopyOnWriteArrayList<>();
    private final TaskGroup tasks = new TaskGroup();
    private final LoadTarget target;
    private final BlockingHttpClient httpClient;
    private final WalletClient wallet;

    GatewayMonitor(LoadTarget target, BlockingHttpClient httpClient) {
        this.target = target;
        this.httpClient = httpClient;
        wallet = new WalletClient(httpClient, target);
    }

    /** Throws unless a gateway is ready and accepts the bid token. */
    void startMonitoring() throws IOException, InterruptedException {
        discoverGateways();
        Gateway gateway = gateways.stream()
                .filter(candidate -> candidate.isHealthy)
                .findFirst()
                .orElseThrow(() -> new IOException("no gateway is ready among "
                        + gateways.stream().map(candidate -> candidate.url).toList()));
        HttpRequest request = HttpRequest.newBuilder(gateway.uri.resolve(Gateway.BID_PATH))
                .headers("Authorization", "Bearer " + target.bidToken(), "Content-Type", "application/json")
                .POST(BodyPublishers.ofString(UNBILLED_REQUEST))
                .build();
        Reply reply = httpClient.sendRequest(request, PROBE_TIMEOUT);
        if (reply.status() == HttpURLConnection.HTTP_UNAUTHORIZED) {
            throw new IOException("the gateway at %s refuses the bid token".formatted(gateway.url));
        }
        tasks.startTask(this::discoverRepeatedly);
    }

    List<Gateway> getGateways() {
        return List.copyOf(gateways);
    }

    @Override
    public void close() {
        tasks.close();
    }

    private void discoverRepeatedly() throws InterruptedException {
        while (true) {
            Thread.sleep(DISCOVERY_INTERVAL);
            try {
                discoverGateways();
            } catch (IOException exception) {
                LOGGER.debug("Keeping the known gateways, because discovery failed", exception);
            }
        }
    }

    private void discoverGateways() throws IOException, InterruptedException {
        List<String> urls = target.gatewayUrls().readValue();
        for (String listedUrl : urls.isEmpty() && !target.walletUrls().isEmpty() ? wallet.fetchGatewayUrls() : urls) {
            String url = LoadTarget.normalizeUrl(listedUrl);
            if (gateways.stream().noneMatch(gateway -> gateway.url.equals(url))) {
                Gateway gateway = new Gateway(url, target.bidToken());
                probeReadiness(gateway);
                gateways.add(gateway);
                tasks.startTask(() -> probeRepeatedly(gateway));
            }
        }
    }

    /** A cut-off gateway can fail a probe before it has refused any request, and P2 needs its answers. */
    private void probeRepeatedly(Gateway gateway) throws InterruptedException {
        boolean wasReady = gateway.isHealthy;
        int unreadyCount = 0;
        while (true) {
            Thread.sleep(PROBE_INTERVAL);
            boolean isUnready = probeReadiness(gateway).status() == HttpURLConnection.HTTP_UNAVAILABLE;
            wasReady = isUnready ? wasReady : gateway.isHealthy;
            unreadyCount = isUnready ? unreadyCount + 1 : 0;
            if (wasReady && unreadyCount > MAX_PROBES_DURING_DRAIN) {
                gateway.isRefusing = true;
            }
        }
    }

    /** Any status below 500 is ready, so that a server without {@code /readyz} can be measured. */
    private Reply probeReadiness(Gateway gateway) throws InterruptedException {
        gateway.resolveAddress();
        HttpRequest request =
                HttpRequest.newBuilder(URI.create(gateway.url + "/readyz")).build();
        Reply reply = httpClient.sendRequest(request, PROBE_TIMEOUT);
        gateway.isHealthy = !reply.isServerFailure();
        return reply;
    }
}
