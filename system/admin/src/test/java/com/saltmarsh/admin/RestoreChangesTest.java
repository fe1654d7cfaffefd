package com.saltmarsh.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.model.Amounts;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The campaign changes that were acknowledged between a backup and its restore. */
class RestoreChangesTest extends RestoreFixture {
    private static final String SALE = "/v1/campaigns/sale";

    private byte[] backupBytes;

    /** Acts as the leader, which lowers a budget once no cell holds the difference. */
    @BeforeEach
    void bindDecreases() {
        wallet.ledgerListener = ledger -> {
            for (int index = 0; index < ledger.getCampaigns().size(); index++) {
                long micros = ledger.getCampaigns().getAccounts().getPendingDecreaseMicros(index);
                if (micros > 0) {
                    var amounts = new Amounts();
                    amounts.add(index, micros);
                    wallet.applyCommand(new LeaderCommand.LowerBudgets(amounts, 0));
                }
            }
        };
    }

    @BeforeEach
    void takeBackup() throws Exception {
        publishMembership();
        backupBytes = createBackup();
    }

    @Test
    void reportsTheBackupsSpendOnlyAsLocalFigures() throws Exception {
        sendBid(gateway, 0);

        restartFromBackup(backupBytes);

        for (String path : List.of(SALE + "/spend", "/v1/spend")) {
            admin.sendRequest("GET", path + "?allow_stale=true", "").expectStatus(503);
        }
        JsonNode localReport = admin.getJson(SALE + "/spend?allow_stale=local");
        assertThat(localReport.required("spent_micros").asLong()).isEqualTo(10_000);
        assertThat(localReport.required("stale").asBoolean()).isTrue();
        sendPost(FINISH_RESTORE, 200);
        assertThat(getSpentMicros("sale")).isEqualTo(11_000);
    }

    @Test
    void restoresPauseDecreaseAndNewCampaignWithItsSpend() throws Exception {
        openLease();
        admin.putCampaign("sale", "news.example", 12_000, 1000).expectStatus(200);
        sendPost(SALE + ":pause", 200);
        admin.putCampaign("new", "other.example", 5000, 1000).expectStatus(201);
        sendBid(gateway, 1);
        JsonNode expected = listCampaigns();

        restartFromBackup(backupBytes);
        JsonNode result = sendPost(FINISH_RESTORE, 200);
        assertThat(listCampaigns()).isEqualTo(expected);
        assertThat(result.required("restored_campaign_count").asInt()).isEqualTo(2);
        assertThat(getSpentMicros("new")).isEqualTo(1000);
        assertThat(admin.getJson(SALE + "/spend").path("available_micros").asLong())
                .isEqualTo(2000);
        assertReconciled(11_000, 0);
    }

    @Test
    void restoresListsThatWereChangedOrDeletedAfterTheBackup() throws Exception {
        String smallList = "{\"type\": \"segments\", \"values\": [\"a\"]}";
        admin.sendRequest("PUT", "/v1/lists/changed", smallList).expectStatus(201);
        admin.sendRequest("PUT", "/v1/lists/deleted", smallList).expectStatus(201);
        takeBackup();
        String values = IntStream.range(1, 100_000)
                .mapToObj(index -> "\"s" + index + "\"")
                .collect(Collectors.joining(",", "[", ","));
        admin.sendRequest("PUT", "/v1/lists/changed", smallList.replace("[", values))
                .expectStatus(200);
        admin.sendRequest("DELETE", "/v1/lists/deleted", "").expectStatus(200);
        admin.sendRequest("PUT", "/v1/lists/created", smallList).expectStatus(201);
        admin.importCampaigns("", "id,name,excluded_list_ids\nsale,Sale,created\n", "text/csv")
                .expectStatus(200);
        JsonNode expectedLists = admin.getJson("/v1/lists");
        JsonNode expectedCampaigns = listCampaigns();

        restartFromBackup(backupBytes);
        admin.sendRequest("PUT", "/v1/lists/created", smallList).expectStatus(503);
        sendPost(FINISH_RESTORE, 200);

        assertThat(admin.getJson("/v1/lists")).isEqualTo(expectedLists);
        assertThat(listCampaigns()).isEqualTo(expectedCampaigns);
    }

    @Test
    void restoresPauseWhileNoGatewayHadLease() throws Exception {
        sendPost(SALE + ":pause", 200);
        assertPausedAfterRestore();
    }

