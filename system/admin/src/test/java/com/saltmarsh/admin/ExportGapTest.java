package com.saltmarsh.admin;

import static com.saltmarsh.receipt.TestNode.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.http.HttpBinding;
import com.saltmarsh.http.HttpHandler;
import com.saltmarsh.http.HttpServer;
import com.saltmarsh.http.Router;
import com.saltmarsh.protocol.ledger.ExportGap;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.security.Scope;
import com.saltmarsh.transport.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A prune after an export that lacked receipts. The lease has reported up to the time of bid 500. */
class ExportGapTest extends ReceiptApiFixture {
    private static final String PERIOD = "to=" + getBidTime(1000);
    private static final String INCOMPLETE_PERIOD = PERIOD + "&allow_incomplete=true";
    private static final String PRUNE = "/v1/receipts:prune?before=" + getBidTime(1000);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsBidThatIsRecoveredAfterExport(boolean hasEndTime) throws Exception {
        markLeaseInDoubt();
        assertThat(exportBids(hasEndTime ? INCOMPLETE_PERIOD : "")).hasSize(10);
        recoverBid(600);
        wallet.restoreSnapshot(wallet.readLedger(Ledger::captureSnapshot).join());
        sendPost("/v1/receipts:prune?dry_run=true&before=" + getBidTime(600), 200);
        assertPruneNeedsExport("bid-2-600 confirmed");
    }

    @Test
    void keepsBidThatIsFoundAfterExportAndWriteOff() throws Exception {
        gateway.appendBids(STREAM_ID, 600, 601);
        markLeaseInDoubt();
        assertThat(exportBids(INCOMPLETE_PERIOD)).hasSize(10);
        writeOffLease();
        assertPruneNeedsExport("bid-2-600 confirmed");
    }

