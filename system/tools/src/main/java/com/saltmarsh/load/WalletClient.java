package com.saltmarsh.load;

import com.alibaba.fastjson2.JSON;
import com.alibaba.fastjson2.JSONObject;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.load.BlockingHttpClient.Reply;
import com.saltmarsh.load.record.SpendPoll;
import com.saltmarsh.load.record.SpendPoll.Scope;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/**
 * The admin calls of a run, all of which are idempotent. Calls rotate over the replicas, so that a replica with old
 * figures is noticed, and a call that fails on one replica moves to the next.
 */
final class WalletClient {
    private static final int IMPORT_BATCH_SIZE = 50_000;
    private static final Duration IMPORT_TIMEOUT = Duration.ofMinutes(2);
    /** Longer than the 5 s for which the wallet waits for an edit to bind. */
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(7);

    /** {@code refusals} are the failed attempts, also of earlier polls, that this poll has shown to be refusals. */
    record PollResult(Reply reply, long sentMicros, long receivedMicros, List<SpendPoll> refusals) {}

    private final Map<String, RefusalTracker> trackersByUrl = new ConcurrentHashMap<>();
    private final BlockingHttpClient httpClient;
    private final List<String> urls;
    private final String token;
    private final AtomicInteger callCount = new AtomicInteger();

    WalletClient(BlockingHttpClient httpClient, LoadTarget target) {
        this.httpClient = httpClient;
        urls = target.walletUrls().stream().map(LoadTarget::normalizeUrl).toList();
        token = target.adminToken();
    }

    void importNewCampaigns(List<Campaign> campaigns) throws IOException, InterruptedException {
        String firstId = campaigns.getFirst().id();
        if (getResource("/v1/campaigns/" + firstId, CALL_TIMEOUT).isSuccess()) {
            throw new IOException(
                    "campaign %s already exists, and its earlier spend would falsify the record; use another id prefix"
                            .formatted(firstId));
        }
        for (int start = 0; start < campaigns.size(); start += IMPORT_BATCH_SIZE) {
            String body = campaigns.subList(start, Math.min(campaigns.size(), start + IMPORT_BATCH_SIZE)).stream()
                    .map(CampaignJson::format)
                    .collect(Collectors.joining("\n", "", "\n"));
            HttpRequest.Builder request = HttpRequest.newBuilder()
                    .header("Content-Type", "application/x-ndjson")
                    .POST(BodyPublishers.ofString(body));
            requireSuccess("the campaign import", sendRequest(request, "/v1/campaigns:import", IMPORT_TIMEOUT));
        }
    }

    long fetchLeaseTtlMillis() throws IOException, InterruptedException {
        return fetchCluster().getLongValue("lease_ttl_ms");
    }

    List<String> fetchGatewayUrls() throws IOException, InterruptedException {
        return fetchCluster().getList("nodes", JSONObject.class).stream()
                .filter(node -> "gateway".equals(node.getString("role")))
                .map(node -> node.getString("http_url"))
                .sorted()
                .toList();
    }

    Reply putCampaign(Campaign campaign) throws InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder()
                .header("Content-Type", "application/json")
                .PUT(BodyPublishers.ofString(CampaignJson.format(campaign)));
        return sendRequest(request, "/v1/campaigns/" + campaign.id(), CALL_TIMEOUT);
    }

    private Reply getResource(String path, Duration timeoutPerReplica) throws InterruptedException {
        return sendRequest(HttpRequest.newBuilder(), path, timeoutPerReplica);
    }

    /** Like {@link #getResource}, and tells a refusal from the failure of a replica that is draining or starting. */
    PollResult pollResource(Scope scope, String path, Duration timeoutPerReplica, RunClock clock)
            throws InterruptedException {
        long sentMicros = clock.getMicros();
        Map<String, Reply> repliesByUrl = new HashMap<>();
        Reply reply = sendRequest(HttpRequest.newBuilder(), path, timeoutPerReplica, repliesByUrl::put);
        long receivedMicros = clock.getMicros();
        List<SpendPoll> refusals = new ArrayList<>();
        for (Map.Entry<String, Reply> attempt : repliesByUrl.entrySet()) {
            RefusalTracker tracker = trackersByUrl.computeIfAbsent(attempt.getKey(), _ -> new RefusalTracker());
            if (attempt.getValue().isServerFailure()) {
                tracker.addFailure(new SpendPoll(scope, sentMicros, receivedMicros, List.of()));
            }
            if (tracker.needsProbe()) {
                long probeMicros = clock.getMicros();
                HttpRequest probe = HttpRequest.newBuilder(URI.create(attempt.getKey() + "/readyz"))
                        .build();
                refusals.addAll(tracker.applyProbe(httpClient.sendRequest(probe, timeoutPerReplica), probeMicros));
            }
        }
        return new PollResult(reply, sentMicros, receivedMicros, refusals);
    }

    private JSONObject fetchCluster() throws IOException, InterruptedException {
        Reply reply = getResource("/v1/cluster", CALL_TIMEOUT);
        requireSuccess("GET /v1/cluster", reply);
        return JSON.parseObject(reply.body());
    }

    private Reply sendRequest(HttpRequest.Builder request, String path, Duration timeout) throws InterruptedException {
        return sendRequest(request, path, timeout, (_, _) -> {});
    }

    private Reply sendRequest(
            HttpRequest.Builder request, String path, Duration timeout, BiConsumer<String, Reply> replyListener)
            throws InterruptedException {
        request.header("Authorization", "Bearer " + token);
        int firstIndex = callCount.getAndIncrement();
        for (int attempt = 1; ; attempt++) {
            String url = urls.get((firstIndex + attempt) % urls.size());
            Reply reply =
                    httpClient.sendRequest(request.uri(URI.create(url + path)).build(), timeout);
            replyListener.accept(url, reply);
            if (!reply.isServerFailure() || attempt == urls.size()) {
                return reply;
            }
        }
    }

    private static void requireSuccess(String operation, Reply reply) throws IOException {
        if (!reply.isSuccess()) {
            throw new IOException(operation + " failed: " + reply);
        }
    }
}