    @Test
    void restoresPendingPauseOnlyAfterItsRepetitionIsAcknowledged() throws Exception {
        runWithoutGateways(() -> sendPost(SALE + ":pause", 503));
        restartFromBackup(backupBytes);
        sendPost(FINISH_RESTORE, 200);
        assertThat(admin.getJson(SALE).path("status").asText()).isEqualTo("active");

        sendPost(SALE + ":pause", 200);
        assertPausedAfterRestore();
    }

    @Test
    void restoresPauseIfOneCopyIsUnreadable() throws Exception {
        gateway.close();
        openLease(backup.info);
        sendPost(SALE + ":pause", 200);
        publishMembership();
        Files.createDirectory(root.resolve("gateway/receipts/campaigns-%x-0"
                .formatted(copyLedger().getClusterHistory().clusterId())));
        assertPausedAfterRestore();
    }

    @Test
    void ignoresCopyOfLedgerThatPrecedesBackup() throws Exception {
        openLease();
        editSale("budget_micros", 90_000);
        restartFromBackup(backupBytes);
        assertPendingUntilFinish(admin.sendRequest("POST", SALE + ":pause", ""));
        sendPost(FINISH_RESTORE, 200);
        backupBytes = createBackup();
        assertPausedAfterRestore();
    }

    private void assertPausedAfterRestore() throws Exception {
        restartFromBackup(backupBytes);
        sendPost(FINISH_RESTORE, 200);
        assertThat(admin.getJson(SALE).path("status").asText()).isEqualTo("paused");
    }

    @Test
    void restoresLastOfSeveralLargeImportsFromCompactedFile() throws Exception {
        openLease();
        backup.close();
        for (int round = 1; round <= 8; round++) {
            long budgetMicros = round * 10_000L;
            String lines = IntStream.range(0, 50)
                    .mapToObj(index -> ApiCaller.formatCampaign("c" + index, "news.example", budgetMicros, 1000)
                            .replace("\n", " ")
                            .replaceFirst("(\"markup\": *\")", "$1" + "x".repeat(20_000)))
                    .collect(Collectors.joining("\n"));
            admin.importCampaigns("", lines, "application/x-ndjson").expectStatus(200);
        }
        JsonNode expected = listCampaigns();
        assertThat(findCampaignFile().length()).isBetween(1_000_000L, 4_200_000L);
        backup = startNode("backup");

        restartFromBackup(backupBytes);
        sendPost(FINISH_RESTORE, 200);
        assertThat(listCampaigns()).isEqualTo(expected);
    }

    @Test
    void keepsEditsMadeDuringRestoreAndRestoresOtherFields() throws Exception {
        openLease();
        sendPost(SALE + ":pause", 200);
        takeBackup();
        admin.putCampaign("sale", "other.example", 90_000, 1000).expectStatus(200);

        restartFromBackup(backupBytes);
        assertPendingUntilFinish(admin.sendRequest("POST", SALE + ":pause", ""));
        assertPendingUntilFinish(
                admin.editCampaign("PUT", SALE, admin.getJson(SALE).toString().replace("90000", "20000")));
        sendPost(FINISH_RESTORE, 200);
        JsonNode campaign = admin.getJson(SALE);
        assertThat(campaign.path("status").asText()).isEqualTo("paused");
        assertThat(campaign.path("budget_micros").asLong()).isEqualTo(20_000);
        assertThat(campaign.at("/targeting/domains/0").asText()).isEqualTo("other.example");
    }

    @Test
    void restoresNewerBackupAfterOlderOneWithChangesOfBothLedgers() throws Exception {
        openLease();
        for (long budgetMicros = 5000; budgetMicros < 5005; budgetMicros++) {
            admin.putCampaign("alpha", "news.example", budgetMicros, 1000);
        }
        byte[] newer = createBackup();
        restartFromBackup(backupBytes);
        sendPost(FINISH_RESTORE, 200);
        openLease();
        sendPost("/v1/campaigns/alpha:pause", 200);
        admin.putCampaign("beta", "news.example", 5000, 1000).expectStatus(201);
        sendBid(gateway, 2);
        JsonNode expected = listCampaigns();

        restartFromBackup(newer);
        sendPost(FINISH_RESTORE, 200);
        assertThat(listCampaigns()).isEqualTo(expected);
        assertThat(getSpentMicros("beta")).isEqualTo(1000);
    }

