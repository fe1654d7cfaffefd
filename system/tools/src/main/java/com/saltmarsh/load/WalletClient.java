package com.saltmarsh.load;

import com.alibaba.fastjson2.JSON;
import com.alibaba.fastjson2.JSONObject;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.campaign.ExclusionList;
import com.saltmarsh.load.BlockingHttpClient.Reply;
import com.saltmarsh.load.record.SpendPoll;
import com.saltmarsh.load.record.SpendPoll.Scope;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    /** How long the end of a run waits for a restarting replica to listen. */
    private static final Duration RESTART_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration PROBE_INTERVAL = Duration.ofMillis(200);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

    /** {@code refusals} are the failed attempts, also of earlier polls, that this poll has shown to be refusals. */
    record PollResult(Reply reply, long sentMicros, long receivedMicros, List<SpendPoll> refusals) {}

    private final Map<String, RefusalTracker> trackersByUrl = new ConcurrentHashMap<>();
    private final Set<String> removedUrls = ConcurrentHashMap.newKeySet();
    private final Set<String> knownReplicaUrls = ConcurrentHashMap.newKeySet();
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

    void putList(ExclusionList list) throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder()
                .header("Content-Type", "application/json")
                .PUT(BodyPublishers.ofString(list.toTree().toString()));
        requireSuccess(
                "the creation of list " + list.id(), sendRequest(request, "/v1/lists/" + list.id(), IMPORT_TIMEOUT));
    }

    long fetchLeaseTtlMillis() throws IOException, InterruptedException {
        JSONObject cluster = fetchCluster();
        knownReplicaUrls.addAll(listNodeUrls(cluster, "wallet"));
        return cluster.getLongValue("lease_ttl_ms");
    }

    List<String> fetchGatewayUrls() throws IOException, InterruptedException {
        return listNodeUrls(fetchCluster(), "gateway");
    }

    private static List<String> listNodeUrls(JSONObject cluster, String role) {
        return cluster.getList("nodes", JSONObject.class).stream()
                .filter(node -> role.equals(node.getString("role")))
                .map(node -> node.getString("http_url"))
                .sorted()
                .toList();
    }

    /** Replaces the current version, so an attempt that is delayed cannot undo a later edit. */
    Reply putCampaign(Campaign campaign) throws InterruptedException {
        return replaceResource("/v1/campaigns/" + campaign.id(), CampaignJson.format(campaign));
    }

    /** As {@link #putCampaign}. */
    Reply replaceList(ExclusionList list) throws InterruptedException {
        return replaceResource("/v1/lists/" + list.id(), list.toTree().toString());
    }

    private Reply replaceResource(String path, String json) throws InterruptedException {
        Reply current = getResource(path, CALL_TIMEOUT);
        if (!current.isSuccess()) {
            return current;
        }
        HttpRequest.Builder request = HttpRequest.newBuilder()
                .header("Content-Type", "application/json")
                .header("If-Match", current.entityTag())
                .PUT(BodyPublishers.ofString(json));
        return sendRequest(request, path, CALL_TIMEOUT);
    }

    private Reply getResource(String path, Duration timeoutPerReplica) throws InterruptedException {
        return sendRequest(HttpRequest.newBuilder(), path, timeoutPerReplica);
    }

    /** Like {@link #getResource}, and tells a refusal from the failure of a replica that is restarting or removed. */
    PollResult pollResource(Scope scope, String path, Duration timeoutPerReplica, RunClock clock)
            throws InterruptedException {
        long sentMicros = clock.getMicros();
        Map<String, Reply> repliesByUrl = new HashMap<>();
        Reply reply = sendRequest(HttpRequest.newBuilder(), path, timeoutPerReplica, repliesByUrl::put);
        long receivedMicros = clock.getMicros();
        List<SpendPoll> refusals = new ArrayList<>();
        for (Map.Entry<String, Reply> attempt : repliesByUrl.entrySet()) {
            String url = attempt.getKey();
            RefusalTracker tracker = trackersByUrl.computeIfAbsent(url, _ -> new RefusalTracker());
            if (attempt.getValue().isServerFailure()) {
                tracker.addFailure(new SpendPoll(scope, sentMicros, receivedMicros, List.of()));
            } else {
                removedUrls.remove(url);
            }
            if (tracker.needsProbe()) {
                refusals.addAll(probeReplica(url, tracker, timeoutPerReplica, clock));
            }
        }
        return new PollResult(reply, sentMicros, receivedMicros, refusals);
    }

    /** Returns the refusals among the failures that no poll has decided. It follows the last {@link #pollResource}. */
    List<SpendPoll> collectRemainingRefusals(RunClock clock) throws InterruptedException {
        long deadlineNanos = clock.getNanos() + RESTART_TIMEOUT.toNanos();
        List<SpendPoll> refusals = new ArrayList<>();
        for (Map.Entry<String, RefusalTracker> entry : trackersByUrl.entrySet()) {
            String url = entry.getKey();
            RefusalTracker tracker = entry.getValue();
            while (!tracker.listUnexcusedFailures().isEmpty() && clock.getNanos() < deadlineNanos) {
                Thread.sleep(PROBE_INTERVAL);
                refusals.addAll(probeReplica(url, tracker, PROBE_TIMEOUT, clock));
            }
            refusals.addAll(excludeIfRemoved(url, tracker.listUnexcusedFailures()));
        }
        return refusals;
    }

    private List<SpendPoll> probeReplica(String url, RefusalTracker tracker, Duration timeout, RunClock clock)
            throws InterruptedException {
        long sentMicros = clock.getMicros();
        Reply reply = httpClient.sendRequest(
                HttpRequest.newBuilder(URI.create(url + "/readyz")).build(), timeout);
        List<SpendPoll> refusals = tracker.applyProbe(reply, sentMicros);
        return reply.status() == 0 ? excludeIfRemoved(url, refusals) : refusals;
    }

    /** Scaling is not a fault. If every target URL is an alias of a listed one, any removal may be that of {@code url}. */
    private List<SpendPoll> excludeIfRemoved(String url, List<SpendPoll> failures) throws InterruptedException {
        if (!failures.isEmpty() && !removedUrls.contains(url)) {
            Reply reply = getResource("/v1/cluster", PROBE_TIMEOUT);
            if (reply.isSuccess()) {
                List<String> memberUrls = listNodeUrls(JSON.parseObject(reply.body()), "wallet");
                boolean hasOnlyAliases = Collections.disjoint(knownReplicaUrls, urls);
                if (!memberUrls.contains(url) && (!hasOnlyAliases || !memberUrls.containsAll(knownReplicaUrls))) {
                    removedUrls.add(url);
                }
            }
        }
        return removedUrls.contains(url) ? List.of() : failures;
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
