package com.saltmarsh.admin;

import static com.saltmarsh.admin.ApiCaller.formatCampaign;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.ApiCaller.Reply;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.NodeInfo;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A write that is delayed anywhere on its way must not undo one that was acknowledged meanwhile. */
class AbandonedWriteTest extends AdminApiFixture {
    private static final long RAISED_MICROS = 9_000_000;
    private static final String SALE = "/v1/campaigns/sale";
    private static final String IMPORT = "/v1/campaigns:import";

    /** Where the older write waits. */
    enum Delay {
        IN_PROXY,
        BEFORE_COMMIT
    }

    /** How the older write names its version. */
    enum Raise {
        IF_MATCH,
        PUT_OF_EXPORTED_LINE,
        NDJSON_ROW,
        CSV_ROW,
        LIST_VERSION,
        OVERWRITE_WITH_LIST_VERSION
    }

    enum LaterWrite {
        PAUSE,
        DECREASE,
        UNCHANGED_PUT,
        UNCHANGED_IMPORT,
        UNCHANGED_RESUME
    }

    static Stream<Arguments> listRaces() {
        return Stream.of(Delay.values())
                .flatMap(delay -> Stream.of(Raise.values())
                        .flatMap(raise ->
                                Stream.of(LaterWrite.values()).map(later -> Arguments.of(delay, raise, later))));
    }

    @ParameterizedTest
    @MethodSource("listRaces")
    void refusesRaiseAfterLaterWrite(Delay delay, Raise raise, LaterWrite later) {
        Reply reply = sendDelayed(
                delay, prepareRaise(raise), () -> sendLaterWrite(later).expectStatus(200));

        assertThat(reply.getStatus()).as(reply.getBody()).isIn(409, 412);
        assertThat(getStoredNumber("budget_micros")).isEqualTo(later == LaterWrite.DECREASE ? 5_000 : BUDGET_MICROS);
        assertThat(getStoredText("status")).isEqualTo(later == LaterWrite.PAUSE ? "paused" : "active");
    }

    @ParameterizedTest
    @EnumSource
    void appliesRaiseAfterWriteOfAnotherCampaign(Raise raise) {
        putBudget(BUDGET_MICROS).expectStatus(200);

        sendDelayed(Delay.BEFORE_COMMIT, prepareRaise(raise), () -> {
                    admin.putCampaign("other", DOMAIN, 1, 1).expectStatus(201);
                    admin.putCampaign("other", DOMAIN, 1, 1).expectStatus(200);
                })
                .expectStatus(200);

        assertThat(getStoredNumber("budget_micros")).isEqualTo(RAISED_MICROS);
    }

    @ParameterizedTest
    @EnumSource
    void refusesResumptionAfterRepeatedPause(Delay delay) {
        String entityTag = sendAction("pause").getHeader("ETag");

        sendDelayed(delay, () -> sendAction("resume", "If-Match", entityTag), this::pauseSale)
                .expectStatus(412);

        assertThat(getStoredText("status")).isEqualTo("paused");
    }

    @ParameterizedTest
    @EnumSource
    void refusesWriteThatChangedNothingWhenItWasSent(Delay delay) {
        sendDelayed(delay, () -> sendLaterWrite(LaterWrite.UNCHANGED_PUT), this::pauseSale)
                .expectStatus(428);

        assertThat(getStoredText("status")).isEqualTo("paused");
    }

    @ParameterizedTest
    @EnumSource
    void refusesCreationAfterLaterCreation(Delay delay) {
        sendDelayed(
                        delay,
                        this::createNewCampaign,
                        () -> admin.putCampaign("new", DOMAIN, 5_000, PRICE_MICROS)
                                .expectStatus(201))
                .expectStatus(428);

        assertThat(admin.getJson("/v1/campaigns/new").required("budget_micros").asLong())
                .isEqualTo(5_000);
    }

    @ParameterizedTest
    @EnumSource
    void createsCampaignPausedAfterPauseGotStatus404(Delay delay) {
        JsonNode campaign = sendDelayed(delay, this::createNewCampaign, this::pauseNewCampaign)
                .expectStatus(201);

        assertThat(campaign.required("status").asText()).isEqualTo("paused");
        assertThat(admin.getJson("/v1/campaigns/new")).isEqualTo(campaign);
    }

    @ParameterizedTest
    @EnumSource
    void importsCampaignPausedAfterPauseGotStatus404(Delay delay) {
        String target = IMPORT + "?overwrite=true&list_version=" + readListVersion();
        String file = formatCampaign("new", DOMAIN, 1, 1) + formatCampaign("other", DOMAIN, 1, 1);

        JsonNode result = sendDelayed(delay, () -> admin.sendRequest("POST", target, file), this::pauseNewCampaign)
                .expectStatus(200);

        assertThat(result.required("paused_campaign_ids")).map(JsonNode::asText).containsExactly("new");
        assertThat(admin.getJson("/v1/campaigns").findValuesAsText("status"))
                .containsExactly("active", "paused", "active");
    }