    @Test
    void refusesRestoreWhoseOnlyCopyOfChangesIsDamaged() throws Exception {
        openLease();
        backup.close();
        sendPost(SALE + ":pause", 200);
        backup = startNode("backup");
        publishMembership();
        byte[] content = Files.readAllBytes(findCampaignFile().toPath());
        content[content.length - 1] ^= 1;
        Files.write(findCampaignFile().toPath(), content);

        restartFromBackup(backupBytes);
        assertThat(sendPost(FINISH_RESTORE, 409).toString()).contains("campaign changes up to version=2");
    }

    @Test
    void refusesEntityTagFromBeforeRestore() throws Exception {
        String entityTag =
                admin.putCampaign("sale", "news.example", 40_000, 1000).getHeader("ETag");
        restartFromBackup(backupBytes);
        assertPendingUntilFinish(admin.sendRequest("POST", SALE + ":pause", ""));
        sendPost(FINISH_RESTORE, 200);

        admin.putCampaign("sale", "news.example", 50_000, 1000, "If-Match", entityTag)
                .expectStatus(412);
        admin.putCampaign(
                        "sale",
                        "news.example",
                        50_000,
                        1000,
                        "If-Match",
                        admin.sendGet(SALE).getHeader("ETag"))
                .expectStatus(200);
    }

    @Test
    void doesNotSkipRowThatWasExportedAfterBackup() throws Exception {
        runWithoutGateways(() -> sendPost(SALE + ":pause", 503));
        String export = admin.sendGet("/v1/campaigns:export").getBody();
        restartFromBackup(backupBytes);
        assertPendingUntilFinish(admin.putCampaign("sale", "news.example", 40_000, 1000));

        assertThat(admin.sendRequest("POST", "/v1/campaigns:import", export)
                        .expectStatus(409)
                        .toString())
                .contains("exported before a restore");
        assertPendingUntilFinish(admin.sendRequest("POST", "/v1/campaigns:import?overwrite=true", export));
        String edited = admin.sendGet("/v1/campaigns:export").getBody().replace("30000", "35000");
        assertPendingUntilFinish(admin.sendRequest("POST", "/v1/campaigns:import", edited));
        assertThat(admin.getJson(SALE).path("budget_micros").asLong()).isEqualTo(35_000);
    }

    @Test
    void auditsBudgetThatIsRaisedToSpend() throws Exception {
        admin.putCampaign("small", "news.example", 400, 1000).expectStatus(201);
        takeBackup();
        sendBid(gateway, 1);
        restartFromBackup(backupBytes);
        sendPost(FINISH_RESTORE, 200);
        assertThat(admin.getJson("/v1/audit?campaign_id=small")
                        .at("/entries/0/changes")
                        .toString())
                .isEqualTo("[{\"field\":\"budget_micros\",\"old\":400,\"new\":1000}]");
    }

    @Test
    void keepsInvoiceRowsOfAdvertiserThatChangedAfterBackup() throws Exception {
        openLease();
        admin.editCampaign("PUT", SALE, admin.getJson(SALE).toString().replace("\"acme\"", "\"globex\""))
                .expectStatus(200);
        wallet.advanceClock(Duration.ofDays(1).toMillis());
        openLease();
        admin.editCampaign("PUT", SALE, admin.getJson(SALE).toString().replace("globex", "initech"))
                .expectStatus(200);

        var expectedRows = DailySpendAssertions.fetchRows(admin, "");

        restartFromBackup(backupBytes);
        wallet.advanceClock(Duration.ofDays(3).toMillis());
        sendPost(FINISH_RESTORE, 200);
        assertThat(DailySpendAssertions.fetchRows(admin, ""))
                .containsOnlyKeys("2027-01-15 acme sale")
                .isEqualTo(expectedRows);
    }

    @Test
    void keepsRepeatedDecreaseToBudgetOfBackup() throws Exception {
        openLease();
        editSale("budget_micros", 90_000);
        restartFromBackup(backupBytes);
        assertPendingUntilFinish(admin.putCampaign("sale", "news.example", 30_000, 1000));
        sendPost(FINISH_RESTORE, 200);
        assertThat(admin.getJson(SALE).path("budget_micros").asLong()).isEqualTo(30_000);
        assertThat(admin.getJson(SALE).path("status").asText()).isEqualTo("active");
    }