    @Test
    void keepsBidThatOpenLeaseReportsAfterExport() throws Exception {
        gateway.appendBids(STREAM_ID, 600, 601);
        assertThat(exportBids(INCOMPLETE_PERIOD)).hasSize(10);
        wallet.advanceClock(1000);
        reportRange(601, 1000);
        assertPruneNeedsExport("bid-2-600 confirmed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "to=2100-01-01"})
    void keepsUnreportedBidThatPrecedesExportOfUnfinishedPeriod(String query) throws Exception {
        gateway.appendBids(STREAM_ID, 600, 601);
        wallet.advanceClock(1000);
        assertThat(exportBids(query)).hasSize(10);
        reportRange(601, 1000);
        assertPruneNeedsExport("bid-2-600 confirmed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "allow_incomplete=true", "campaign_id=sale"})
    void leavesNoGapIfLeaseReportsDuringExport(String query) throws Exception {
        gateway.appendBids(STREAM_ID, 600, 601);
        wallet.clockStep = Duration.ZERO;
        var readCount = new AtomicInteger();
        wallet.ledgerListener = _ -> {
            if (readCount.incrementAndGet() == 5) {
                wallet.advanceClock(1000);
                reportRange(601, 1000);
            } else if (readCount.get() == 6 || readCount.get() == 7) {
                wallet.advanceClock(100);
                reportRange(reportedSequence + 1, 0);
            }
        };
        assertThat(exportBids(query)).contains("bid-2-600 confirmed");
        assertThat(listGaps()).isEmpty();
        sendPost(PRUNE, 200);
    }

    /** The replica is a minute behind, and the cell takes each timestamp one report before it sends it. */
    @Test
    void waitsForBidThatPrecedesExportIfReplicaClockIsBehind() throws Exception {
        gateway.appendBids(STREAM_ID, 600, 601);
        wallet.advanceClock(-60_000);
        wallet.clockStep = Duration.ZERO;
        var readCount = new AtomicInteger();
        wallet.ledgerListener = _ -> {
            int count = readCount.incrementAndGet();
            if (count == 3 || count == 6) {
                long offsetMillis = count == 3 ? 60_050 : 60_500;
                wallet.advanceClock(offsetMillis);
                reportRange(count == 3 ? 550 : 601, count == 3 ? 0 : 1000);
                wallet.advanceClock(-offsetMillis);
            } else if (count == 9) {
                wallet.advanceClock(60_600);
                reportRange(602, 0);
                wallet.advanceClock(-60_600);
            }
        };
        assertThat(exportBids("")).contains("bid-2-600 confirmed");
        assertThat(listGaps()).isEmpty();
    }

    /** The offer of bid 600 is undecided at the first two timestamps. */
    @Test
    void waitsForOfferInFlightAtExportStartIfReplicaClockIsBehind() throws Exception {
        gateway.appendBids(STREAM_ID, 600, 601);
        wallet.advanceClock(-60_000);
        wallet.clockStep = Duration.ZERO;
        var readCount = new AtomicInteger();
        wallet.ledgerListener = _ -> {
            int count = readCount.incrementAndGet();
            if (count == 3 || count == 6 || count == 20) {
                long offsetMillis = count == 20 ? 60_500 : 60_050 + count;
                wallet.advanceClock(offsetMillis);
                reportRange(count == 20 ? 601 : 550 + count, count == 20 ? 1000 : 0);
                wallet.advanceClock(-offsetMillis);
            }
        };
        assertThat(exportBids("")).contains("bid-2-600 confirmed");
    }

    /** The second increase covers only the offers before the first, which precedes the end of the period. */
    @Test
    void refusesExportOfTimeThatSlowGatewayPassedBetweenTwoIncreases() {
        gatewayClockOffsetMillis = -3_600_000;
        reportRange(11, 0);
        long gatewayMillis = wallet.epochMillis + gatewayClockOffsetMillis;
        wallet.clockStep = Duration.ZERO;
        var readCount = new AtomicInteger();
        wallet.ledgerListener = _ -> {
            int count = readCount.incrementAndGet();
            wallet.advanceClock(100);
            gatewayClockOffsetMillis = gatewayMillis + (count < 3 ? 0 : count < 15 ? 1 : 2) - wallet.epochMillis;
            reportRange(reportedSequence + 1, 0);
        };
        admin.sendGet("/v1/receipts?" + PERIOD).expectStatus(503);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesExportThatEndsSecondsAfterSilentLeaseAndSlowReplica(boolean isInDoubt) throws Exception {
        if (isInDoubt) {
            markLeaseInDoubt();
        }
        String period = "to=" + getBidTime(6000);
        admin.sendGet("/v1/receipts?" + period).expectStatus(503);
        assertThat(exportBids(period + "&allow_incomplete=true")).hasSize(10);
    }

    @Test
    @ExpectedToFail(value = "journal/bug-past-export-on-slow-replica.md", withExceptions = AssertionError.class)
    void refusesExportThatEndsMinutesAfterSilentLeaseAndSlowReplica() {
        admin.sendGet("/v1/receipts?to=" + getBidTime(120_000)).expectStatus(503);
    }

    @Test
    void refusesExportOfTimeThatSilentLeaseReportedOnlyByLeaderThatWasAhead() throws Exception {
        reportWithLeaderAhead(11);
        wallet.advanceClock(30_000);
        admin.sendGet("/v1/receipts?" + PERIOD).expectStatus(503);
        assertThat(exportBids("to=" + getBidTime(500))).hasSize(10);
    }

    @Test
    void exportsTimeThatReportingGatewayWithSlowClockHasNotReached() throws Exception {
        gatewayClockOffsetMillis = -3_600_000;
        wallet.advanceClock(1000);
        reportRange(11, 0);
        wallet.clockStep = Duration.ZERO;
        wallet.ledgerListener = _ -> {
            wallet.advanceClock(100);
            reportRange(reportedSequence + 1, 0);
        };
        assertThat(exportBids(PERIOD)).hasSize(10);
        assertThat(listGaps()).isEmpty();
    }

    /** The gateway's time decreases to that of the offer's receipt, and stays there while the lease reports. */
    @Test
    void refusesExportWhileOfferOfItsPeriodIsInFlight() {
        wallet.ledgerListener = _ -> {
            wallet.advanceClock(300);
            gatewayClockOffsetMillis = getBidTime(900).toEpochMilli() - wallet.epochMillis;
            reportRange(reportedSequence + 1, 0);
        };
        wallet.clockStep = Duration.ZERO;
        admin.sendGet("/v1/receipts?" + PERIOD).expectStatus(503);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForEndOfPeriodWhileNoStreamIsOpen(boolean hasLease) throws Exception {
        recoverStream(List.of());
        if (hasLease) {
            openLease();
        }
        wallet.clockStep = Duration.ZERO;
        wallet.ledgerListener = _ -> wallet.advanceClock(100);
        assertThat(exportBids("to=" + getBidTime(2900))).hasSize(10);
        assertThat(wallet.epochMillis).isGreaterThanOrEqualTo(getBidTime(2900).toEpochMilli());
    }

    @Test
    void datesWriteOffByLeaseAfterItsTimeBecameUnproven() throws Exception {
        reportWithLeaderAhead(11);
        wallet.applyCommand(
                new LeaderCommand.LowerAsOf(LEASE_ID, getBidTime(5000).toEpochMilli()));
        wallet.applyCommand(new LeaderCommand.MarkAsOfUnproven(LEASE_ID));
        writeOffLease();
        assertThat(wallet.readLedger(Ledger::getRecoveredReceipts).join())
                .extracting(recovered -> recovered.receipt().timeMillis())
                .containsExactly(getBidTime(15_500).toEpochMilli());
    }

    private void reportWithLeaderAhead(long toSequence) {
        gatewayClockOffsetMillis = -15_000;
        wallet.advanceClock(15_000);
        reportRange(toSequence, 0);
        wallet.advanceClock(-15_000);
    }

    @Test
    void prunesPeriodThatPrecedesUnreportedBids() throws Exception {
        gateway.appendBids(STREAM_ID, 600, 601);
        exportBids("");
        wallet.advanceClock(1000);
        reportRange(601, 1000);
        assertThat(sendPost("/v1/receipts:prune?before=" + getBidTime(600), 200)
                        .path("pruned_count")
                        .asLong())
                .isEqualTo(10);
    }

    @ParameterizedTest
    @CsvSource({"HEAD,false", "HEAD,true", "GET,false", "GET,true"})
    void doesNotCountHeadRequestOrAbortedResponseAsExport(String method, boolean isWrittenOff) throws Exception {
        markLeaseInDoubt();
        if (isWrittenOff) {
            writeOffLease();
        }
        exportBids(INCOMPLETE_PERIOD);
        recoverBid(600);
        try (var socket = new Socket()) {
            requestExportWithoutBody(method, socket, method.equals("GET"));
        }
        assertPruneNeedsExport("bid-2-600 confirmed");
    }

    @Test
    @ExpectedToFail(value = "journal/bug-export-counted-too-much.md", withExceptions = AssertionError.class)
    void doesNotCountExportWhoseRowsAreDiscardedFromSocketBuffer() throws Exception {
        markLeaseInDoubt();
        exportBids(INCOMPLETE_PERIOD);
        recoverBid(600);
        try (var socket = new Socket()) {
            requestExportWithoutBody("GET", socket, false);
        }
        assertPruneNeedsExport("bid-2-600 confirmed");
    }

    @Test
    void keepsBidBetweenExportStartAndCutoffIfReplicaClockIsBehind() throws Exception {
        gateway.appendBids(STREAM_ID, 600, 601);
        wallet.advanceClock(-60_000);
        assertThat(exportBids("")).hasSize(10);
        wallet.advanceClock(61_000);
        reportRange(601, 1000);
        assertPruneNeedsExport("bid-2-600 confirmed");
    }

    @ParameterizedTest
    @ValueSource(longs = {50, 60_000})
    void refusesExportOfUnreportedTimeIfReplicaClockIsBehind(long offsetMillis) throws Exception {
        gateway.appendBids(STREAM_ID, 600, 601);
        wallet.advanceClock(-offsetMillis);
        admin.sendGet("/v1/receipts?" + PERIOD).expectStatus(503);
        assertThat(exportBids(INCOMPLETE_PERIOD)).hasSize(10);
        wallet.advanceClock(offsetMillis + 1000);
        reportRange(601, 1000);
        assertPruneNeedsExport("bid-2-600 confirmed");
    }

    @Test
    void keepsBidThatPrecedesExportWithoutEndTimeIfReplicaClockIsBehind() throws Exception {
        gateway.appendBids(STREAM_ID, 500, 501);
        wallet.advanceClock(-60_000);
        assertThat(exportBids("")).hasSize(10);
        wallet.advanceClock(61_000);
        reportRange(501, 1000);
        assertPruneNeedsExport("bid-2-500 confirmed");
    }

    @ParameterizedTest
    @ValueSource(longs = {20_000, 3_600_000})
    void keepsBidThatFollowsExportUnderLeaderThatWasAhead(long offsetMillis) throws Exception {
        wallet.advanceClock(offsetMillis);
        reportRange(11, 0);
        assertThat(exportBids(PERIOD)).hasSize(10);
        wallet.advanceClock(-offsetMillis);
        gateway.appendBids(STREAM_ID, 600, 601);
        reportRange(601, 1000);
        wallet.restoreSnapshot(wallet.readLedger(Ledger::captureSnapshot).join());
        wallet.advanceClock(1000);
        reportRange(602, 0);
        exportBids(PERIOD + "&campaign_id=sale");
        assertPruneNeedsExport("bid-2-600 confirmed");
    }

    /** Bid 10 is old, but follows newer ones, so the first prune keeps it. */
    @Test
    void ignoresBidThatEarlierPruneCoveredInReopenedPeriod() throws Exception {
        gateway.log.appendReceipt(
                new Receipt(STREAM_ID, 10, 0, 1000, getBidTime(1).toEpochMilli(), "r", "1"));
        gateway.log.appendOutcome(STREAM_ID, 10, true);
        gateway.appendBids(STREAM_ID, 11, 12);
        reportRange(12, 2000);
        sendPost("/v1/receipts:prune?before=" + getBidTime(4), 200);
        wallet.applyCommand(new LeaderCommand.LowerAsOf(LEASE_ID, getBidTime(0).toEpochMilli()));
        wallet.advanceClock(1000);
        reportRange(13, 0);
        sendPost(PRUNE, 409);
        assertThat(exportBids(PERIOD + "&from=" + getBidTime(4))).hasSize(7);
        sendPost(PRUNE, 200);
    }

    @Test
    void keepsLogThatWasUnreachableDuringExport() throws Exception {
        recoverStream(List.of());
        gateway.close();
        backup.close();
        assertThat(exportBids(INCOMPLETE_PERIOD)).isEmpty();
        gateway = startNode("gateway");
        assertPruneNeedsExport("bid-2-0 confirmed");
    }

    @Test
    void keepsAcceptedLossThatReturnsAfterExport() throws Exception {
        recoverStream(List.of());
        gateway.close();
        backup.close();
        Files.move(root.resolve("gateway"), root.resolve("unmounted"));
        Files.move(root.resolve("backup"), root.resolve("lost"));
        gateway = startNode("gateway");
        backup = startNode("backup");
        sendPost("/v1/receipts:prune?allow_incomplete=true&before=2000-01-01", 200);
        assertThat(exportBids(PERIOD)).isEmpty();
        sendPost(PRUNE + "&allow_incomplete=true&dry_run=true", 200);
        try (var _ = startNode("unmounted")) {
            assertPruneNeedsExport("bid-2-0 confirmed");
        }
    }

    @Test
    void prunesIfLeaseInDoubtHadNoFurtherBid() throws Exception {
        markLeaseInDoubt();
        assertThat(exportBids(INCOMPLETE_PERIOD)).hasSize(10);
        recoverStream(List.of(new RecoveredReceipt(Kind.CONFIRMED, createReceipt(STREAM_ID, 9))));
        assertThat(sendPost(PRUNE, 200).path("pruned_count").asLong()).isEqualTo(10);
    }

    @Test
    void closesGapOnlyForExportedPeriodOfAllCampaigns() throws Exception {
        admin.putCampaign("other", "other.example", 1000, 1000).expectStatus(201);
        markLeaseInDoubt();
        exportBids(INCOMPLETE_PERIOD);
        recoverBid(600);
        exportBids(PERIOD + "&campaign_id=other");
        exportBids("to=" + getBidTime(600));
        exportBids("from=" + getBidTime(601));
        sendPost(PRUNE, 409);
        exportBids("from=" + getBidTime(600) + "&to=" + getBidTime(601));
        assertThat(listGaps()).isEmpty();
        sendPost(PRUNE, 200);
    }

    @Test
    void keepsOneGapForRepeatedExports() throws Exception {
        markLeaseInDoubt();
        for (int index = 0; index < 3; index++) {
            wallet.advanceClock(1000);
            exportBids("campaign_id=sale");
            exportBids("from=" + getBidTime(index));
        }
        assertThat(listGaps()).hasSize(1);
    }

    @Test
    void prunesAfterExportOfReceiptThatRestoredBackupListsAsMissed() throws Exception {
        writeOffLease();
        exportBids(PERIOD);
        recoverBid(600);
        restoreBackup(createBackup());
        wallet.restartLog();
        restartGateway();
        sendPost(FINISH_RESTORE, 200);
        assertPruneNeedsExport("bid-2-600 confirmed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void remembersExportThatFollowsRestoredBackup(boolean isWrittenOff) throws Exception {
        gateway.assignBackups(List.of());
        gateway.appendBids(STREAM_ID, 600, 601);
        gateway.close();
        markLeaseInDoubt();
        if (isWrittenOff) {
            writeOffLease();
        }
        byte[] bytes = createBackup();
        assertThat(exportBids(INCOMPLETE_PERIOD)).doesNotContain("bid-2-600 confirmed");
        receiptApi.getRestoreRecorder().recordLeases();
        restoreBackup(bytes);
        wallet.restartLog();
        restartGateway();
        sendPost(FINISH_RESTORE, 200);
        assertPruneNeedsExport("bid-2-600 confirmed");
    }

    @Test
    void remembersExportIfPruneHasMadeSettlementsUnusable() throws Exception {
        gateway.assignBackups(List.of());
        gateway.appendBids(STREAM_ID, 600, 601);
        gateway.close();
        markLeaseInDoubt();
        byte[] bytes = createBackup();
        writeOffLease();
        sendPost("/v1/receipts:prune?before=" + getBidTime(0), 200);
        assertThat(exportBids(PERIOD)).doesNotContain("bid-2-600 confirmed");
        receiptApi.getRestoreRecorder().recordLeases();
        restoreBackup(bytes);
        wallet.restartLog();
        restartGateway();
        sendPost(FINISH_RESTORE, 200);
        assertPruneNeedsExport("bid-2-600 confirmed");
    }

    /** Returns when the handler has ended. If {@code isAborted}, the connection is reset before the handler starts. */
    private void requestExportWithoutBody(String method, Socket socket, boolean isAborted) throws Exception {
        var routes = new Router();
        receiptApi.addRoutes(routes);
        HttpHandler handler = routes.getRoutes().stream()
                .filter(route -> route.pathTemplate().equals("/v1/receipts"))
                .findFirst()
                .orElseThrow()
                .handler();
        var completion = new CompletableFuture<Boolean>();
        Router router = new Router().addRoute("GET", "/v1/receipts{?to}", Scope.READ_ONLY, exchange -> {
            try {
                if (isAborted) {
                    socket.close();
                }
                handler.handle(exchange);
            } finally {
                completion.complete(true);
            }
        });
        int port = HttpServer.start(group, new HttpBinding(new Address("127.0.0.1", 0), null), router, tokens)
                .getPort();
        socket.setSoLinger(true, 0);
        socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        String request = "%s /v1/receipts?%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n"
                .formatted(method, PERIOD, admin.token());
        try {
            socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
        } catch (SocketException exception) {
            assertThat(socket.isClosed()).as("%s", exception).isTrue();
        }
        completion.get(60, TimeUnit.SECONDS);
        if (method.equals("HEAD")) {
            assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
        }
    }

    private void markLeaseInDoubt() {
        wallet.applyCommand(new LeaderCommand.FenceLease(LEASE_ID));
        wallet.applyCommand(new LeaderCommand.MarkInDoubt(LEASE_ID));
    }

    private void recoverBid(long sequence) {
        recoverStream(List.of(new RecoveredReceipt(Kind.CONFIRMED, createReceipt(STREAM_ID, sequence))));
    }

    private List<ExportGap> listGaps() {
        return wallet.readLedger(Ledger::getMissedReceipts).join().gaps();
    }

    private void assertPruneNeedsExport(String expectedBid) throws IOException {
        assertThat(sendPost(PRUNE, 409).toString()).contains("export that period again");
        sendPost(PRUNE + "&allow_incomplete=true", 409);
        assertThat(exportBids(PERIOD)).contains(expectedBid);
        sendPost(PRUNE, 200);
    }
}
