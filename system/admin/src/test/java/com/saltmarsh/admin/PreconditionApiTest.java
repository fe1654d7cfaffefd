package com.saltmarsh.admin;

import static com.saltmarsh.admin.ApiCaller.formatCampaign;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.ApiCaller.Reply;
import com.saltmarsh.protocol.ledger.AdminCommand;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which campaign writes need a version, and the ways to give one. */
class PreconditionApiTest extends AdminApiFixture {
    private static final String SALE = "/v1/campaigns/sale";
    private static final String RAISED = formatCampaign("sale", DOMAIN, 9_000_000, PRICE_MICROS);

    @Test
    void refusesEditWithoutVersionAndNamesTheRemedy() {
        String entityTag = sendAction("pause").getHeader("ETag");

        assertThat(admin.sendRequest("PUT", SALE, RAISED).expectStatus(428).toString())
                .contains("If-Match", "overwrite=true");
        admin.sendRequest("PUT", SALE, RAISED, "If-None-Match", "\"0\"").expectStatus(428);
        assertThat(sendAction("resume").expectStatus(428).toString()).contains("If-Match", "ETag");
        JsonNode problem =
                importFile("", formatCampaign("new", DOMAIN, 1, 1) + RAISED).expectStatus(428);
        assertThat(problem.at("/errors/0/line").asInt()).isEqualTo(2);
        importFile("", "id,budget_usd\nsale,9").expectStatus(428);

        assertThat(admin.sendGet(SALE).getHeader("ETag")).isEqualTo(entityTag);
        admin.sendGet("/v1/campaigns/new").expectStatus(404);
    }

    @Test
    void overwritesAnyVersionOnRequest() {
        String staleLine = admin.sendGet("/v1/campaigns:export").getBody();
        admin.sendRequest("PUT", SALE + "?overwrite=true", RAISED).expectStatus(200);
        sendAction("pause").expectStatus(200);
        sendAction("resume", "If-Match", "*").expectStatus(200);
        admin.sendRequest("PUT", SALE, staleLine.replace(":1000000", ":9500000"), "If-Match", "*")
                .expectStatus(200);
        importFile("?overwrite=true", "id,budget_usd\nsale,10").expectStatus(200);
        admin.sendRequest("POST", "/v1/campaigns:import", staleLine.replace(":1000000", ":11000000"), "If-Match", "*")
                .expectStatus(200);

        assertThat(getStoredNumber("budget_micros")).isEqualTo(11_000_000);
    }

    @Test
    void overwritesBudgetsAlthoughAPausePrecedesEveryAttemptToCommit() {
        List<String> ids = IntStream.range(0, 20).mapToObj(index -> "c" + index).toList();
        importFile("", formatCampaigns(ids, BUDGET_MICROS)).expectStatus(200);
        Iterator<String> activeIds = ids.iterator();
        wallet.beforeProposal = command -> {
            if (command instanceof AdminCommand.PutCampaigns put
                    && put.changes().size() == ids.size()) {
                admin.sendRequest("POST", "/v1/campaigns/" + activeIds.next() + ":pause", "")
                        .expectStatus(200);
            }
        };

        JsonNode summary =
                importFile("?overwrite=true", formatCampaigns(ids, 9_000_000)).expectStatus(200);

        assertThat(summary.required("updated").asInt()).isEqualTo(ids.size());
        for (String id : ids) {
            JsonNode campaign = admin.getJson("/v1/campaigns/" + id);
            assertThat(campaign.required("budget_micros").asLong()).isEqualTo(9_000_000);
            assertThat(campaign.required("status").asText()).isEqualTo("active");
        }
    }

    private static String formatCampaigns(List<String> ids, long budgetMicros) {
        return ids.stream()
                .map(id -> formatCampaign(id, DOMAIN, budgetMicros, PRICE_MICROS))
                .collect(Collectors.joining());
    }

    @Test
    void givesUnchangedWriteNewEntityTagAndNoAuditEntry() {
        String firstTag = admin.sendGet(SALE).getHeader("ETag");

        String secondTag = admin.sendRequest("PUT", SALE, formatCampaign("sale", DOMAIN, BUDGET_MICROS, PRICE_MICROS))
                .getHeader("ETag");

        assertThat(secondTag)
                .isNotEqualTo(firstTag)
                .isEqualTo(admin.sendGet(SALE).getHeader("ETag"));
        assertThat(admin.getJson("/v1/audit").required("entries")).hasSize(1);
        putBudget(BUDGET_MICROS, "If-Match", firstTag).expectStatus(412);
        assertThat(putBudget(9_000_000, "If-Match", secondTag).getHeader("ETag"))
                .isEqualTo("\"2\"");
    }

    @Test
    void keepsVersionAfterRefusedWrite() {
        wallet.openCell(40_000);
        wallet.applyReport(10_000, 0, 0);
        String entityTag = admin.sendGet(SALE).getHeader("ETag");

        putBudget(9_999, "If-Match", entityTag).expectStatus(409);

        putBudget(9_000_000, "If-Match", entityTag).expectStatus(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "ndjson"})
    void repeatsImportOfSameFileAndEditsItAgainWithListVersion(String format) {
        admin.putCampaign("other", "first.example", 1, 1).expectStatus(201);
        String file =
                admin.sendGet("/v1/campaigns:export?format=" + format).getBody().replace(DOMAIN, "edited.example");
        assertThat(importFile("", file).expectStatus(200).required("updated").asInt())
                .isOne();
        assertThat(importFile("", file).expectStatus(200).required("unchanged").asInt())
                .isEqualTo(2);

        // Without the list's version, this file could have been sent before the imports above.
        String secondEdit = file.replace("first.example", "second.example");
        assertThat(importFile("", secondEdit).expectStatus(409).toString()).contains("list_version");
        JsonNode preview = importFile("?dry_run=true", secondEdit).expectStatus(200);
        assertThat(preview.findValuesAsText("campaign_id")).containsExactly("other");
        importFile("?list_version=" + preview.required("list_version").asText(), secondEdit)
                .expectStatus(200);

        assertThat(admin.sendGet("/v1/campaigns/other").getBody()).contains("second.example");
    }

    @Test
    void refusesListVersionThatThisLedgerNeverHad() {
        importFile("?list_version=latest", RAISED).expectStatus(400);
        importFile("?list_version=2", RAISED).expectStatus(412);
        importFile("?list_version=1.1", RAISED).expectStatus(412);
        importFile("?list_version=" + "9".repeat(30), RAISED).expectStatus(412);

        importFile("?list_version=1", RAISED).expectStatus(200);
    }

    private Reply importFile(String query, String file) {
        return admin.sendRequest(
                "POST",
                "/v1/campaigns:import" + query,
                file,
                "Content-Type",
                file.startsWith("{") ? Exchanges.NDJSON : "text/csv");
    }
}
