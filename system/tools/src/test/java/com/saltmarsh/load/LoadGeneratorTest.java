package com.saltmarsh.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.saltmarsh.load.record.Exchange;
import com.saltmarsh.load.record.History;
import com.saltmarsh.load.record.RequestOutcome;
import com.saltmarsh.load.record.SpendPoll;
import com.saltmarsh.load.workload.Workload;
import com.saltmarsh.load.workload.WorkloadSpec;
import com.saltmarsh.openrtb.BidRequestParser;
import com.saltmarsh.openrtb.BidResponseWriter;
import com.saltmarsh.openrtb.CreativeTemplate;
import com.saltmarsh.openrtb.InvalidRequestException;
import com.saltmarsh.verify.Check;
import com.saltmarsh.verify.Verifier;
import com.saltmarsh.verify.VerifyOptions;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LoadGeneratorTest {
    /** What a gateway does in the first three seconds of the run. */
    private enum Behavior {
        HEALTHY,
        SILENT,
        RESETTING,
        REFUSING,
        DRAINING
    }

    @TempDir
    Path directory;

    private final Workload workload =
            new Workload(WorkloadSpec.createZipf(1, 200, 300, 8).withFeatureShare(0.5));
    private final ReferenceAuction auction = new ReferenceAuction(200);
    private final List<HttpServer> servers = new ArrayList<>();
    private final Set<Integer> callerPorts = ConcurrentHashMap.newKeySet();
    private final List<String> memberUrls = new CopyOnWriteArrayList<>();
    private volatile Supplier<String> bidIdSupplier = () -> UUID.randomUUID().toString();
    private volatile Instant startTime = Instant.now().plusSeconds(3_600);

    @AfterEach
    void stopServers() {
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void movesTrafficOffFailedGatewaysAndBack() throws Exception {
        for (int index = 0; index < 200; index++) {
            auction.putCampaign(index, workload.getCampaigns().get(index));
        }
        workload.getLists().forEach(auction::putList);
        List<String> urls = new ArrayList<>();
        for (Behavior behavior : Behavior.values()) {
            urls.add(startGateway(behavior));
        }
        urls.add(startGateway(Behavior.HEALTHY));
        var target = new LoadTarget(
                () -> urls.subList(0, getElapsedSeconds() < 3 ? 5 : 6), "token", List.of(), "", Map::of, null);
        Path file = directory.resolve("run.record");
        LoadListener listener = new LoadListener() {
            @Override
            public void onProgress(String line) {}

            @Override
            public void onStart(Instant time) {
                startTime = time;
            }
        };

        LoadSummary summary = new LoadGenerator(
                        workload,
                        target,
                        LoadOptions.createForSingleGenerator(0, Routing.FAILOVER, Duration.ofSeconds(4)),
                        listener)
                .runLoad(file);

        List<List<Exchange>> seconds = new ArrayList<>();
        History.readRecords(List.of(file)).forEachSecond((exchanges, _) -> seconds.add(exchanges));
        assertThat(seconds.get(2))
                .filteredOn(exchange -> exchange.gatewayUrl().equals(urls.getFirst()))
                .hasSizeGreaterThan(200);
        assertThat(seconds.get(7).stream().map(Exchange::gatewayUrl).distinct()).hasSameElementsAs(urls);
        assertThat(seconds.stream()
                        .flatMap(List::stream)
                        .filter(exchange -> exchange.answer().outcome() == RequestOutcome.LOST)
                        .map(Exchange::gatewayUrl))
                .isSubsetOf(urls.get(Behavior.SILENT.ordinal()), urls.get(Behavior.RESETTING.ordinal()));
        assertThat(summary.requestCount()).isEqualTo(2_400);
        assertThat(seconds.stream()
                        .flatMap(List::stream)
                        .map(exchange -> exchange.answer().bid()))
                .as("bids with a native creative")
                .anyMatch(bid -> bid != null && bid.creativeId().equals("n"));
        var report = Verifier.verifyRecords(List.of(file), VerifyOptions.DEFAULTS);
        assertThat(report.bidShare()).isEqualTo(summary.bidShare());
        assertThat(report.getCheck(Check.Name.ANSWERS).verdict()).isEqualTo(Check.Verdict.PASSED);
        assertThat(report.getCheck(Check.Name.P5).verdict()).isEqualTo(Check.Verdict.PASSED);
        assertThat(report.getCheck(Check.Name.P4).verdict()).isEqualTo(Check.Verdict.NOT_EXERCISED);
        assertThat(report.getCheck(Check.Name.ACCOUNTING).verdict()).isEqualTo(Check.Verdict.NOT_EXERCISED);
    }

    @Test
    void refusesAWrongTokenBeforeItStarts() throws Exception {
        var target = LoadTarget.forUrls(List.of(startGateway(Behavior.HEALTHY)), "wrong", List.of(), "");
        assertThatIOException()
                .isThrownBy(() -> new LoadGenerator(workload, target, LoadOptions.DEFAULTS, _ -> {})
                        .runLoad(directory.resolve("run.record")))
                .withMessageContaining("refuses the bid token");
        assertThat(directory).isEmptyDirectory();
    }

    @ParameterizedTest
    @CsvSource({"FIFO, 40, 40", "LIFO, 1, 39"})
    void reusesConnectionsInTheGivenOrder(ConnectionOptions.Reuse reuse, int minUsedCount, int maxUsedCount)
            throws Exception {
        var target = LoadTarget.forUrls(List.of(startGateway(Behavior.HEALTHY)), "token", List.of(), "");
        LoadOptions options = LoadOptions.DEFAULTS.withConnections(new ConnectionOptions(40, 40, reuse, false));

        new LoadGenerator(new Workload(WorkloadSpec.createZipf(1, 200, 60, 2)), target, options, _ -> {}).runLoad(null);

        assertThat(callerPorts).hasSizeBetween(minUsedCount, maxUsedCount);
    }

    @ParameterizedTest
    @CsvSource({"200, 2", "503, 7"})
    void recordsRefusedReportOfRunningReplica(int readinessStatus, int durationSeconds) throws Exception {
        var target = LoadTarget.forUrls(
                List.of(startGateway(Behavior.HEALTHY)),
                "token",
                List.of(startReplica(200, 200), startReplica(readinessStatus, 503)),
                "token");
        Path file = directory.resolve("run.record");

        new LoadGenerator(
                        new Workload(WorkloadSpec.createZipf(1, 200, 60, durationSeconds)),
                        target,
                        LoadOptions.DEFAULTS,
                        _ -> {})
                .runLoad(file);

        List<SpendPoll> polls = History.readRecords(List.of(file)).getPolls();
        assertThat(polls).anyMatch(SpendPoll::isCurrent);
        assertThat(polls).anyMatch(poll -> poll.reports().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recordsSilentReplicaUnlessItIsRemoved(boolean isMember) throws Exception {
        try (var silentSocket = new ServerSocket(0, 1_000, InetAddress.getLoopbackAddress())) {
            String silentUrl = "http://127.0.0.1:" + silentSocket.getLocalPort();
            List<String> urls = List.of(startReplica(200, 200), silentUrl);
            if (isMember) {
                memberUrls.add(silentUrl);
            }
            var target = LoadTarget.forUrls(List.of(startGateway(Behavior.HEALTHY)), "token", urls, "token");
            try (var httpClient = new BlockingHttpClient((JdkSslContext)
                    SslContextBuilder.forClient().sslProvider(SslProvider.JDK).build())) {
                var wallet = new WalletClient(httpClient, target);
                var clock = new RunClock(Instant.now());
                var _ = wallet.pollResource(SpendPoll.Scope.FINAL, "/v1/spend", Duration.ofSeconds(1), clock);
                assertThat(wallet.fetchLeaseTtlMillis()).isPositive();

                assertThat(wallet.collectRemainingRefusals(clock))
                        .filteredOn(poll -> poll.scope() == SpendPoll.Scope.UNRESPONSIVE_REPLICA)
                        .hasSize(isMember ? 1 : 0);
            }
        }
    }

    @Test
    void detectsOneRepeatedBidId() throws Exception {
        workload.getLists().forEach(auction::putList);
        for (int index = 0; index < 200; index++) {
            auction.putCampaign(index, workload.getCampaigns().get(index));
        }
        var bidCount = new AtomicInteger();
        bidIdSupplier = () -> bidCount.incrementAndGet() == 100 ? "bid-1-99" : "bid-1-" + bidCount.get();
        var target = LoadTarget.forUrls(List.of(startGateway(Behavior.HEALTHY)), "token", List.of(), "");
        Path file = directory.resolve("run.record");

        new LoadGenerator(
                        new Workload(WorkloadSpec.createZipf(1, 200, 300, 2).withFeatureShare(0.5)),
                        target,
                        LoadOptions.DEFAULTS,
                        _ -> {})
                .runLoad(file);

        assertThat(Verifier.verifyRecords(List.of(file), VerifyOptions.DEFAULTS)
                        .getCheck(Check.Name.ANSWERS)
                        .examples())
                .singleElement()
                .asString()
                .endsWith("was used before");
    }

    @Test
    void sendsAndVerifiesOnlyDuringBursts() throws Exception {
        workload.getLists().forEach(auction::putList);
        for (int index = 0; index < 200; index++) {
            auction.putCampaign(index, workload.getCampaigns().get(index));
        }
        var target = LoadTarget.forUrls(List.of(startGateway(Behavior.HEALTHY)), "token", List.of(), "");
        Path file = directory.resolve("run.record");
        WorkloadSpec spec =
                WorkloadSpec.createZipf(1, 200, 300, 3).withFeatureShare(0.5).withBurstSeconds(1);

        LoadSummary summary =
                new LoadGenerator(new Workload(spec), target, LoadOptions.DEFAULTS, _ -> {}).runLoad(file);

        List<Integer> requestCounts = new ArrayList<>();
        History.readRecords(List.of(file)).forEachSecond((exchanges, _) -> requestCounts.add(exchanges.size()));
        assertThat(requestCounts).containsExactly(300, 0, 300);
        assertThat(summary.offeredPerSecond()).isEqualTo(300);
        assertThat(Verifier.verifyRecords(List.of(file), VerifyOptions.DEFAULTS)
                        .getCheck(Check.Name.ANSWERS)
                        .examples())
                .isEmpty();
    }

    private String startReplica(int readinessStatus, int spendStatus) throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    try (exchange) {
                        exchange.getRequestBody().readAllBytes();
                        String path = exchange.getRequestURI().getPath();
                        int status = switch (path) {
                            case "/readyz" -> readinessStatus;
                            case "/v1/campaigns/w-c0" -> 404;
                            default -> path.endsWith("/spend") ? spendStatus : 200;
                        };
                        exchange.sendResponseHeaders(status, 0);
                        exchange.getResponseBody()
                                .write("{\"lease_ttl_ms\": 2000, \"campaign_id\": \"w-c0\", \"nodes\": %s}"
                                        .formatted(memberUrls.stream()
                                                .map("{\"role\": \"wallet\", \"http_url\": \"%s\"}"::formatted)
                                                .toList())
                                        .getBytes(StandardCharsets.UTF_8));
                    }
                });
        servers.add(server);
        server.start();
        memberUrls.add("http://127.0.0.1:" + server.getAddress().getPort());
        return memberUrls.getLast();
    }

    private long getElapsedSeconds() {
        return Duration.between(startTime, Instant.now()).toSeconds();
    }

    private String startGateway(Behavior behavior) throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    long second = getElapsedSeconds();
                    handleExchange(exchange, second >= 0 && second < 3 ? behavior : Behavior.HEALTHY);
                });
        servers.add(server);
        server.start();
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    private void handleExchange(HttpExchange exchange, Behavior behavior) throws IOException {
        byte[] body = exchange.getRequestBody().readAllBytes();
        if (behavior == Behavior.SILENT) {
            return;
        }
        try (exchange) {
            if (behavior == Behavior.RESETTING) {
                return;
            }
            if (behavior == Behavior.DRAINING) {
                exchange.getResponseHeaders().set("Connection", "close");
            }
            if (exchange.getRequestMethod().equals("GET")) {
                exchange.sendResponseHeaders(behavior == Behavior.HEALTHY ? 200 : 503, -1);
            } else if (!"Bearer token".equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
                exchange.sendResponseHeaders(401, -1);
            } else if (behavior == Behavior.REFUSING) {
                sendNoBid(exchange, RequestOutcome.UNAVAILABLE);
            } else {
                answerRequest(exchange, body);
            }
        } catch (InvalidRequestException exception) {
            throw new IOException(exception);
        }
    }

    private synchronized void answerRequest(HttpExchange exchange, byte[] body)
            throws IOException, InvalidRequestException {
        if (exchange.getRequestHeaders().containsKey("X-OpenRTB-Version")) {
            callerPorts.add(exchange.getRemoteAddress().getPort());
        }
        var result = auction.runAuction(body, 0, _ -> 0);
        if (result.outcome() != RequestOutcome.BID) {
            sendNoBid(exchange, result.outcome());
            return;
        }
        var writer = new BidResponseWriter();
        writer.begin(result.requestId());
        writer.addBid(
                bidIdSupplier.get(),
                "1",
                result.priceMicros(),
                result.dealId(),
                CreativeTemplate.of(result.campaign(), result.creativeIndex()),
                new BidRequestParser().parse(body, 0, body.length).impressions().getFirst().nativeRequest);
        writer.end();
        exchange.sendResponseHeaders(200, writer.size());
        exchange.getResponseBody().write(writer.array(), 0, writer.size());
    }

    private static void sendNoBid(HttpExchange exchange, RequestOutcome outcome) throws IOException {
        exchange.getResponseHeaders().set("X-No-Bid-Reason", outcome.getLabel());
        exchange.sendResponseHeaders(204, -1);
    }
}