    @Test
    void keepsRecordedMaximumPriceWhenBidPriceIsEditedDuringRestore() throws Exception {
        openLease();
        editSale("max_bid_price_micros", 5000);
        takeBackup();
        editSale("max_bid_price_micros", 2000);
        restartFromBackup(backupBytes);
        assertPendingUntilFinish(sendEdit("bid_price_micros", 900));
        sendPost(FINISH_RESTORE, 200);
        assertThat(admin.getJson(SALE).path("max_bid_price_micros").asLong()).isEqualTo(2000);
        assertThat(admin.getJson(SALE).path("bid_price_micros").asLong()).isEqualTo(900);
    }

    @Test
    void editsCampaignCreatedAfterBackupDuringRestore() throws Exception {
        openLease();
        admin.putCampaign("new", "other.example", 5000, 1000).expectStatus(201);
        sendBid(gateway, 1);
        restartFromBackup(backupBytes);
        assertPendingUntilFinish(admin.putCampaign("new", "other.example", 2000, 1000));
        assertPendingUntilFinish(admin.sendRequest("POST", "/v1/campaigns/new:pause", ""));
        JsonNode expected = admin.getJson("/v1/campaigns/new");
        assertThat(expected.path("status").asText()).isEqualTo("paused");
        assertThat(expected.path("budget_micros").asLong()).isEqualTo(2000);
        assertThat(sendPost(FINISH_RESTORE, 200)
                        .required("restored_campaign_count")
                        .asInt())
                .isOne();
        assertThat(admin.getJson("/v1/campaigns/new")).isEqualTo(expected);
        assertThat(getSpentMicros("new")).isEqualTo(1000);
    }

    @Test
    void pausesCampaignThatWasEditedBeforeItsRecordedStateWasFound() throws Exception {
        openLease();
        backup.close();
        admin.putCampaign("sale", "other.example", 90_000, 1000).expectStatus(200);
        backup = startNode("backup");
        Path file = findCampaignFile().toPath();
        Path movedFile = Files.move(file, root.resolve("moved"));
        restartFromBackup(backupBytes);
        assertPendingUntilFinish(sendEdit("budget_micros", 30_000));
        Files.move(movedFile, file);
        restartGateway();
        sendPost(FINISH_RESTORE, 200);
        assertThat(admin.getJson(SALE).path("budget_micros").asLong()).isEqualTo(30_000);
        assertThat(admin.getJson(SALE).path("status").asText()).isEqualTo("paused");
    }

    @Test
    void keepsDecreaseToBudgetOfOlderBackupWhenNewerOneIsRestoredNext() throws Exception {
        openLease();
        editSale("budget_micros", 90_000);
        byte[] newer = createBackup();
        editSale("budget_micros", 30_000);
        restartFromBackup(backupBytes);
        sendPost(FINISH_RESTORE, 200);
        openLease();
        admin.putCampaign("new", "other.example", 5000, 1000).expectStatus(201);
        sendBid(gateway, 0);

        restartFromBackup(newer);
        assertThat(admin.getJson(SALE).path("budget_micros").asLong()).isEqualTo(30_000);
        sendPost(FINISH_RESTORE, 200);
        assertThat(admin.getJson(SALE).path("budget_micros").asLong()).isEqualTo(30_000);
    }

    @Test
    void refusesRestoreIfGatewayKnowsOfChangeThatItDidNotStore() throws Exception {
        runWithoutGateways(() -> sendPost(SALE + ":pause", 503));
        publishMembership();
        restartFromBackup(backupBytes);
        assertThat(sendPost(FINISH_RESTORE, 409).toString()).contains("campaign changes up to version=2");
    }

    @Test
    void refusesBackupDuringRestore() throws Exception {
        restartFromBackup(backupBytes);
        admin.sendGet("/v1/wallet:backup").expectStatus(409);
    }

    private void editSale(String field, long micros) {
        sendEdit(field, micros).expectStatus(200);
    }

    private ApiCaller.Reply sendEdit(String field, long micros) {
        return admin.editCampaign(
                "PUT",
                SALE,
                ((ObjectNode) admin.getJson(SALE)).put(field, micros).toString());
    }

    private static void assertPendingUntilFinish(ApiCaller.Reply reply) {
        assertThat(reply.expectStatus(503).required("detail").asText()).contains("is committed", "finish-restore");
    }

    private JsonNode listCampaigns() {
        return admin.getJson("/v1/campaigns").required("campaigns");
    }

    private File findCampaignFile() {
        return root.resolve("gateway/receipts").toFile().listFiles((_, name) -> name.startsWith("campaigns-"))[0];
    }
}
