package com.saltmarsh.admin;

import static com.saltmarsh.admin.InMemoryWallet.createAmounts;
import static com.saltmarsh.receipt.TestNode.createReceipt;
import static com.saltmarsh.receipt.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.admin.format.ReceiptReader;
import com.saltmarsh.http.ApiJson;
import com.saltmarsh.http.HttpBinding;
import com.saltmarsh.http.HttpServer;
import com.saltmarsh.http.Router;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.ledger.PendingRestore;
import com.saltmarsh.protocol.message.BidderMessage;
import com.saltmarsh.protocol.message.CellMessage;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.receipt.TestNode;
import com.saltmarsh.receipt.archive.ArchiveConfig;
import com.saltmarsh.receipt.finance.ExportSelector;
import com.saltmarsh.receipt.finance.PruneScope;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.TokenFile;
import com.saltmarsh.security.TokenStore;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoopGroup;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.commons.io.function.Uncheck;
import org.assertj.core.api.Assertions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** One cell with a real log and backup. Each test starts with bids 0 to 9 sent, backed up and charged. */
abstract class ReceiptApiFixture {
    static final long LEASE_ID = 1;
    static final long STREAM_ID = 2;
    static final String PRUNE = "/v1/receipts:prune";
    static final String RECONCILE = "/v1/receipts:reconcile";
    static final String FINISH_RESTORE = "/v1/wallet:finish-restore";

    @TempDir
    Path root;

    final InMemoryWallet wallet = new InMemoryWallet();
    final EventLoopGroup group = EventLoops.createGroup("test-http", 1);
    TestNode gateway;
    TestNode backup;
    TokenStore tokens;
    ApiCaller admin;
    ReceiptApi receiptApi;
    long reportedSequence;

    private int restoreCount;

    @BeforeEach
    void startCell() throws Exception {
        wallet.history = new LedgerHistory(root.resolve("wallet"), Runnable::run, Assertions::fail);
        gateway = new TestNode(root, "gateway", NodeInfo.Role.GATEWAY, createArchiveConfig());
        backup = new TestNode(root, "backup", NodeInfo.Role.GATEWAY, createArchiveConfig());
        String token = new TokenFile(root.resolve("secrets"))
                .addToken("finance", Scope.ADMIN)
                .secret();
        tokens = new TokenStore(new TokenFile(root.resolve("secrets")).readTokens());
        var router = new Router();
        receiptApi = new ReceiptApi(wallet, wallet, Timeouts.DEFAULT, backup.node::createClients);
        new AdminApi(wallet, wallet, Timeouts.DEFAULT, receiptApi.getRestoreRecorder()).addRoutes(router);
        receiptApi.addRoutes(router);
        int port = HttpServer.start(group, new HttpBinding(new Address("127.0.0.1", 0), null), router, tokens)
                .getPort();
        admin = new ApiCaller("http://127.0.0.1:" + port, token);
        admin.putCampaign("sale", "news.example", 30_000, 1000).expectStatus(201);

        // The first report's asOfMillis must not precede the opening of its lease.
        wallet.epochMillis = getBidTime(500).toEpochMilli();
        wallet.applyCommand(new AdminCommand.RegisterNode(backup.info));
        openLease();
        wallet.epochMillis = getBidTime(1000).toEpochMilli();
        wallet.applyCommand(new LeaderCommand.OpenStream(
                LEASE_ID, new NodeInfo(NodeInfo.Role.BIDDER, "bidder", 1, "host", "", "", "")));
        gateway.assignBackups(List.of(backup.info));
        gateway.log.openLog(LEASE_ID);
        reportRange(0, 0);
        long position = gateway.appendBids(STREAM_ID, 0, 10);
        waitUntil(() -> gateway.backedUpPosition == position);
        reportRange(10, 10_000);
        publishMembership();
        wallet.stampsTime = true;
        wallet.answersBarriers = true;
    }

    @Nullable
    ArchiveConfig createArchiveConfig() {
        return null;
    }

    @AfterEach
    void stopCell() {
        gateway.close();
        backup.close();
        group.shutdownGracefully();
    }

