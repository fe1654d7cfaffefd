package com.saltmarsh.admin;

import static com.saltmarsh.receipt.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.admin.DailySpendAssertions.Totals;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.message.BidderMessage;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs seeded histories of bids, lost gateways, write-offs, late receipts, changes of advertiser, corrections of ledger time,
 * prunes and restores against the real API, ledger and logs. {@code -DclosedDaySeeds=N} runs more seeds.
 */
class ClosedDayPropertyTest extends ReceiptApiFixture {
    private static final int STEP_COUNT = 60;

    private final Map<String, String> advertisersByBid = new HashMap<>();

    private final List<Receipt> unreportedBids = new ArrayList<>();
    private Map<String, Totals> finalRows = Map.of();
    private String finalBeforeDate = "1970-01-01";
    private Random random = new Random(0);
    private String advertiserId = "acme";
    private long leaseId = LEASE_ID;
    private long streamId = STREAM_ID;
    private long nextSequence = 10;

    private byte[] backupBytes = {};

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("closedDaySeeds", 6));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsFinalRowsAndInvoicesEachBidOnce(long seed) throws Exception {
        random = new Random(seed);
        // TestNode does not tell the backup positions of successive leases apart.
        gateway.assignBackups(List.of());
        gateway.backedUpPosition = 0;
        LongStream.range(0, 10).forEach(sequence -> advertisersByBid.put("bid-2-" + sequence, advertiserId));
        admin.putCampaign("sale", "news.example", 1_000_000_000, 1000).expectStatus(200);
        backupBytes = createBackup();
        for (int step = 0; step < STEP_COUNT; step++) {
            runStep();
            if (random.nextInt(3) == 0) {
                assertInvariants();
            }
        }
        receiptApi.runLateReceiptRound();
        advanceTime(2 * DailyRow.DAY_MILLIS);
        assertInvariants();
        assertThat(finalRows).isNotEmpty();
        assertThat(exportConfirmedBids()).isEqualTo(advertisersByBid);

        Map<String, Totals> rows = DailySpendAssertions.fetchRows(admin, "");
        sendPrune("before=" + Instant.ofEpochMilli(wallet.epochMillis), 200);
        assertThat(DailySpendAssertions.fetchRows(admin, "")).isEqualTo(rows);
    }

    private void runStep() throws Exception {
        switch (random.nextInt(16)) {
            case 0, 1, 2, 3 -> sendBids();
            case 4, 5 -> reportBids();
            case 6, 7 -> advanceTime(random.nextLong(DailyRow.DAY_MILLIS));
            case 8 -> receiptApi.runRollupRound();
            case 9 -> changeAdvertiser();
            case 10 -> replaceLease(this::recoverFromBidder);
            case 11 -> replaceLease(this::writeOff);
            case 12 -> confirmLateBids();
            case 13 -> correctTime();
            case 14 -> backupBytes = createBackup();
            default -> restoreWallet();
        }
    }

    private void advanceTime(long millis) {
        wallet.advanceClock(millis);
        wallet.stampTime();
    }

    /** One bid in four is void. */
    private void sendBids() {
        long position = 0;
        for (int count = random.nextInt(1, 5); count > 0; count--) {
            advanceTime(1);
            var receipt = new Receipt(streamId, nextSequence++, 0, random.nextInt(1, 20), wallet.epochMillis, "r", "1");
            boolean isSent = random.nextInt(4) > 0;
            gateway.log.appendReceipt(receipt);
            position = gateway.log.appendOutcome(streamId, receipt.sequence(), isSent);
            if (isSent) {
                unreportedBids.add(receipt);
                advertisersByBid.put(receipt.formatBidId(), advertiserId);
            }
        }
        gateway.log.requestSync();
        long lastPosition = position;
        waitUntil(() -> gateway.syncedPosition == lastPosition);
    }

    private void reportBids() {
        long spentMicros =
                unreportedBids.stream().mapToLong(Receipt::priceMicros).sum();
        unreportedBids.clear();
        reportRange(leaseId, streamId, nextSequence, spentMicros, 1000);
    }

    private void changeAdvertiser() {
        advertiserId = List.of("acme", "globex", "initech").get(random.nextInt(3));
        setAdvertiser(advertiserId);
    }

    /** The bidder confirms the unreported bids, and has an offer in flight. */
    private void recoverFromBidder() {
        List<RecoveredReceipt> receipts = new ArrayList<>();
        unreportedBids.forEach(receipt -> receipts.add(new RecoveredReceipt(Kind.CONFIRMED, receipt)));
        receipts.add(new RecoveredReceipt(
                Kind.PRESUMED, new Receipt(streamId, nextSequence, 0, 7, wallet.epochMillis, "r", "1")));
        wallet.applyCommand(new LeaderCommand.FenceLease(leaseId));
        wallet.applyCommand(new LeaderCommand.RecoverStream(
                new BidderMessage.RecoveryReport(streamId, 1, gateway.syncedPosition, receipts)));
    }

    /** The unreported bids stay presumed until a late receipt round reads them from the log. */
    private void writeOff() {
        writeOffLease(leaseId);
    }

    /** The leader copies the settlements whenever they change. */
    private void confirmLateBids() throws InterruptedException {
        runLateReceiptRound();
        receiptApi.getRestoreRecorder().recordLeases();
    }

    /** Returns to a time of up to two days earlier, whose days can be closed. Gateways then take new leases. */
    private void correctTime() {
        replaceLease(() -> {
            recoverFromBidder();
            wallet.advanceClock(-random.nextLong(1, 2 * DailyRow.DAY_MILLIS));
            long correctionCount = wallet.readLedger(ledger -> ledger.getTime().correctionCount())
                    .join();
            assertThat(wallet.applyCommand(new AdminCommand.CorrectTime(correctionCount, wallet.epochMillis)))
                    .isInstanceOf(CommandResult.Applied.class);
        });
    }

    private void replaceLease(Runnable settlement) {
        settlement.run();
        startLease();
    }

    private void startLease() {
        unreportedBids.clear();
        leaseId = ((CommandResult.Opened) openLease()).id();
        var bidder = new NodeInfo(NodeInfo.Role.BIDDER, "bidder", 1, "host", "", "", "");
        streamId = ((CommandResult.Opened) wallet.applyCommand(new LeaderCommand.OpenStream(leaseId, bidder))).id();
        publishMembership();
        gateway.syncedPosition = 0;

        gateway.log.openLog(leaseId);
        waitUntil(() -> gateway.syncedPosition == 1);
        nextSequence = 0;
        reportedSequence = 0;
        reportBids();
    }

    /** Loses the wallet at once, so the gateways have only what the API has made them store. */
    private void restoreWallet() throws Exception {
        long nowMillis = wallet.epochMillis;
        restoreBackup(backupBytes);
        wallet.restartLog();
        wallet.epochMillis = nowMillis + 1;
        restartGateway();
        sendPost(FINISH_RESTORE, 200);
        // A restore undoes a correction that followed its backup.
        wallet.epochMillis = Math.max(
                wallet.epochMillis, wallet.readLedger(LedgerView::getTimeMillis).join());
        wallet.stampTime();
        receiptApi.getRestoreRecorder().recordLeases();
        startLease();
    }

    private void assertInvariants() {
        reportBids();
        ApiCaller.Reply reply = admin.sendGet(DailySpendAssertions.ALL_DAYS);
        reply.expectStatus(200);
        String nextFinalBeforeDate = reply.getHeader("X-Final-Before");
        assertThat(nextFinalBeforeDate).isGreaterThanOrEqualTo(finalBeforeDate);
        NavigableMap<String, Totals> rows = new TreeMap<>(DailySpendAssertions.fetchRows(admin, ""));
        assertThat(rows.headMap(finalBeforeDate)).isEqualTo(finalRows);
        finalBeforeDate = nextFinalBeforeDate;
        finalRows = rows.headMap(finalBeforeDate);

        DailySpendAssertions.assertRowsEqualExport(admin, "");
        assertThat(advertisersByBid).containsAllEntriesOf(exportConfirmedBids());
    }

    /** Returns the advertiser of each bid id. A repeated bid id fails. */
    private Map<String, String> exportConfirmedBids() {
        return DailySpendAssertions.fetchLines(admin, "/v1/receipts").stream()
                .filter(receipt -> receipt.required("status").asText().equals("confirmed"))
                .collect(Collectors.toMap(
                        receipt -> receipt.required("bid_id").asText(),
                        receipt -> receipt.required("advertiser_id").asText()));
    }
}
