package com.saltmarsh.faultsuite;

import static com.saltmarsh.faultsuite.TestCluster.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.saltmarsh.admin.client.AdminApiException;
import com.saltmarsh.admin.client.AdminClient;
import com.saltmarsh.cluster.NodeRole;
import com.saltmarsh.security.Scope;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Kills the leader together with a cell, so that no witness can close a stream. A small campaign must keep bidding, and
 * the lease's write-off must charge what it showed, and nothing to campaigns that the cell could not have spent.
 */
final class WriteOff {
    private static final String BID_REQUEST = """
            {"id": "write-off", "site": {"domain": "small.test"}, "imp": [{"id": "1", "banner": {"w": 301, "h": 251}}]}""";

    /** The lost cell's slice and allowance together are below 60% of the budget. */
    private static final int EXPECTED_BID_COUNT = 80;

    private final TestCluster cluster;
    private final AdminClient client;
    private long writtenOffLeaseId;
    private long chargedMicros;

    private WriteOff(TestCluster cluster, AdminClient client) {
        this.cluster = cluster;
        this.client = client;
    }

    static void loseCellAndWriteOff(FaultInjector injector) throws Exception {
        try (AdminClient client = injector.cluster.createAdminClient()) {
            new WriteOff(injector.cluster, client).runScript(injector);
        }
    }

    private void runScript(FaultInjector injector) throws Exception {
        putCampaign("small", "active");
        putCampaign("paused", "paused");
        Thread.sleep(200);
        List<Node> nodes = injector.selectNodes(Target.LEADER_AND_CELL);
        injector.killNodes(nodes);
        waitUntil("a lease is in doubt", this::hasLeaseInDoubt);
        putCampaign("later", "active");
        Node gateway = FaultInjector.excludeNodes(cluster.getNodes(NodeRole.GATEWAY), nodes)
                .getFirst();
        var bidCount = new AtomicInteger();
        waitUntil("the small campaign has bid", () -> bidCount.addAndGet(countBids(gateway)) >= EXPECTED_BID_COUNT);

        waitUntil("the lease is written off", this::tryWriteOff);
        for (String id : List.of("paused", "later")) {
            requireMicros(
                    id + " spent_micros",
                    client.getJson("/v1/campaigns/" + id + "/spend?allow_stale=true")
                            .required("spent_micros")
                            .asLong(),
                    0);
        }
        injector.restartNodes(nodes);
        requireMicros("the sum of the write-off's adjustments", sumWriteOffAdjustments(), chargedMicros);
    }

    /** The budget is 200 prices. */
    private void putCampaign(String id, String status) throws IOException {
        String campaign = """
            {"id": "%1$s", "advertiser_id": "test", "status": "%2$s", "budget_micros": 2000000, "bid_price_micros": 10000,
             "targeting": {"domains": ["%1$s.test"]},
             "creatives": [{"id": "banner", "format": "banner", "width": 301, "height": 251, "markup": "x"}]}""".formatted(id, status);
        AdminClient.readJson(client.sendRequest(
                "PUT",
                "/v1/campaigns/" + id,
                Map.of("Content-Type", "application/json"),
                BodyPublishers.ofString(campaign)));
    }

    private boolean hasLeaseInDoubt() {
        try {
            return findLeaseInDoubt().isPresent();
        } catch (IOException _) {
            return false; // The wallet has no leader yet.
        }
    }

    private Optional<JsonNode> findLeaseInDoubt() throws IOException {
        return client.getJson("/v1/cluster")
                .required("leases")
                .valueStream()
                .filter(lease -> lease.required("state").asText().equals("in_doubt"))
                .findFirst();
    }

    private int countBids(Node gateway) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(gateway.getHttpUrl() + "/openrtb2/bid"))
                .header("Authorization", "Bearer " + cluster.getSecret(Scope.BID))
                .POST(BodyPublishers.ofString(BID_REQUEST))
                .build();
        return cluster.httpClient.send(request, BodyHandlers.discarding()).statusCode() == 200 ? 1 : 0;
    }

    /** The wallet refuses while the lease can still bid, and if the other cells' spend has changed the amount. */
    private boolean tryWriteOff() throws IOException {

        JsonNode lease = findLeaseInDoubt().orElseThrow();
        long shownMicros = lease.required("write_off_micros").asLong();
        JsonNode result;
        try {
            result = client.sendJson(
                    "POST",
                    "/v1/leases/%s:write-off?expected_micros=%d".formatted(lease.required("id"), shownMicros),
                    Map.of());
        } catch (AdminApiException exception) {
            if (exception.getStatus() == 409) {
                return false;
            }
            throw exception;
        }
        writtenOffLeaseId = lease.required("id").asLong();
        chargedMicros = result.required("charged_micros").asLong();
        requireMicros("charged_micros", chargedMicros, shownMicros);
        return true;
    }

    /**
     * Measures the charge independently of the response. Presumed spend cannot do that, because it falls as soon as a copy of
     * the log confirms a bid. The write-off's adjustments are the lease's first ones, and each receipt that is found later starts
     * with a negative one. The final reconciliation compares all of them with the campaigns' presumed spend.
     */
    private long sumWriteOffAdjustments() throws IOException {
        String prefix = "adjustment-%d-".formatted(writtenOffLeaseId);
        SortedMap<Long, Long> microsByNumber = new TreeMap<>();
        try (MappingIterator<JsonNode> rows = new ObjectMapper()
                .readerFor(JsonNode.class)
                .readValues(client.openStream("/v1/receipts?allow_incomplete=true"))) {
            rows.forEachRemaining(row -> {
                String id = row.path("adjustment_id").asText();
                if (id.startsWith(prefix)) {
                    microsByNumber.put(
                            Long.valueOf(id.substring(prefix.length())),
                            row.required("price_micros").asLong());
                }
            });
        }
        return microsByNumber.values().stream()
                .mapToLong(Long::longValue)
                .takeWhile(micros -> micros > 0)
                .sum();
    }

    private static void requireMicros(String name, long micros, long expectedMicros) {
        if (micros != expectedMicros) {
            throw new IllegalStateException("%s is %d, expected %d".formatted(name, micros, expectedMicros));
        }
    }
}
