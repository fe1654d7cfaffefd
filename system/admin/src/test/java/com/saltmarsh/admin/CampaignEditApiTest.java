package com.saltmarsh.admin;

import static com.saltmarsh.admin.ApiCaller.formatCampaign;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.ApiCaller.Reply;
import com.saltmarsh.campaign.Campaign;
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
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ordinary edits that must not spend more than their author intended. */
class CampaignEditApiTest {
    private static final String DOMAIN = "news.example";

    private final EventLoopGroup group = EventLoops.createGroup("edit-test", 1);
    private final InMemoryWallet wallet = new InMemoryWallet();
    private TokenStore tokens;
    private ApiCaller admin;

    @BeforeEach
    void startServer(@TempDir Path directory) throws Exception {
        SecretsDirectory.initialize(directory);
        String token =
                new TokenFile(directory).addToken("ad-operations", Scope.ADMIN).secret();
        tokens = new TokenStore(new TokenFile(directory).readTokens());
        var router = new Router();
        new AdminApi(wallet, wallet, Timeouts.DEFAULT).addRoutes(router);
        int port = HttpServer.start(group, new HttpBinding(new Address("127.0.0.1", 0), null), router, tokens)
                .getPort();
        admin = new ApiCaller("http://127.0.0.1:" + port, token);
        admin.putCampaign("sale", DOMAIN, 1_000_000_000, 10_000).expectStatus(201);
        admin.putCampaign("other", "first.example", 7_000_000, 2_500).expectStatus(201);
    }

