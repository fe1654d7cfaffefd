package com.saltmarsh.admin;

import static com.saltmarsh.admin.ApiCaller.formatBidRequest;
import static com.saltmarsh.admin.ApiCaller.formatCampaign;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.admin.ApiCaller.Reply;
import com.saltmarsh.admin.client.AdminClient;
import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.http.HttpBinding;
import com.saltmarsh.http.HttpServer;
import com.saltmarsh.http.Router;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.AdminCommand.PutCampaigns;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.SecretsDirectory;
import com.saltmarsh.security.TokenFile;
import com.saltmarsh.security.TokenStore;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoopGroup;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdminApiTest {
    private static final String DOMAIN = "news.example";

    private final EventLoopGroup group = EventLoops.createGroup("admin-test", 1);
    private final InMemoryWallet wallet = new InMemoryWallet();
    private final Router router = new Router();
    private final AdminApi api = new AdminApi(wallet, wallet, Timeouts.DEFAULT);
    private TokenStore tokens;
    private ApiCaller admin;
    private ApiCaller reader;

    @BeforeEach
    void startServer(@TempDir Path directory) throws Exception {
        SecretsDirectory.initialize(directory);
        String adminToken =
                new TokenFile(directory).addToken("ad-operations", Scope.ADMIN).secret();
        String readOnlyToken =
                new TokenFile(directory).addToken("dashboard", Scope.READ_ONLY).secret();
        tokens = new TokenStore(new TokenFile(directory).readTokens());
        api.addRoutes(router);
        int port = HttpServer.start(group, new HttpBinding(new Address("127.0.0.1", 0), null), router, tokens)
                .getPort();
        admin = new ApiCaller("http://127.0.0.1:" + port, adminToken);
        reader = new ApiCaller(admin.baseUrl(), readOnlyToken);
        putBudget(1_000_000).expectStatus(201);
    }

    @AfterEach
    void stopServer() {
        group.shutdownGracefully();
    }

    @Test
    void describesEveryRouteAndItsScopeInOpenApi() {
        OpenApiDescription.INSTANCE.checkRoutes(router, "campaigns|spend|cluster");
    }

    @Test
    void listsStateAndSpendRate() {
        assertThat(getDelivery()).hasToString("{\"state\":\"active\",\"spent_micros\":0,\"today_spent_micros\":0}");
        wallet.openCell(1_000_000);
        api.sampleSpend();
        wallet.advanceClock(3000); // Each reading of the monotonic clock adds a second.
        wallet.applyReport(600_000, 0, 0);
        assertThat(getDelivery().path("spend_micros_per_second").asLong()).isEqualTo(150_000);

        wallet.applyReport(399_999, 0, 0);
        for (int count = 0; count < 5; count++) {
            api.sampleSpend();
            wallet.advanceClock(2000);
            wallet.applyReport(0, 0, 0);
        }
        assertThat(getDelivery())
                .hasToString(
                        "{\"state\":\"exhausted\",\"spent_micros\":999999,\"today_spent_micros\":999999,\"spend_micros_per_second\":0}");

        var campaign = (ObjectNode) admin.getJson("/v1/campaigns/sale");
        campaign.put("budget_micros", 2_000_000)
                .put("start_time", "2099-01-01T00:00:00Z")
                .put("end_time", "2099-01-02T00:00:00Z");
        wallet.afterNextProposal = () -> wallet.applyReport(0, 0, 0);
        admin.editCampaign("PUT", "/v1/campaigns/sale", campaign.toString()).expectStatus(200);
        assertThat(getDelivery().path("state").asText()).isEqualTo("not_started");
        wallet.epochMillis = Instant.parse("2099-01-02T00:00:00Z").toEpochMilli();
        assertThat(getDelivery().path("state").asText()).isEqualTo("ended");
    }

    @Test
    void marksStaleSpendInCampaignList() {
        wallet.openCell(40_000);
        api.sampleSpend();
        wallet.advanceClock(2_001);

        assertThat(getDelivery())
                .hasToString("{\"state\":\"active\",\"spent_micros\":0,\"today_spent_micros\":0,\"stale\":true}");
    }

    @Test
    void listsDealCampaignAsActiveWhileItSpendsRemainderBelowItsBidPrice() {
        importFile("", "id,deal_ids\nsale,fixed", "text/csv").expectStatus(200);
        wallet.openCell(1_000_000);
        wallet.applyReport(998_000, 0, 0);
        api.sampleSpend();
        assertThat(getDelivery().path("state").asText()).isEqualTo("exhausted");

        wallet.applyReport(100, 0, 0);

        assertThat(getDelivery().path("state").asText()).isEqualTo("active");
    }

    private JsonNode getDelivery() {
        return reader.getJson("/v1/campaigns").at("/delivery/sale");
    }

    @Test
    void allowsOnlyReadsWithReadOnlyToken() {
        admin.sendRequest("PUT", "/v1/lists/sale", "{\"type\": \"domains\", \"values\": []}")
                .expectStatus(201);
        for (Router.Route route : router.getRoutes()) {
            reader.sendRequest(route.method(), route.pathTemplate().replaceAll("\\{\\w+}", "sale"), "")
                    .expectStatus(route.method().equals("GET") ? 200 : 403);
        }
    }

    @Test
    void refusesUnknownQueryParameterOnEveryRoute() {
        for (Router.Route route : router.getRoutes()) {
            String target = route.pathTemplate().replaceAll("\\{\\w+}", "sale") + "?advertiser=acme";
            assertThat(admin.sendRequest(route.method(), target, "")
                            .expectStatus(400)
                            .path("detail")
                            .asText())
                    .startsWith("query parameter advertiser is unknown");
        }
    }

    @Test
    void preventsLostUpdatesWithEntityTags() {
        String entityTag = reader.sendGet("/v1/campaigns/sale").getHeader("ETag");
        putBudget(2_000_000, "If-Match", entityTag).expectStatus(200);
        putBudget(3_000_000, "If-Match", entityTag).expectStatus(412);
        putBudget(3_000_000, "If-None-Match", "*").expectStatus(412);
        admin.sendRequest("POST", "/v1/campaigns/sale:pause", "", "If-Match", entityTag)
                .expectStatus(412);
        admin.putCampaign("absent", DOMAIN, 1, 1, "If-Match", "*").expectStatus(412);
        assertThat(reader.getJson("/v1/campaigns/sale").path("budget_micros").asLong())
                .isEqualTo(2_000_000);
    }

    @Test
    void namesInvalidFieldsAndAcceptsAnyPrintableId() {
        assertThat(putBudget(0).expectStatus(400).findValuesAsText("field")).containsExactly("budget_micros");
        String campaign = formatCampaign("a/b c+é?", DOMAIN, 1, 1);
        admin.sendRequest("PUT", "/v1/campaigns/other", campaign).expectStatus(400);
        reader.sendGet("/v1/campaigns/other").expectStatus(404);
        admin.sendRequest("PUT", "/v1/campaigns/" + AdminClient.encodeComponent("a/b c+é?"), campaign)
                .expectStatus(201);
    }

    @Test
    void acknowledgesPauseOnlyAfterTheCellConfirmsIt() {
        wallet.openCell(40_000);
        admin.sendRequest("POST", "/v1/campaigns/sale:pause", "").expectStatus(503);
        admin.sendRequest("POST", "/v1/campaigns/sale:pause", "").expectStatus(503);
        importFile("", reader.sendGet("/v1/campaigns:export").getBody(), "application/x-ndjson")
                .expectStatus(503);
        wallet.applyReport(0, 0, 0);
        admin.sendRequest("POST", "/v1/campaigns/sale:pause", "").expectStatus(200);
    }

    @Test
    void acknowledgesPastEndTimeOnlyAfterTheCellConfirmsIt() {
        wallet.openCell(40_000);
        String ended = reader.sendGet("/v1/campaigns:export")
                .getBody()
                .replaceFirst("\\{", "{\"end_time\":\"2020-01-01T00:00:00Z\",");
        importFile("", ended, "application/x-ndjson").expectStatus(503);
        wallet.applyReport(0, 0, 0);
        importFile("", ended, "application/x-ndjson").expectStatus(200);
    }

    @Test
    void acknowledgesEditOfStoppedCampaignUnlessCellMayHaveAnActiveDefinition() {
        wallet.openCell(40_000);
        importFile("", "id,end_time\nsale,2020-01-01", "text/csv").expectStatus(503);
        importFile("", "id,bid_cpm_usd\nsale,3", "text/csv").expectStatus(503);
        wallet.applyReport(0, 0, 0);

        importFile("", "id,bid_cpm_usd\nsale,4", "text/csv").expectStatus(200);
        importFile("", "id,bid_cpm_usd\nsale,5", "text/csv").expectStatus(200);

        importFile("", "id,end_time\nsale,2099-01-01", "text/csv").expectStatus(200);
        importFile("", "id,end_time\nsale,2020-01-01", "text/csv").expectStatus(503);
        admin.sendRequest("POST", "/v1/campaigns/sale:pause", "").expectStatus(503);
    }

    @Test
    void waitsForPauseUntilEveryCellHasPassedTheEndTime() {
        wallet.openCell(40_000);
        Instant time = Instant.ofEpochMilli(wallet.epochMillis);
        importFile("", "id,end_time\nsale," + time.plusSeconds(1), "text/csv").expectStatus(503);
        wallet.applyReport(0, 0, 0);
        importFile("", "id,end_time\nsale," + time.plusSeconds(2), "text/csv").expectStatus(200);

        wallet.advanceClock(3_000);

        admin.sendRequest("POST", "/v1/campaigns/sale:pause", "").expectStatus(503);
    }

    @Test
    void waitsForEveryEditThatShortensTheEndTime() {
        wallet.openCell(40_000);
        Instant endTime = Instant.ofEpochMilli(wallet.epochMillis).plusSeconds(3600);

        importFile("", "id,end_time\nsale," + endTime, "text/csv").expectStatus(503);
        wallet.applyReport(0, 0, 0);
        importFile("", "id,end_time\nsale," + endTime, "text/csv").expectStatus(200);
        importFile("", "id,end_time\nsale," + endTime.minusMillis(1), "text/csv")
                .expectStatus(503);
        importFile("", "id,end_time\nsale," + endTime.plusSeconds(1), "text/csv")
                .expectStatus(200);
    }

    @Test
    void acknowledgesLowerBudgetOnlyAfterItBinds() {
        wallet.openCell(40_000);
        wallet.applyReport(10_000, 0, 0);
        putBudget(9_999).expectStatus(409);
        putBudget(20_000).expectStatus(503);
        putBudget(20_000).expectStatus(503);
        recallSlice(0, 30_000);
        putBudget(20_000).expectStatus(200);
        assertThat(getSpend("available_micros")).isEqualTo(10_000);
    }

    @Test
    void reportsBudgetInForceUntilDecreaseIsDecided() {
        wallet.openCell(40_000);
        putBudget(20_000).expectStatus(503);
        recallSlice(0, 0);
        assertThat(getSpend("budget_micros")).isEqualTo(1_000_000);
        assertThat(getSpend("available_micros")).isEqualTo(960_000);

        recallSlice(0, 40_000);
        assertThat(getSpend("budget_micros")).isEqualTo(20_000);
    }

    @Test
    void restoresBudgetWhenSpendPassesPendingDecrease() {
        wallet.openCell(40_000);
        wallet.afterNextProposal = () -> recallSlice(30_000, 10_000);
        putBudget(20_000).expectStatus(409);
        assertThat(getSpend("available_micros")).isEqualTo(970_000);
    }

    @Test
    void acknowledgesPauseWhileSpendPassesAnEarlierDecrease() {
        wallet.openCell(40_000);
        putBudget(20_000).expectStatus(503);
        wallet.afterNextProposal = () -> {
            recallSlice(30_000, 10_000);
            wallet.applyReport(
                    0,
                    0,
                    wallet.readLedger(
                                    ledger -> ledger.getCampaigns().getCatalog().getVersion())
                            .join());
        };
        JsonNode paused =
                admin.sendRequest("POST", "/v1/campaigns/sale:pause", "").expectStatus(200);
        assertThat(paused.required("budget_micros").asLong()).isEqualTo(20_000);
        assertThat(getSpend("budget_micros")).isEqualTo(30_000);
        assertThat(admin.getJson("/v1/campaigns/sale").required("status").asText())
                .isEqualTo("paused");
    }

    @Test
    void revertsRefusedEditWhoseEarlierBudgetIsSpentToo() {
        wallet.openCell(40_000);
        putBudget(25_000).expectStatus(503);
        wallet.afterNextProposal = () -> recallSlice(30_000, 10_000);
        admin.putCampaign("sale", DOMAIN, 20_000, 7_777).expectStatus(409);
        assertThat(admin.sendGet("/v1/campaigns/sale").getBody())
                .contains("2500")
                .doesNotContain("7777");
        assertThat(getSpend("budget_micros")).isEqualTo(30_000);
    }

    @Test
    void acknowledgesChangeThatConcurrentRaiseSupersedes() {
        var raise = CampaignChange.of(
                CampaignJson.parse(formatCampaign("sale", DOMAIN, 3_000_000, 2_500)), CampaignChange.ANY_VERSION);
        wallet.afterNextProposal = () -> wallet.applyCommand(new PutCampaigns(1, 0, List.of(raise), "other", 0));
        putBudget(2_000_000).expectStatus(200);
        assertThat(getSpend("budget_micros")).isEqualTo(3_000_000);
    }

    @Test
    void neverPresentsStaleReportAsCurrent() {
        wallet.openCell(40_000);
        wallet.applyReport(5_000, 0, 0);
        long reportMillis = wallet.epochMillis;
        wallet.epochMillis = reportMillis + 2_000;
        assertThat(getSpend("spent_micros")).isEqualTo(5_000);
        wallet.epochMillis = reportMillis + 2_001;
        reader.sendGet("/v1/campaigns/sale/spend").expectStatus(503);
        assertThat(reader.sendGet("/v1/spend").getBody()).isEqualTo("{\"campaign_id\":\"sale\",\"stale\":true}\n");
        for (String path : List.of("/v1/spend", "/v1/campaigns/sale/spend")) {
            assertThat(reader.sendGet(path + "?allow_stale=true").getBody())
                    .contains("\"spent_micros\":5000,", "\"stale\":true");
        }
    }

    @Test
    void refusesReadsAndWritesWithoutQuorum() {
        wallet.hasQuorum = false;
        putBudget(2_000_000).expectStatus(503);
        reader.sendGet("/v1/campaigns/sale").expectStatus(503);
        reader.sendGet("/v1/campaigns/sale/spend").expectStatus(503);
        reader.sendGet("/v1/campaigns/unknown/spend?allow_stale=local").expectStatus(503);
        reader.sendGet("/v1/spend?allow_stale=true").expectStatus(503);
    }

    @Test
    void marksEvenRecentFiguresAsStaleWithoutQuorum() {
        wallet.openCell(40_000);
        long reportMillis = wallet.epochMillis + 500;
        wallet.epochMillis = reportMillis;
        wallet.applyReport(5_000, 0, 0);
        String asOf = Instant.ofEpochMilli(reportMillis).toString();
        wallet.hasQuorum = false;
        wallet.epochMillis = reportMillis + 100;

        assertThat(reader.sendGet("/v1/spend").getBody()).isEqualTo("{\"campaign_id\":\"sale\",\"stale\":true}\n");
        for (String path : List.of("/v1/spend", "/v1/campaigns/sale/spend")) {
            assertThat(reader.sendGet(path + "?allow_stale=local").getBody())
                    .contains("\"spent_micros\":5000,", asOf, "\"stale\":true");
        }
    }

    @Test
    void refusesStaleFiguresUntilReplicaHasCaughtUp() {
        wallet.hasQuorum = false;
        wallet.lastQuorumMillis = 0;
        reader.sendGet("/v1/spend?allow_stale=local").expectStatus(503);
        reader.sendGet("/v1/campaigns/sale/spend?allow_stale=local").expectStatus(503);
    }

    @Test
    void writesOffOnlyAnInDoubtLease() {
        long leaseId = wallet.openCell(40_000);
        String writeOffPath = "/v1/leases/" + leaseId + ":write-off";
        admin.sendRequest("POST", writeOffPath, "").expectStatus(409);
        wallet.applyCommand(new LeaderCommand.FenceLease(leaseId));
        wallet.applyCommand(new LeaderCommand.MarkInDoubt(leaseId));
        assertThat(reader.getJson("/v1/cluster").at("/leases/0/held_micros").asLong())
                .isEqualTo(40_000);
        assertThat(explainCampaign("sale").findValuesAsText("code")).containsExactly("in_doubt", "no_traffic");
        putBudget(39_999).expectStatus(409);
        admin.sendRequest("POST", writeOffPath, "").expectStatus(409);
        wallet.applyCommand(new LeaderCommand.MarkExpired(leaseId));
        assertThat(reader.getJson("/v1/cluster")
                        .at("/leases/0/write_off_micros")
                        .asLong())
                .isEqualTo(40_000);
        admin.sendRequest("POST", writeOffPath + "?expected_micros=39999", "").expectStatus(409);
        admin.sendRequest("DELETE", "/v1/nodes/gateway-0", "", "If-Match", "*").expectStatus(409);
        JsonNode writeOff = admin.sendRequest("POST", writeOffPath, "").expectStatus(200);
        assertThat(writeOff.path("leases")).isEmpty();
        assertThat(writeOff.required("charged_micros").asLong()).isEqualTo(40_000);
        assertThat(getSpend("presumed_micros")).isEqualTo(40_000);
        assertThat(admin.sendRequest("DELETE", "/v1/nodes/gateway-0", "", "If-Match", "*")
                        .expectStatus(200)
                        .path("nodes"))
                .isEmpty();
    }

    @Test
    void importsAllOrNothingAndNamesEveryInvalidLine() {
        String validLines = IntStream.range(0, 10_000)
                .mapToObj(index -> formatCampaign("bulk-" + index, DOMAIN, 5_000_000, 2_000))
                .collect(joining());
        String invalidLines = "\r\n{\n" + formatCampaign("bulk-7", DOMAIN, 1, 1) + formatCampaign("free", DOMAIN, 1, 0);
        JsonNode problem = importFile("", validLines + invalidLines, "application/x-ndjson")
                .expectStatus(400);
        assertThat(problem.findValuesAsText("line")).containsExactly("10002", "10003", "10004");
        importFile("?dryrun=true", validLines, "application/x-ndjson").expectStatus(400);
        importFile("", validLines, "application/xml").expectStatus(415);
        assertThat(reader.sendGet("/v1/spend").getBody()).hasLineCount(1);
        importFile("", validLines, "application/x-ndjson").expectStatus(200);
        assertThat(reader.sendGet("/v1/spend").getBody()).hasLineCount(10_001);
    }

    @Test
    void previewsAndAppliesCsvWithoutResettingSpend() {
        wallet.openCell(40_000);
        wallet.applyReport(30_000, 0, 0);
        String exported = reader.sendGet("/v1/campaigns:export?format=csv").getBody();
        assertThat(importFile("", exported, "text/csv")
                        .expectStatus(200)
                        .path("unchanged")
                        .asInt())
                .isEqualTo(1);
        assertThat(importFile("?dry_run=true", "id,budget_usd\nsale,7.50", "text/csv")
                        .expectStatus(200)
                        .at("/differences/0/changes"))
                .hasToString("[{\"field\":\"budget_micros\",\"old\":1000000,\"new\":7500000}]");
        assertThat(importFile("?dry_run=true", "id,budget_usd\nsale,0.02", "text/csv")
                        .expectStatus(409)
                        .findValuesAsText("line"))
                .containsExactly("2");
        assertThat(getSpend("budget_micros")).isEqualTo(1_000_000);
        importFile("", "id,budget_usd\nsale,7.50", "text/csv").expectStatus(200);
        assertThat(getSpend("budget_micros")).isEqualTo(7_500_000);
        assertThat(getSpend("spent_micros")).isEqualTo(30_000);
    }

    @Test
    void paginatesCampaignsAndAuditEntries() {
        admin.putCampaign("second", DOMAIN, 1, 1).expectStatus(201);
        admin.putCampaign("third", DOMAIN, 1, 1).expectStatus(201);
        admin.sendRequest("POST", "/v1/campaigns/second:pause", "").expectStatus(200);
        String listTarget = "/v1/campaigns?status=active&page_size=1";
        JsonNode lastPage = reader.getJson(listTarget + "&page_token="
                + reader.getJson(listTarget).path("next_page_token").asText());
        assertThat(lastPage.at("/campaigns/0/id").asText()).isEqualTo("third");
        assertThat(lastPage.has("next_page_token")).isFalse();
        reader.sendGet("/v1/campaigns?page_size=0").expectStatus(400);

        String auditTarget = "/v1/audit?campaign_id=second&page_size=1";
        JsonNode auditPage = reader.getJson(auditTarget);
        assertThat(auditPage.at("/entries/0")).hasToString("""
                {"version":4,"time":"2027-01-15T08:00:00Z","token_name":"ad-operations","campaign_id":"second",\
                "action":"update","changes":[{"field":"status","old":"active","new":"paused"}]}""");
        assertThat(reader.getJson(auditTarget + "&page_token="
                                + auditPage.path("next_page_token").asText())
                        .findValuesAsText("action"))
                .containsExactly("create");
    }

    @Test
    void explainsEachReasonWithNumbers() {
        for (String body : List.of(formatBidRequest(DOMAIN, "1.5"), formatBidRequest(DOMAIN, "2"), "{")) {
            wallet.requestSamples.add(body.getBytes(UTF_8));
        }
        admin.putCampaign("unmatched", "other.example", 1_000_000, 9_000).expectStatus(201);
        admin.putCampaign("cheap", DOMAIN, 1_000_000, 1_800).expectStatus(201);
        admin.putCampaign("empty", DOMAIN, 8_999, 9_000).expectStatus(201);
        assertThat(explainCampaign("sale").path("reasons")).isEmpty();
        assertThat(explainCampaign("unmatched").findValuesAsText("code")).containsExactly("no_matching_requests");
        assertThat(explainCampaign("unmatched").at("/reasons/0/message").asText())
                .endsWith("In 2, the site or app is not in targeting.domains (domains).");
        assertThat(explainCampaign("unmatched").at("/sample/exclusions").findValuesAsText("rule"))
                .containsExactly("domains");
        assertThat(explainCampaign("empty").findValuesAsText("code")).containsExactly("exhausted");
        assertThat(explainCampaign("cheap").findValuesAsText("message"))
                .containsExactly(
                        "1 of 2 matching impressions have a floor above its maximum of $1.80 CPM; the lowest is $2.00 CPM.",
                        "1 of 2 matching impressions go to a price above its $1.80 CPM; the lowest is $2.50 CPM.");
        importFile("", "id,status,start_time,end_time\nsale,paused,,2027-01-01\ncheap,active,2028-01-01,", "text/csv")
                .expectStatus(200);
        assertThat(explainCampaign("sale").findValuesAsText("code")).containsExactly("paused", "ended");
        assertThat(explainCampaign("cheap").findValuesAsText("code")).containsExactly("not_started");
    }

    @Test
    void explainsThatCheaperCampaignWinsSecondSlotOfPod() {
        String file = """
                id,advertiser_id,budget_usd,bid_cpm_usd,creative_id,format,duration_seconds,mime_type,markup,advertiser_domain
                first,acme,10,9,c1,video,30,video/mp4,<VAST version='4.2'/>,first.example
                second,acme,10,5,c2,video,15,video/mp4,<VAST version='4.2'/>,second.example
                third,acme,10,7,c3,video,15,video/mp4,<VAST version='4.2'/>,first.example
                """;
        importFile("", file, "text/csv").expectStatus(200);
        wallet.requestSamples.add("""
                {"id": "r", "imp": [{"id": "1", "video": {"mimes": ["video/mp4"], "podid": "p", "poddedupe": [1]}},
                                    {"id": "2", "video": {"mimes": ["video/mp4"], "podid": "p", "poddedupe": [1]}}]}
                """.getBytes(UTF_8));

        assertThat(explainCampaign("second").path("reasons")).isEmpty();
        assertThat(explainCampaign("second").at("/sample/winning").asInt()).isOne();
        assertThat(explainCampaign("third").findValuesAsText("code")).containsExactly("outbid");
    }

    private Reply putBudget(long budgetMicros, String... headers) {
        return admin.putCampaign("sale", DOMAIN, budgetMicros, 2_500, headers);
    }

    private Reply importFile(String query, String content, String contentType) {
        return admin.importCampaigns(query, content, contentType);
    }

    private JsonNode explainCampaign(String id) {
        return reader.getJson("/v1/campaigns/" + id + "/explain");
    }

    private long getSpend(String field) {
        return reader.getJson("/v1/campaigns/sale/spend").required(field).asLong();
    }

    private void recallSlice(long spentMicros, long returnedMicros) {
        wallet.applyReport(spentMicros, returnedMicros, 0);
        wallet.applyCommand(
                new LeaderCommand.LowerBudgets(InMemoryWallet.createAmounts(1_000_000), wallet.epochMillis));
    }
}