    /** The rounds draw the cluster id, admit the new gateways, and tell them so. */
    void publishMembership() {
        for (int round = 0; round < 3; round++) {
            receiptApi.runMembershipRound();
        }
    }

    CommandResult openLease() {
        return openLease(gateway.info);
    }

    CommandResult openLease(NodeInfo node) {
        var terms = new LeaseTerms(node, LeaseTerms.Durability.LOCAL, LeaseTerms.GrantMode.COMMITTED);
        return wallet.applyCommand(new LeaderCommand.OpenLease(terms, wallet.epochMillis));
    }

    void reportRange(long toSequence, long spentMicros) {
        reportRange(LEASE_ID, STREAM_ID, toSequence, spentMicros, 30_000);
    }

    void reportRange(long leaseId, long streamId, long toSequence, long spentMicros, long refillMicros) {
        var range = new CellMessage.StreamRange(
                streamId, reportedSequence, toSequence, createAmounts(spentMicros), new Amounts(), List.of(), false);
        if (wallet.stampsTime) {
            wallet.stampTime();
        }
        CellMessage.CellProgress progress = wallet.readLedger(ledger -> {
                    CellLease lease = ledger.getLeaseTable().findLease(leaseId);
                    return new CellMessage.CellProgress(
                            lease == null ? 1 : lease.getProgress().reportSequence() + 1,
                            wallet.epochMillis - 500,
                            1,
                            gateway.syncedPosition,
                            gateway.syncedPosition,
                            gateway.backedUpPosition,
                            0,
                            ledger.getTime().correctionCount(),
                            0);
                })
                .join();
        var report = new CellMessage.CellReport(
                leaseId,
                progress,
                CellMessage.CellPhase.SERVING,
                List.of(range),
                new Amounts(),
                new Amounts(),
                new Amounts(),
                0,
                List.of());
        wallet.applyCommand(new LeaderCommand.ApplyReport(report, createAmounts(refillMicros)));
        reportedSequence = toSequence;
    }

    void setAdvertiser(String advertiserId) {
        var campaign = (ObjectNode) admin.getJson("/v1/campaigns/sale");
        admin.editCampaign(
                        "PUT",
                        "/v1/campaigns/sale",
                        campaign.put("advertiser_id", advertiserId).toString())
                .expectStatus(200);
    }

    void recoverStream(List<RecoveredReceipt> receipts) {
        wallet.applyCommand(new LeaderCommand.FenceLease(LEASE_ID));
        wallet.applyCommand(new LeaderCommand.RecoverStream(
                new BidderMessage.RecoveryReport(STREAM_ID, 1, gateway.syncedPosition, receipts)));
    }

    List<String> exportBids(String query) throws IOException {
        ApiCaller.Reply reply = admin.sendGet("/v1/receipts?" + query);
        reply.expectStatus(200);
        return new ObjectMapper()
                .readerFor(JsonNode.class).<JsonNode>readValues(reply.getBody()).readAll().stream()
                        .map(line -> line.path("bid_id").asText() + " "
                                + line.path("status").asText())
                        .toList();
    }

    static List<String> listConfirmedBids(long fromSequence, long toSequence) {
        return LongStream.range(fromSequence, toSequence)
                .mapToObj(sequence -> "bid-2-" + sequence + " confirmed")
                .toList();
    }

    static Instant getBidTime(long sequence) {
        return Instant.ofEpochMilli(createReceipt(STREAM_ID, sequence).timeMillis());
    }

    JsonNode sendPost(String target, int expectedStatus) {
        String[] headers = target.startsWith(FINISH_RESTORE + "?") ? new String[] {"If-Match", "*"} : new String[0];
        return admin.sendRequest("POST", target, "", headers).expectStatus(expectedStatus);
    }

    /** Prunes as the command line does, with a new export of every receipt. */
    JsonNode sendPrune(String query, int expectedStatus) {
        return sendPrune(query, expectedStatus, fetchExport("allow_incomplete=true"));
    }

    JsonNode sendPrune(String query, int expectedStatus, String... exports) {
        return sendPost(PRUNE + "?" + query + formatDigest(query, exports), expectedStatus);
    }