    @AfterEach
    void stopServer() {
        group.shutdownGracefully();
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "ndjson"})
    void skipsStaleRowAndAppliesEditedRowOnce(String format) {
        String file = exportFile(format).replace("first.example", "second.example");
        lowerBudget(30_000_000);
        admin.sendRequest("POST", "/v1/campaigns/sale:pause", "").expectStatus(200);
        Campaign expected = getCampaign("sale");

        for (String counter : List.of("updated", "unchanged")) {
            JsonNode result = importFile(format, "", file).expectStatus(200);
            assertThat(result.path(counter).asInt()).isEqualTo(1);
            assertThat(result.path("skipped_campaign_ids"))
                    .map(JsonNode::asText)
                    .containsExactly("sale");
            assertThat(getCampaign("sale")).isEqualTo(expected);
            assertThat(getCampaign("other").targeting().domains()).containsExactly("second.example");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "ndjson"})
    void refusesEditOfStaleRowUnlessOverwriting(String format) {
        String file = exportFile(format).replace(".example", ".test");
        admin.sendRequest("POST", "/v1/campaigns/sale:pause", "").expectStatus(200);

        assertThat(importFile(format, "", file).expectStatus(409).findValuesAsText("field"))
                .containsExactly("version");
        assertThat(exportFile(format)).contains("paused").doesNotContain(".test");
        importFile(format, "?overwrite=true", file).expectStatus(200);
        assertThat(exportFile(format)).doesNotContain("paused", ".example");
    }

    @Test
    void refusesToRepeatEditThatWasUndone() {
        String file = exportFile("csv").replace("1000.00", "5000.00");
        importFile("csv", "", file).expectStatus(200);
        lowerBudget(1_000_000_000);

        importFile("csv", "", file).expectStatus(409);
    }

    @Test
    void checksVersionOfExportedLineInPut() {
        String line = exportFile("ndjson").lines().findFirst().orElseThrow();
        admin.sendRequest("PUT", "/v1/campaigns/sale", line.replace("active", "paused"))
                .expectStatus(200);
        admin.sendRequest("PUT", "/v1/campaigns/sale", line).expectStatus(409);
        admin.sendRequest("PUT", "/v1/campaigns/sale", line.replace("\"v1-", "\"1-"))
                .expectStatus(400);
        admin.sendRequest("PUT", "/v1/campaigns/copy", line.replace("sale", "copy"))
                .expectStatus(201);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"csv|\"10.00\"|2", "ndjson|:10000,|:2000,"})
    void lowersUnsetMaximumWithImportedPrice(String format, String oldPrice, String newPrice) {
        importFile(format, "", exportFile(format).replace(oldPrice, newPrice)).expectStatus(200);

        assertThat(getCampaign("sale").maxBidPriceMicros()).isEqualTo(2_000);
    }

    @Test
    void lowersUnsetMaximumWithPriceInPut() {
        String body = admin.sendGet("/v1/campaigns/sale").getBody().replace(":10000,", ":2000,");
        admin.editCampaign("PUT", "/v1/campaigns/sale", body).expectStatus(200);

        assertThat(getCampaign("sale").maxBidPriceMicros()).isEqualTo(2_000);
    }

    @Test
    void keepsMaximumThatThePriceHasReached() {
        importFile("csv", "", "id,max_bid_cpm_usd\nsale,20").expectStatus(200);
        importFile("csv", "", "id,bid_cpm_usd\nsale,20").expectStatus(200);
        admin.sendRequest("POST", "/v1/campaigns/sale:pause", "").expectStatus(200);
        for (String format : List.of("csv", "ndjson")) {
            assertThat(importFile(format, "", exportFile(format))
                            .expectStatus(200)
                            .path("updated")
                            .asInt())
                    .isZero();
        }

        importFile("csv", "", "id,bid_cpm_usd\nsale,5").expectStatus(200);
        assertThat(getCampaign("sale").maxBidPriceMicros()).isEqualTo(20_000);

        importFile("csv", "", "id,max_bid_cpm_usd\nsale,").expectStatus(200);
        importFile("csv", "", "id,bid_cpm_usd\nsale,3").expectStatus(200);
        assertThat(getCampaign("sale").maxBidPriceMicros()).isEqualTo(3_000);
    }

    @Test
    void letsMaximumThatIsLoweredToThePriceFollowIt() {
        importFile("csv", "", "id,bid_cpm_usd,max_bid_cpm_usd\nsale,5,8").expectStatus(200);
        importFile("csv", "", "id,max_bid_cpm_usd\nsale,5").expectStatus(200);

        importFile("csv", "", "id,bid_cpm_usd\nsale,1").expectStatus(200);

        assertThat(getCampaign("sale").maxBidPriceMicros()).isEqualTo(1_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "ndjson"})
    void recognizesUneditedRowWithPriceAtMaximum(String format) {
        importFile("csv", "", "id,bid_cpm_usd,max_bid_cpm_usd\nsale,5,8").expectStatus(200);
        importFile("csv", "", "id,bid_cpm_usd\nsale,8").expectStatus(200);
        String export = exportFile(format);
        importFile("csv", "", "id,max_bid_cpm_usd\nsale,12").expectStatus(200);

        assertThat(importFile(format, "", export).expectStatus(200).path("skipped_campaign_ids"))
                .hasSize(1);
        assertThat(getCampaign("sale").maxBidPriceMicros()).isEqualTo(12_000);

        importFile(format, "?overwrite=true", export).expectStatus(200);
        importFile("csv", "", "id,bid_cpm_usd\nsale,5").expectStatus(200);
        assertThat(getCampaign("sale").maxBidPriceMicros()).isEqualTo(8_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "ndjson"})
    void requiresNoConfirmationOfSkippedRow(String format) {
        importFile("csv", "?confirm_high_price=true", "id,bid_cpm_usd\nsale,2500")
                .expectStatus(200);
        String export = exportFile(format);
        importFile("csv", "", "id,bid_cpm_usd\nsale,2.50").expectStatus(200);

        assertThat(importFile(format, "", export).expectStatus(200).path("skipped_campaign_ids"))
                .hasSize(1);
        importFile(format, "", export.replace("active", "paused")).expectStatus(400);
        importFile(format, "?overwrite=true", export).expectStatus(400);
        assertThat(getCampaign("sale").bidPriceMicros()).isEqualTo(2_500);
    }

    @Test
    void acceptsEmptyVersionInJson() {
        String line = CampaignJson.toTree(getCampaign("sale"))
                .put("id", "copy")
                .put("version", "")
                .toString();

        assertThat(importFile("ndjson", "", line)
                        .expectStatus(200)
                        .path("created")
                        .asInt())
                .isOne();
    }

    @Test
    void requiresConfirmationOfEachNewHighPrice() {
        admin.putCampaign("sale", DOMAIN, 8_000_000_000L, 1_000_000).expectStatus(200);
        assertThat(admin.putCampaign("sale", DOMAIN, 9_000_000_000L, 1_000_001)
                        .expectStatus(400)
                        .path("detail")
                        .asText())
                .contains("bid_price_micros", "$1000.001", "confirm_high_price");
        String file = "id,max_bid_cpm_usd\nsale,2500";
        assertThat(importFile("csv", "", file).expectStatus(400).findValuesAsText("field"))
                .containsExactly("max_bid_cpm_usd");
        importFile("csv", "?confirm_high_price=true", file).expectStatus(200);
        importFile("csv", "", "id,budget_usd\nsale,9000").expectStatus(200);
        importFile("csv", "", "id,bid_cpm_usd\nsale,2500").expectStatus(400);
        admin.editCampaign(
                        "PUT",
                        "/v1/campaigns/sale?confirm_high_price=true",
                        formatCampaign("sale", DOMAIN, 9_000_000_000L, 3_000_000))
                .expectStatus(200);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "#N/A",
                "#REF!",
                "N/A",
                "Err:502",
                "-",
                "*.news.example",
                "a.example b.example",
                "a..example",
                "news.example/sports"
            })
    void refusesInvalidDomain(String domain) {
        assertThat(admin.putCampaign("sale", domain, 1, 1).expectStatus(400).findValuesAsText("field"))
                .containsExactly("targeting.domains[0]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WWW.News.example",
                "https://news.example/",
                "bücher.example",
                "com.acme.My_Game",
                "1234567890",
                "B00KDSGIPK"
            })
    void keepsValidDomainAsTyped(String domain) {
        admin.putCampaign("sale", domain, 1_000_000_000, 1).expectStatus(200);

        assertThat(getCampaign("sale").targeting().domains()).containsExactly(domain);
    }

    @Test
    void acceptsUrlAsAdvertiserDomain() {
        String prefix = "id,creative_id,advertiser_domain\nsale,c1,";
        assertThat(importFile("csv", "", prefix + "#N/A").expectStatus(400).findValuesAsText("field"))
                .containsExactly("advertiser_domain");
        importFile("csv", "", prefix + "https://Shop.acme.example:8443/sale?a=b")
                .expectStatus(200);

        assertThat(getCampaign("sale").creatives().getFirst().getAdvertiserHost())
                .isEqualTo("shop.acme.example");
    }

    @Test
    void editsCampaignThatAlreadyHasInvalidDomain() {
        var change = CampaignChange.of(CampaignJson.parse(formatCampaign("old", "#N/A", 5_000_000, 2_000_000)), 0);
        wallet.applyCommand(new PutCampaigns(1, 0, List.of(change), "admin", 0));

        admin.sendRequest("POST", "/v1/campaigns/old:pause", "").expectStatus(200);
        assertThat(importFile("csv", "", exportFile("csv"))
                        .expectStatus(200)
                        .path("unchanged")
                        .asInt())
                .isEqualTo(3);
        admin.putCampaign("old", "#N/A", 6_000_000, 2_000_000).expectStatus(200);
    }

    /** Also issues the command with which a leader makes the decrease bind. */
    private void lowerBudget(long budgetMicros) {
        wallet.afterNextProposal = () -> wallet.applyCommand(
                new LeaderCommand.LowerBudgets(InMemoryWallet.createAmounts(Long.MAX_VALUE), wallet.epochMillis));
        admin.putCampaign("sale", DOMAIN, budgetMicros, 10_000).expectStatus(200);
    }

    private Campaign getCampaign(String id) {
        return CampaignJson.parse(admin.sendGet("/v1/campaigns/" + id).getBody());
    }

    private String exportFile(String format) {
        return admin.sendGet("/v1/campaigns:export?format=" + format).getBody();
    }

    private Reply importFile(String format, String query, String file) {
        return admin.importCampaigns(query, file, format.equals("csv") ? "text/csv" : "application/x-ndjson");
    }
}
