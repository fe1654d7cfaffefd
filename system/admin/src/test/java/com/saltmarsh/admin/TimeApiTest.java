package com.saltmarsh.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.http.Router;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.LedgerTime;
import com.saltmarsh.protocol.wallet.ClockOffsets;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The wallet has three members, of which this replica and one peer answer. */
class TimeApiTest extends AdminApiFixture {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final String CORRECT_PATH = "/v1/time:correct?expected_correction_count=";

    private final TimeApi timeApi = new TimeApi(wallet, "own:1", this::measureOffsets);
    private volatile long ownMillis = -HOUR_MILLIS;
    private volatile long peerMillis = -HOUR_MILLIS;

    @Override
    void addRoutes(Router router) {
        super.addRoutes(router);
        timeApi.addRoutes(router);
    }

    @BeforeEach
    void stampTime() {
        wallet.applyCommand(new LeaderCommand.AdvanceTime(new LedgerTime(0, wallet.epochMillis)));
    }

    @Test
    void describesEveryRouteInOpenApi() {
        var router = new Router();
        timeApi.addRoutes(router);
        OpenApiDescription.INSTANCE.checkRoutes(router, "time");
    }

    @Test
    void listsTheOffsetOfEachClock() {
        peerMillis = 7;

        JsonNode time = admin.getJson("/v1/time");

        assertThat(time.findValuesAsText("address")).containsExactly("own:1", "peer:1");
        assertThat(time.findValuesAsText("offset_ms")).containsExactly("-3600000", "7");
        assertThat(time.has("majority_offset_ms")).isFalse();
    }

    @Test
    void lowersTheTimeOnceToTheClocksOfTheMajority() {
        admin.sendRequest("POST", CORRECT_PATH + 0, "").expectStatus(200);
        admin.sendRequest("POST", CORRECT_PATH + 0, "").expectStatus(412);

        assertThat(getTime()).isEqualTo(new LedgerTime(1, wallet.epochMillis - HOUR_MILLIS));
    }

    @ParameterizedTest
    @CsvSource({"-3600000, 0", "0, -3600000", "-900, -900", "5000, 5000"})
    void refusesCorrectionUnlessAMajorityAgreesAndIsBehind(long ownOffsetMillis, long peerOffsetMillis) {
        ownMillis = ownOffsetMillis;
        peerMillis = peerOffsetMillis;

        admin.sendRequest("POST", CORRECT_PATH + 0, "").expectStatus(409);

        assertThat(getTime().correctionCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/time:correct", CORRECT_PATH + "-1", CORRECT_PATH + "now"})
    void namesAMissingOrInvalidCount(String target) {
        assertThat(admin.sendRequest("POST", target, "")
                        .expectStatus(400)
                        .path("detail")
                        .asText())
                .contains("expected_correction_count");
    }

    private LedgerTime getTime() {
        return wallet.readLedger(LedgerView::getTime).join();
    }

    private CompletableFuture<ClockOffsets> measureOffsets() {
        return CompletableFuture.completedFuture(new ClockOffsets(
                getTime(), ownMillis, Map.of("peer:1", new ClockOffsets.Range(peerMillis, peerMillis)), 3));
    }
}
