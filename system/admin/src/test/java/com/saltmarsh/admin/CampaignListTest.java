package com.saltmarsh.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CampaignListTest extends AdminApiFixture {
    @BeforeEach
    void importCampaigns() {
        importCsv("""
                id,name,advertiser_id,status,budget_usd,bid_cpm_usd,end_time,creative_id,width,height,markup
                boots,Winter Boots,north,active,30,2,2999-03-01,c,1,1,x
                coats,Änoraks for WINTER,north,paused,20,2,2999-02-01,c,1,1,x
                old,,south,active,20,2,1970-01-01T00:00:01Z,c,1,1,x
                """).expectStatus(200);
    }

    @Test
    void searchesEveryWordInNameIdAndAdvertiser() {
        assertThat(listIds("search=winter")).containsExactly("boots", "coats");
        assertThat(listIds("search=NORTH+%C3%A4norak")).containsExactly("coats");
        assertThat(listIds("search=ol")).containsExactly("old");
        assertThat(listIds("search=winter+south")).isEmpty();
        admin.sendGet("/v1/campaigns?search=" + "a+".repeat(17)).expectStatus(400);
    }

    @Test
    void searchesNewNameAfterEdit() {
        assertThat(listIds("search=summer")).isEmpty();
        importCsv("id,name\nboots,Summer Boots\n").expectStatus(200);
        assertThat(listIds("search=summer")).containsExactly("boots");
    }

    @Test
    void keepsNameThroughPauseAndPartialImport() {
        admin.sendRequest("POST", "/v1/campaigns/boots:pause", "").expectStatus(200);
        importCsv("id,budget_usd\nboots,40\n").expectStatus(200);
        assertThat(admin.getJson("/v1/campaigns/boots").path("name").asText()).isEqualTo("Winter Boots");
    }

    @Test
    void sortsAcrossPagesWithTiesInOrderOfCreation() {
        assertThat(listIds("sort=-budget")).containsExactly("boots", "coats", "old", "sale");
        assertThat(listIds("sort=budget")).containsExactly("sale", "coats", "old", "boots");
        assertThat(listIds("sort=name")).containsExactly("old", "sale", "boots", "coats");
        assertThat(listIds("sort=end_time")).containsExactly("old", "coats", "boots", "sale");
        assertThat(listIds("sort=-created&advertiser_id=north")).containsExactly("coats", "boots");
        admin.sendGet("/v1/campaigns?sort=price").expectStatus(400);
    }

    @Test
    void filtersListAndExportByState() {
        assertThat(listIds("state=active")).containsExactly("sale", "boots");
        assertThat(listIds("campaign_id=coats")).containsExactly("coats");
        assertThat(admin.sendGet("/v1/campaigns:export?state=ended").getBody())
                .hasLineCount(1)
                .contains("\"old\"");
    }

    @Test
    void sumsAllPagesBeyond64Bits() {
        putBudget(Long.MAX_VALUE).expectStatus(200);
        JsonNode page = admin.getJson("/v1/campaigns?state=active&totals=true&view=summary&page_size=1");
        assertThat(page.at("/totals/budget_micros").asText()).isEqualTo("9223372036884775807");
        assertThat(page.at("/totals/campaign_count").asInt()).isEqualTo(2);
        assertThat(page.at("/totals/state_counts").toString())
                .isEqualTo(
                        "{\"ended\":1,\"paused\":1,\"exhausted\":0,\"not_started\":0,\"daily_budget_reached\":0,\"active\":2}");
        assertThat(page.at("/campaigns/0").has("creatives")).isFalse();
    }

    @Test
    void limitsDifferencesOfDryRun() {
        JsonNode result = admin.importCampaigns(
                        "?dry_run=true&max_differences=1", "id,budget_usd\nboots,1\ncoats,1\n", "text/csv")
                .expectStatus(200);
        assertThat(result.path("updated").asInt()).isEqualTo(2);
        assertThat(result.path("differences")).hasSize(1);
    }

    private List<String> listIds(String query) {
        List<String> ids = new ArrayList<>();
        String token = "";
        do {
            JsonNode page = admin.getJson("/v1/campaigns?page_size=1&page_token=" + token + "&" + query);
            page.path("campaigns")
                    .forEach(campaign -> ids.add(campaign.path("id").asText()));
            token = page.path("next_page_token").asText();
        } while (!token.isEmpty());
        return ids;
    }
}
