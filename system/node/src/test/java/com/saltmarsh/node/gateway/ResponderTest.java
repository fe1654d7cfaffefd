package com.saltmarsh.node.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.http.HealthEndpoints;
import com.saltmarsh.http.HttpBinding;
import com.saltmarsh.http.RawHttpClient;
import com.saltmarsh.node.gateway.http.BidServer;
import com.saltmarsh.protocol.cell.Caller.Bid;
import com.saltmarsh.protocol.cell.Delivery;
import com.saltmarsh.protocol.cell.RequestStage;
import com.saltmarsh.protocol.cell.TestDeliveries;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.FundingSource;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.Token;
import com.saltmarsh.security.TokenStore;
import com.saltmarsh.socket.TcpListener;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoop;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A worker's responses over a real connection, with this test in place of the cell's thread. */
class ResponderTest {
    private static final long LONG_MILLIS = 600_000;
    private static final Bid BID = createBid(createDefinition("x"));

    private final EventLoop loop = EventLoops.createLoop("worker");
    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final HealthEndpoints health = new HealthEndpoints(registry, () -> true);
    private final BidMetrics metrics = new BidMetrics(registry);
    private final BlockingQueue<WorkerRequest> requests = new LinkedBlockingQueue<>();
    private final BlockingQueue<Delivery.Result> results = new LinkedBlockingQueue<>();
    private final Responder responder = new Responder(
            loop,
            LONG_MILLIS * 1_000_000,
            new BidRenderer(new TemplateCache(), (_, _) -> {}),
            metrics.createRecorder(),
            new WorkerAdmission(1, 0),
            this::recordResult);
    private Runnable afterResult = () -> {};
    private boolean isRefusing;
    private TcpListener listener;
    private RawHttpClient client;

    @BeforeEach
    void startServer() throws Exception {
        var tokens = new TokenStore(List.of(new Token("a", Scope.BID, "secret")));
        listener = new BidServer(
                        loop, tokens, health, BidServer.Timeouts.of(Duration.ofMinutes(1)), (body, exchange) -> {
                            var request = new WorkerRequest(body, exchange, 0, null, null);
                            request.hasWholeDeadline = true;
                            if (isRefusing) {
                                responder.refuseLater(exchange, System.nanoTime());
                            } else {
                                responder.addRequest(
                                        request,
                                        getNanosAfter(Long.parseLong(new String(body, StandardCharsets.UTF_8))));
                            }
                            requests.add(request);
                        })
                .listen(new HttpBinding(new Address("127.0.0.1", 0), null));
        client = new RawHttpClient(listener.getPort());
    }

    @AfterEach
    void stopServer() throws Exception {
        client.close();
        listener.close();
        var _ = loop.shutdownGracefully(0, 0, SECONDS);
    }

    @Test
    void writesBidAndCountsIt() throws Exception {
        deliverBid(sendRequest(LONG_MILLIS), LONG_MILLIS);

        assertThat(client.readResponse().body()).contains("\"cid\":\"c\"");
        assertThat(results.poll(30, SECONDS)).isEqualTo(Delivery.Result.WRITTEN);
        assertThat(readMetrics())
                .contains(
                        "bids_total{funding_source=\"bidder\"} 1.0",
                        "bid_micros_total 7.0",
                        "duration_seconds_count 1");
    }

    @Test
    void reportsWriteOnlyOnceTheCallerCanReadTheResponse() throws Exception {
        WorkerRequest request = sendRequest(LONG_MILLIS);
        var responseRead = new CompletableFuture<Boolean>();
        request.answer = TestDeliveries.createDelivery(List.of(BID), getNanosAfter(LONG_MILLIS));
        // The blocked loop cannot flush, so the response must have left before the result.
        afterResult = responseRead::join;
        loop.execute(() -> responder.writeAnswers(List.of(request)));

        try {
            assertThat(results.poll(30, SECONDS)).isEqualTo(Delivery.Result.WRITTEN);
            assertThat(client.readResponse().status()).isEqualTo(200);
        } finally {
            responseRead.complete(true);
        }
    }

    @Test
    void discardsBidThatCannotBeRendered() throws Exception {
        WorkerRequest request = sendRequest(LONG_MILLIS);
        List<Bid> bids = List.of(createBid(createDefinition("x").withoutMarkup()));

        answerRequest(request, TestDeliveries.createDelivery(bids, getNanosAfter(LONG_MILLIS)));

        assertThat(client.readResponse().headers().get("X-No-Bid-Reason")).isEqualTo("unavailable");
        assertThat(results).containsExactly(Delivery.Result.DISCARDED);
    }

    @Test
    void discardsBidsOfOversizedResponse() throws Exception {
        WorkerRequest request = sendRequest(LONG_MILLIS);
        List<Bid> bids = Collections.nCopies(16, createBid(createDefinition("x".repeat(256 << 10))));

        answerRequest(request, TestDeliveries.createDelivery(bids, getNanosAfter(LONG_MILLIS)));

        assertThat(client.readResponse().status()).isEqualTo(400);
        assertThat(results).containsExactly(Delivery.Result.DISCARDED);
    }

    @Test
    void answersWithoutTheCellAndDiscardsItsLateBid() throws Exception {
        WorkerRequest request = sendRequest(1);

        assertThat(client.readResponse().headers().get("X-No-Bid-Reason")).isEqualTo("timeout");

        deliverBid(request, LONG_MILLIS);

        assertThat(results.poll(30, SECONDS)).isEqualTo(Delivery.Result.DISCARDED);
        assertThat(metrics.countBids()).isZero();
    }

