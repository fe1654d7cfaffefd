package com.saltmarsh.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.ApiCaller.Reply;
import com.saltmarsh.protocol.ledger.Accounts;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.ZoneDay;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.wallet.Calendar;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The time is 03:00 on 15 January 2027 in New York. */
class PacingApiTest extends AdminApiFixture {
    private static final String ZONE = "America/New_York";

    @BeforeEach
    void stampTime() {
        wallet.stampsTime = true;
        wallet.stampTime();
        wallet.requestSamples.add(ApiCaller.formatBidRequest(DOMAIN, "0").getBytes(UTF_8));
    }

    @Test
    void reportsAndExplainsDailyBudget() {
        editSale("time_zone", ZONE).expectStatus(200);
        startDay(ZONE);
        editSaleAndBind("daily_budget_usd", "0.01");
        wallet.openCell(10_000);
        wallet.applyReport(7_501, 0, 0);

        JsonNode report = admin.getJson("/v1/campaigns/sale/spend");
        assertThat(report.path("today_spent_micros").asLong()).isEqualTo(7_501);
        assertThat(report.path("available_micros").asLong()).isEqualTo(BUDGET_MICROS - 10_000);
        assertThat(report.has("expected_spent_micros")).isFalse();
        assertThat(listReasons("sale"))
                .containsExactly(
                        "daily_budget_reached: $0.007501 of the $0.01 daily budget is spent today, and one bid costs $0.0025."
                                + " It can bid again at 2027-01-16 00:00:00 America/New_York.");
        assertThat(admin.getJson("/v1/campaigns?state=daily_budget_reached")
                        .at("/delivery/sale/today_spent_micros")
                        .asLong())
                .isEqualTo(7_501);
        assertThat(admin.getJson("/v1/audit").at("/entries/0/changes").toString())
                .isEqualTo("[{\"field\":\"daily_budget_micros\",\"old\":null,\"new\":10000}]");
    }

    @Test
    void reportsAndExplainsEvenSchedule() {
        admin.putCampaign("cheap", DOMAIN, BUDGET_MICROS, 1_000).expectStatus(201);
        editSaleAndBind("pacing,end_time", "even," + Instant.ofEpochMilli(wallet.epochMillis + 1_000_000));
        assertThat(listReasons("cheap")).singleElement().asString().startsWith("outbid");

        wallet.openCell(PRICE_MICROS);
        wallet.applyReport(PRICE_MICROS, 0, 0);
        assertThat(listReasons("sale"))
                .singleElement()
                .asString()
                .startsWith("paced:")
                .endsWith("at 2027-01-15 08:00:03 UTC.");
        assertThat(listReasons("cheap")).isEmpty();

        wallet.advanceClock(490_000);
        assertThat(admin.getJson("/v1/campaigns/sale/spend?allow_stale=true")
                        .path("expected_spent_micros")
                        .asLong())
                .isEqualTo(BUDGET_MICROS / 2);
        assertThat(admin.getJson("/v1/campaigns?sort=-pace").path("campaigns").findValuesAsText("id"))
                .containsSubsequence("cheap", "sale");
    }

    @Test
    void letsCompetitorWinOnlyWhatItsReleasedMoneyPays() {
        admin.putCampaign("cheap", DOMAIN, BUDGET_MICROS, 1_000).expectStatus(201);
        editSaleAndBind("pacing,end_time", "even," + Instant.ofEpochMilli(wallet.epochMillis + 1_000_000));
        wallet.requestSamples.addAll(Collections.nCopies(9, wallet.requestSamples.getFirst()));

        for (int attempt = 0; attempt < 2; attempt++) {
            JsonNode explanation = admin.getJson("/v1/campaigns/cheap/explain");
            assertThat(explanation.at("/sample/outbid").asInt()).isOne();
            assertThat(explanation.path("reasons")).isEmpty();
        }
    }

    @Test
    void leavesLowerDailyBudgetPendingWhileACellHoldsMore() {
        editSale("time_zone", ZONE).expectStatus(200);
        startDay(ZONE);
        editSaleAndBind("daily_budget_usd", "0.5");
        wallet.openCell(400_000);

        assertThat(editSale("daily_budget_usd", "0.1")
                        .expectStatus(503)
                        .path("detail")
                        .asText())
                .contains("stays pending");

        wallet.applyReport(0, 400_000, 0);
        editSaleAndBind("daily_budget_usd", "0.1");
    }

    /** Each poll takes at least 1 s of the wallet's clock. */
    @Test
    void importWaitsWhileItsLowerDailyBudgetsKeepBinding() {
        var rows = new StringBuilder("id,daily_budget_usd");
        for (int index = 0; index < 20; index++) {
            admin.putCampaign("c" + index, DOMAIN, BUDGET_MICROS, 1_000).expectStatus(201);
            rows.append("\nc%d,0.1".formatted(index));
        }
        wallet.ledgerListener = ledger -> wallet.readListener = _ -> {
            Accounts accounts = ledger.getCampaigns().getAccounts();
            IntStream.range(0, ledger.getCampaigns().size())
                    .filter(index -> accounts.getPendingDecreaseMicros(index) > 0)
                    .findFirst()
                    .ifPresent(index -> {
                        var decreases = new Amounts();
                        decreases.add(index, accounts.getPendingDecreaseMicros(index));
                        wallet.applyCommand(new LeaderCommand.LowerBudgets(decreases, wallet.epochMillis));
                    });
        };

        admin.importCampaigns("?overwrite=true", rows.toString(), "text/csv").expectStatus(200);
    }

    @Test
    void countsPoolAsMoneyOfACompetitor() {
        admin.putCampaign("cheap", DOMAIN, BUDGET_MICROS, 1_000).expectStatus(201);
        wallet.applyCommand(new LeaderCommand.SetStandingSlices(
                InMemoryWallet.createAmounts(10_000), new Amounts(), InMemoryWallet.createAmounts(BUDGET_MICROS)));

        assertThat(listReasons("cheap")).singleElement().asString().startsWith("outbid");
    }

    private Reply editSale(String headers, String cells) {
        return admin.importCampaigns("?overwrite=true", "id,%s\nsale,%s".formatted(headers, cells), "text/csv");
    }

    /** Acts as the leader, which takes back the money above the new schedule. */
    private void editSaleAndBind(String headers, String cells) {
        wallet.ledgerListener = ledger -> {
            long micros = ledger.getCampaigns().getAccounts().getPendingDecreaseMicros(0);
            if (micros > 0) {
                wallet.applyCommand(
                        new LeaderCommand.LowerBudgets(InMemoryWallet.createAmounts(micros), wallet.epochMillis));
            }
        };
        editSale(headers, cells).expectStatus(200);
        wallet.ledgerListener = _ -> {};
    }

    private void startDay(String zone) {
        Calendar.Day day = Calendar.SYSTEM.findDay(zone, wallet.epochMillis);
        wallet.applyCommand(
                new LeaderCommand.StartDays(List.of(new ZoneDay(zone, day.startMillis(), day.endMillis(), 0)), 10_000));
    }

    private List<String> listReasons(String campaignId) {
        return admin.getJson("/v1/campaigns/%s/explain".formatted(campaignId))
                .path("reasons")
                .valueStream()
                .map(reason -> reason.path("code").asText() + ": "
                        + reason.path("message").asText())
                .toList();
    }
}