    @Test
    void createsActiveCampaignWhoseCallerHasSeenThePause() {
        pauseNewCampaign();

        JsonNode campaign = admin.sendRequest(
                        "PUT",
                        "/v1/campaigns/new?list_version=" + readListVersion(),
                        formatCampaign("new", DOMAIN, 1, 1))
                .expectStatus(201);

        assertThat(campaign.required("status").asText()).isEqualTo("active");
    }

    @Test
    void refusesWholeImportThatWasStagedDuringLaterWrite() {
        String file = formatCampaign("sale", DOMAIN, RAISED_MICROS, PRICE_MICROS)
                + IntStream.range(0, 3000)
                        .mapToObj(index -> formatCampaign("new-" + index, DOMAIN, 1, 1))
                        .collect(Collectors.joining());

        sendDelayed(Delay.BEFORE_COMMIT, () -> admin.importCampaigns("", file, Exchanges.NDJSON), this::pauseSale)
                .expectStatus(412);

        var campaigns = wallet.readLedger(LedgerView::captureSnapshot).join().campaigns();
        assertThat(campaigns.catalog().size()).isOne();
        assertThat(campaigns.stagedImports()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void refusesNodeRemovalAfterRestart(Delay delay) {
        registerReplica(-1);
        String entityTag = EntityTags.formatTag(
                admin.getJson("/v1/cluster").at("/nodes/0/version").asText());
        admin.sendRequest("DELETE", "/v1/nodes/wallet-9", "").expectStatus(428);

        sendDelayed(
                        delay,
                        () -> admin.sendRequest("DELETE", "/v1/nodes/wallet-9", "", "If-Match", entityTag),
                        () -> registerReplica(2))
                .expectStatus(412);

        assertThat(admin.getJson("/v1/cluster").required("nodes")).hasSize(1);
        admin.sendRequest("DELETE", "/v1/nodes/wallet-9", "", "If-Match", "\"2\"")
                .expectStatus(200);
    }

    private Reply sendDelayed(Delay delay, Supplier<Reply> olderWrite, Runnable laterWrite) {
        if (delay == Delay.IN_PROXY) {
            laterWrite.run();
        } else {
            wallet.beforeProposal = command -> {
                if (!(command instanceof AdminCommand.StageCampaigns)) {
                    wallet.beforeProposal = _ -> {};
                    laterWrite.run();
                }
            };
        }
        return olderWrite.get();
    }

    /** Reads the version now, and returns what sends the raise. */
    private Supplier<Reply> prepareRaise(Raise raise) {
        String entityTag = admin.sendGet(SALE).getHeader("ETag");
        String query = "?list_version=" + readListVersion();
        String line = admin.sendGet("/v1/campaigns:export").getBody().replace(":" + BUDGET_MICROS, ":" + RAISED_MICROS);
        String csv = admin.sendGet("/v1/campaigns:export?format=csv").getBody().replace("\"1.00\"", "9");
        return () -> switch (raise) {
            case IF_MATCH -> putBudget(RAISED_MICROS, "If-Match", entityTag);
            case PUT_OF_EXPORTED_LINE -> admin.sendRequest("PUT", SALE, line);
            case NDJSON_ROW -> admin.sendRequest("POST", IMPORT, line);
            case CSV_ROW -> admin.sendRequest("POST", IMPORT, csv, "Content-Type", "text/csv");
            case LIST_VERSION ->
                admin.sendRequest("POST", IMPORT + query, "id,budget_usd\nsale,9", "Content-Type", "text/csv");
            case OVERWRITE_WITH_LIST_VERSION -> admin.sendRequest("POST", IMPORT + query + "&overwrite=true", line);
        };
    }

    private Reply sendLaterWrite(LaterWrite write) {
        String unchanged = formatCampaign("sale", DOMAIN, BUDGET_MICROS, PRICE_MICROS);
        return switch (write) {
            case PAUSE -> sendAction("pause");
            case DECREASE -> {
                wallet.afterNextProposal = () -> wallet.applyCommand(new LeaderCommand.LowerBudgets(
                        InMemoryWallet.createAmounts(Long.MAX_VALUE), wallet.epochMillis));
                yield admin.editCampaign("PUT", SALE, formatCampaign("sale", DOMAIN, 5_000, PRICE_MICROS));
            }
            case UNCHANGED_PUT -> admin.sendRequest("PUT", SALE, unchanged);
            case UNCHANGED_IMPORT -> admin.sendRequest("POST", IMPORT, unchanged);
            case UNCHANGED_RESUME -> admin.editCampaign("POST", SALE + ":resume", "");
        };
    }

    private String readListVersion() {
        return admin.getJson("/v1/campaigns").required("list_version").asText();
    }

    private Reply createNewCampaign() {
        return admin.sendRequest(
                "PUT", "/v1/campaigns/new", formatCampaign("new", DOMAIN, RAISED_MICROS, PRICE_MICROS));
    }

    private void pauseSale() {
        sendAction("pause").expectStatus(200);
    }

    private void pauseNewCampaign() {
        admin.sendRequest("POST", "/v1/campaigns/new:pause", "").expectStatus(404);
    }

    private void registerReplica(long incarnation) {
        wallet.applyCommand(new AdminCommand.RegisterNode(
                new NodeInfo(NodeInfo.Role.WALLET, "wallet-9", incarnation, "host", "", "", "")));
    }
}