    @Test
    void countsTheStageOfAnExpiredRequestOnce() throws Exception {
        WorkerRequest request = sendRequest(1);
        assertThat(client.readResponse().status()).isEqualTo(204);

        answerRequest(request, RequestStage.STORE);

        assertThat(readMetrics()).contains("{reason=\"timeout\"} 1.0", "{stage=\"store\"} 1.0");
        assertThat(metrics.countMissedDeadlines()).isOne();
    }

    @Test
    void writesNoBidAfterItsPermissionHasExpired() throws Exception {
        WorkerRequest request = sendRequest(LONG_MILLIS);
        deliverBid(request, 0);
        assertThat(results.poll(30, SECONDS)).isEqualTo(Delivery.Result.EXPIRED);

        answerRequest(request, NoBidReason.UNAVAILABLE);

        assertThat(client.readResponse().headers().get("X-No-Bid-Reason")).isEqualTo("unavailable");
    }

    @Test
    void pipelinedBidHasNoResultUntilTheEarlierRequestIsAnswered() throws Exception {
        WorkerRequest first = sendRequest(LONG_MILLIS);
        deliverBid(sendRequest(LONG_MILLIS), LONG_MILLIS);
        assertThat(results).isEmpty();

        answerRequest(first, NoBidReason.NO_MATCH);

        assertThat(results).containsExactly(Delivery.Result.WRITTEN);
        assertThat(client.readResponse().status()).isEqualTo(204);
        assertThat(client.readResponse().status()).isEqualTo(200);
    }

    @Test
    void pipelinedBidIsNotChargedIfItStaysBlocked() throws Exception {
        WorkerRequest first = sendRequest(LONG_MILLIS);
        deliverBid(sendRequest(50), LONG_MILLIS);
        assertThat(results.poll(30, SECONDS)).isEqualTo(Delivery.Result.DISCARDED);

        answerRequest(first, NoBidReason.NO_MATCH);

        assertThat(client.readResponse().headers().get("X-No-Bid-Reason")).isEqualTo("no-match");
        assertThat(client.readResponse().headers().get("X-No-Bid-Reason")).isEqualTo("timeout");
    }

    @Test
    void delaysRefusalUntilAPipelinedBidNeedsIt() throws Exception {
        loop.submit(() -> isRefusing = true).get(30, SECONDS);
        sendRequest(LONG_MILLIS);
        loop.submit(() -> isRefusing = false).get(30, SECONDS);
        assertThat(readMetrics()).contains("{reason=\"overload\"} 0.0");

        deliverBid(sendRequest(LONG_MILLIS), LONG_MILLIS);

        assertThat(client.readResponse().headers().get("X-No-Bid-Reason")).isEqualTo("overload");
        assertThat(client.readResponse().status()).isEqualTo(200);
    }

    @Test
    void sendsDelayedRefusalAfterItsDelay() throws Exception {
        WorkerRequest request = sendRequest(LONG_MILLIS);
        long delayNanos = System.nanoTime() - request.arrivalNanos + 20_000_000;
        var refusals = new DelayedRefusals(loop, delayNanos, exchange -> exchange.sendNoBid(NoBidReason.OVERLOAD));
        loop.execute(() -> refusals.addRefusal(request.exchange, System.nanoTime()));

        assertThat(client.readResponse().status()).isEqualTo(204);
        assertThat(System.nanoTime() - request.arrivalNanos).isGreaterThan(delayNanos - 1_000_000);
    }

    private static CampaignDefinition createDefinition(String markup) {
        return CampaignDefinition.of(CampaignJson.parse("""
                {"id": "c", "advertiser_id": "a", "budget_micros": 7, "bid_price_micros": 7,
                 "creatives": [{"id": "b", "width": 1, "height": 1, "markup": "%s"}]}""".formatted(markup)));
    }

    private static Bid createBid(CampaignDefinition definition) {
        return new Bid(
                new Receipt(1, 0, 0, 7, 0, "request", "1"),
                new CatalogEntry(0, 1, definition),
                new Candidate(0, 1, 0, 7, ""),
                FundingSource.BIDDER);
    }

    private void recordResult(WorkerRequest request) {
        results.add(request.deliveryResult);
        afterResult.run();
    }

    private WorkerRequest sendRequest(long timeoutMillis) throws Exception {
        String body = Long.toString(timeoutMillis);
        client.write(
                "POST /openrtb2/bid HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer secret\r\nContent-Length: %d\r\n\r\n%s"
                        .formatted(body.length(), body));
        return requests.poll(30, SECONDS);
    }

    private void deliverBid(WorkerRequest request, long permissionMillis) throws Exception {
        answerRequest(request, TestDeliveries.createDelivery(List.of(BID), getNanosAfter(permissionMillis)));
    }

    private void answerRequest(WorkerRequest request, Object answer) throws Exception {
        request.answer = answer;
        loop.submit(() -> responder.writeAnswers(List.of(request))).get(30, SECONDS);
    }

    private String readMetrics() {
        return new String(health.createResponse("/metrics").body(), StandardCharsets.UTF_8);
    }

    private static long getNanosAfter(long millis) {
        return System.nanoTime() + millis * 1_000_000;
    }
}
