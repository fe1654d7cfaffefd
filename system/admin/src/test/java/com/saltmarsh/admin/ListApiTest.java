package com.saltmarsh.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.ApiCaller.Reply;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListApiTest extends AdminApiFixture {
    private static final String PATH = "/v1/lists/unsafe";

    @Test
    void needsVersionOnlyToRemoveValues() {
        String firstTag = putDomains("'a.example'").getHeader("ETag");
        Reply addition = putDomains("'b.example', 'a.example'");
        addition.expectStatus(200);
        putDomains("'a.example'").expectStatus(428);
        putDomains("'a.example'", "If-Match", firstTag).expectStatus(412);
        putDomains("'b.example'", "If-Match", addition.getHeader("ETag")).expectStatus(200);
        assertThat(admin.getJson(PATH).path("values").toString()).isEqualTo("[\"b.example\"]");

        JsonNode entry = admin.getJson("/v1/audit").at("/entries/0");
        assertThat(entry.path("list_id").asText()).isEqualTo("unsafe");
        assertThat(entry.path("changes").toString())
                .contains("\"removed_values\",\"old\":null,\"new\":[\"a.example\"]");
    }

    @Test
    void refusesToDeleteListInUseAndToUseDeletedList() {
        putDomains("'a.example'").expectStatus(201);
        importCsv("id,excluded_list_ids\nsale,unsafe\n").expectStatus(200);
        sendAction("pause").expectStatus(200);
        assertThat(admin.getJson("/v1/lists").at("/lists/0/campaign_count").asInt())
                .isOne();
        assertThat(admin.getJson("/v1/campaigns?excluded_list_id=unsafe").path("campaigns"))
                .hasSize(1);
        admin.sendRequest("DELETE", PATH, "").expectStatus(409);

        importCsv("id,excluded_list_ids\nsale,\n").expectStatus(200);
        admin.sendRequest("DELETE", PATH, "").expectStatus(200);
        admin.sendGet(PATH).expectStatus(404);
        assertThat(admin.getJson("/v1/lists").path("lists")).isEmpty();
        assertThat(importCsv("id,excluded_list_ids\nsale,unsafe\n")
                        .expectStatus(400)
                        .at("/errors/0/field")
                        .asText())
                .isEqualTo("excluded_list_ids");
        putDomains("").expectStatus(201);
    }

    @Test
    void showsListNowhereAsCampaign() {
        putDomains("'a.example'").expectStatus(201);
        assertThat(admin.getJson("/v1/campaigns?sort=-budget_used&totals=true").path("campaigns"))
                .hasSize(1);
        assertThat(admin.sendGet("/v1/campaigns:export").getBody()).hasLineCount(1);
        assertThat(admin.sendGet("/v1/spend").getBody()).hasLineCount(1);
        assertThat(admin.getJson("/v1/cluster").path("campaign_count").asInt()).isOne();
        admin.sendRequest("POST", "/v1/campaigns/%00unsafe:pause", "").expectStatus(404);
        admin.sendGet("/v1/campaigns/%00unsafe").expectStatus(404);
        admin.sendGet("/v1/campaigns/%00unsafe/spend").expectStatus(404);
    }

    @Test
    void exportsAndImportsExclusionsNoticesAndNativeAdsAsCsv() {
        putDomains("'a.example'").expectStatus(201);
        JsonNode campaign = admin.sendRequest("PUT", "/v1/campaigns/new", """
                {"id": "new", "advertiser_id": "a", "budget_micros": 1, "bid_price_micros": 1,
                 "targeting": {"excluded_domains": ["b.example"], "excluded_countries": ["FR"],
                               "excluded_segments": ["1,2"], "excluded_list_ids": ["unsafe"]},
                 "creatives": [{"id": "n", "format": "native", "win_notice_url": "https://t.example/?a=1,2",
                                "native": {"title": "=\\"x\\"", "link_url": "https://a.example"}}]}""").expectStatus(201);
        String csv = admin.sendGet("/v1/campaigns:export?format=csv&search=new").getBody();
        admin.importCampaigns("?overwrite=true", csv.replace("\"new\"", "\"copy\""), "text/csv")
                .expectStatus(200);
        assertThat(admin.getJson("/v1/campaigns/copy").toString())
                .isEqualTo(campaign.toString().replace("\"new\"", "\"copy\""));
    }

    @Test
    void explainsExclusionByList() {
        putDomains("'" + DOMAIN + "'").expectStatus(201);
        admin.sendRequest("PUT", "/v1/lists/other", "{\"type\": \"domains\", \"values\": [\"a.example\"]}")
                .expectStatus(201);
        admin.importCampaigns("?overwrite=true", "id,excluded_list_ids\nsale,other|unsafe\n", "text/csv")
                .expectStatus(200);
        wallet.requestSamples.add(ApiCaller.formatBidRequest(DOMAIN, "0").getBytes(UTF_8));
        assertThat(admin.getJson("/v1/campaigns/sale/explain")
                        .at("/sample/exclusions/0")
                        .toString())
                .contains("\"rule\":\"excluded_list_ids\"", "the list unsafe has", "\"list_id\":\"unsafe\"");
        putDomains("'other.example'", "If-Match", "*").expectStatus(200);
        assertThat(admin.getJson("/v1/campaigns/sale/explain")
                        .at("/sample/winning")
                        .asInt())
                .isOne();
    }

    @Test
    void leavesExclusionsPendingUntilEveryCellConfirmsThem() {
        putDomains("'a.example'").expectStatus(201);
        wallet.openCell(1000);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(putDomains("'a.example', 'b.example'")
                            .expectStatus(503)
                            .path("detail")
                            .asText())
                    .startsWith("list unsafe: ");
            importCsv("id,excluded_countries\nsale,FR\n").expectStatus(503);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"type": "domains", "values": ["*.a.example"]}    | values[0]
            {"type": "domains", "values": ["a.example/path"]} | values[0]
            {"type": "countries", "values": ["US", "UK"]}     | values[1]
            {"type": "sites", "values": []}                   | type
            {"type": "domains"}                               | values
            {"id": "other", "type": "domains", "values": []}  | id
            """)
    void refusesInvalidList(String body, String field) {
        assertThat(admin.sendRequest("PUT", PATH, body)
                        .expectStatus(400)
                        .at("/errors/0/field")
                        .asText())
                .isEqualTo(field);
    }

    @Test
    void accepts100000ValuesAndNoMore() {
        String values = IntStream.range(0, 100_000)
                .mapToObj(index -> "'d" + index + ".example'")
                .collect(Collectors.joining(","));
        assertThat(putDomains(values).expectStatus(201).path("value_count").asInt())
                .isEqualTo(100_000);
        putDomains(values + ",'last.example'").expectStatus(400);
    }

    private Reply putDomains(String values, String... headers) {
        return admin.sendRequest(
                "PUT", PATH, ("{'type': 'domains', 'values': [" + values + "]}").replace('\'', '"'), headers);
    }
}
