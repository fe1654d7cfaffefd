package com.saltmarsh.admin;

import static com.saltmarsh.security.Scope.ADMIN;
import static com.saltmarsh.security.Scope.READ_ONLY;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.http.Router;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.wallet.ClockOffsets;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Shows ledger time beside the replicas' wall clocks, and lowers it after most of those were ahead. */
public final class TimeApi {
    private static final Logger LOG = LoggerFactory.getLogger(TimeApi.class);
    private static final String COUNT_PARAMETER = "expected_correction_count";

    /** The leader removes this lead within 10 s, without ending any lease. */
    private static final long MAX_SLEWED_LEAD_MILLIS = 1000;

    private final LedgerClient ledgerClient;
    private final String ownAddress;
    private final Supplier<CompletableFuture<ClockOffsets>> offsetReader;

    /** {@code ownAddress} is the Raft address of this replica. */
    public TimeApi(WalletAccess wallet, String ownAddress, Supplier<CompletableFuture<ClockOffsets>> offsetReader) {
        this.ledgerClient = new LedgerClient(wallet);
        this.ownAddress = ownAddress;
        this.offsetReader = offsetReader;
    }

    public void addRoutes(Router router) {
        router.addRoute("GET", "/v1/time", READ_ONLY, this::sendTime)
                .addRoute("POST", "/v1/time:correct{?" + COUNT_PARAMETER + "}", ADMIN, this::correctTime);
    }

    private void sendTime(HttpExchange exchange) {
        ClockOffsets offsets = readOffsets();
        ObjectNode body = describeTime(offsets.time().millis(), offsets.time().correctionCount());
        offsets.findAgreedOffset().ifPresent(millis -> body.put("majority_offset_ms", millis));
        ArrayNode clocks = body.putArray("clocks");
        clocks.addObject().put("address", ownAddress).put("offset_ms", offsets.ownMillis());
        offsets.peers()
                .forEach((address, range) ->
                        clocks.addObject().put("address", address).put("offset_ms", range.minMillis()));
        Exchanges.sendJson(exchange, 200, body);
    }

    /** The caller cannot choose the time: the leader would follow the replicas' clocks from any other. */
    private void correctTime(HttpExchange exchange) {
        long expectedCount = Exchanges.parseInteger(
                COUNT_PARAMETER, Exchanges.requireParameter(exchange, COUNT_PARAMETER), 0, Long.MAX_VALUE);
        ClockOffsets offsets = readOffsets();
        if (offsets.time().correctionCount() != expectedCount) {
            throw new HttpProblem(
                    412,
                    "ledger time has correction_count=%d, not %s=%d; check with `saltmarsh wallet time` whether it is still ahead"
                            .formatted(offsets.time().correctionCount(), COUNT_PARAMETER, expectedCount));
        }
        long offsetMillis = offsets.findAgreedOffset()
                .orElseThrow(() -> new HttpProblem(
                        409,
                        "no majority of the replicas has clocks within %d ms of each other; set the clocks that `saltmarsh wallet time` shows as wrong, and start stopped replicas"
                                .formatted(ClockOffsets.AGREEMENT_MILLIS)));
        if (offsetMillis >= -MAX_SLEWED_LEAD_MILLIS) {
            throw new HttpProblem(
                    409,
                    "ledger time is not over %d ms ahead of most replicas' clocks (majority_offset_ms=%d); if those clocks are wrong, set them first"
                            .formatted(MAX_SLEWED_LEAD_MILLIS, offsetMillis));
        }
        long timeMillis = offsets.time().millis() + offsetMillis;
        LedgerClient.awaitProposal(ledgerClient.startProposal(new AdminCommand.CorrectTime(expectedCount, timeMillis)));
        LOG.warn(
                "Lowered ledger time from={} to={} token_name={}",
                Instant.ofEpochMilli(offsets.time().millis()),
                Instant.ofEpochMilli(timeMillis),
                exchange.getTokenName());
        Exchanges.sendJson(exchange, 200, describeTime(timeMillis, expectedCount + 1));
    }

    private ClockOffsets readOffsets() {
        ledgerClient.awaitReadBarrier(LedgerClient.TIMEOUT);
        return offsetReader.get().join();
    }

    private static ObjectNode describeTime(long timeMillis, long correctionCount) {
        return JsonNodeFactory.instance
                .objectNode()
                .put("ledger_time", Instant.ofEpochMilli(timeMillis).toString())
                .put("correction_count", correctionCount);
    }
}