    String fetchExport(String query) {
        ApiCaller.Reply reply = admin.sendGet("/v1/receipts?" + query);
        assertThat(reply.getStatus()).as(reply.getBody()).isEqualTo(200);
        return reply.getBody();
    }

    /** Returns the parameters that present {@code exports} to the prune of {@code query}. */
    String formatDigest(String query, String... exports) {
        JsonNode scope = sendPost(PRUNE + "?dry_run=true&include_scope=true&" + query, 200)
                .path("scope");
        var selector = new ExportSelector(ApiJson.MAPPER.convertValue(scope, PruneScope.class));
        for (String export : exports) {
            Uncheck.run(() -> ReceiptReader.readRows(
                    new ByteArrayInputStream(export.getBytes(StandardCharsets.UTF_8)), selector::offerRow));
        }
        return "&export_count=%d&export_digest=%s"
                .formatted(
                        selector.getDigest().getRowCount(), selector.getDigest().formatDigest());
    }

    void runLateReceiptRound() {
        Uncheck.run(receiptApi::runLateReceiptRound);
    }

    /** Pruning before the first receipt runs a rollup, and deletes nothing. */
    void runRollup() {
        sendPost("/v1/receipts:prune?before=1970-01-01", 200);
    }

    /** Also checks that the daily rows add up to all receipts, pruned or not. */
    void assertReconciled(long receiptMicros, long prunedMicros) {
        assertThat(DailySpendAssertions.fetchRows(admin, "").values().stream()
                        .mapToLong(row -> row.confirmedMicros() + row.presumedMicros())
                        .sum())
                .isEqualTo(receiptMicros + prunedMicros);
        JsonNode result = admin.getJson(RECONCILE);
        assertThat(result.path("reconciled").asBoolean()).as("%s", result).isTrue();
        assertThat(result.path("receipt_micros").asLong()).isEqualTo(receiptMicros);
        assertThat(result.path("pruned_micros").asLong()).isEqualTo(prunedMicros);
    }

    byte[] createBackup() throws IOException {
        var output = new ByteArrayOutputStream();
        LedgerSnapshot snapshot = wallet.readLedger(LedgerView::captureSnapshot).join();
        new WalletBackup(wallet.epochMillis, snapshot, wallet.history.listBackupFiles(snapshot)).write(output);
        return output.toByteArray();
    }

    WalletBackup readBackup(byte[] bytes) throws IOException {
        return WalletBackup.read(
                Files.write(root.resolve("wallet.backup"), bytes), Files.createTempDirectory(root, "backup"));
    }

    void restoreBackup(byte[] bytes) throws IOException {
        WalletBackup decoded = readBackup(bytes);
        wallet.history = new LedgerHistory(root.resolve("restored-" + restoreCount), Runnable::run, Assertions::fail);
        wallet.history.linkFiles(decoded.historyFiles());
        wallet.restoreSnapshot(
                PendingRestore.prepareSnapshot(decoded.snapshot(), decoded.timeMillis(), ++restoreCount));
        wallet.epochMillis = getBidTime(60_000).toEpochMilli();
    }

    void restartGateway() throws Exception {
        gateway.close();
        gateway = new TestNode(root, "gateway", NodeInfo.Role.GATEWAY, createArchiveConfig());
        assertThat(openLease()).isInstanceOf(CommandResult.Refused.class);
    }

    void writeOffLease() {
        writeOffLease(LEASE_ID);
        runLateReceiptRound();
    }

    void writeOffLease(long leaseId) {
        wallet.applyCommand(new LeaderCommand.FenceLease(leaseId));
        wallet.applyCommand(new LeaderCommand.MarkInDoubt(leaseId));
        wallet.applyCommand(new LeaderCommand.MarkExpired(leaseId));
        sendPost("/v1/leases/" + leaseId + ":write-off", 200);
    }

    TestNode startNode(String name) throws Exception {
        var node = new TestNode(root, name, NodeInfo.Role.GATEWAY);
        wallet.applyCommand(new AdminCommand.RegisterNode(node.info));
        return node;
    }
}
