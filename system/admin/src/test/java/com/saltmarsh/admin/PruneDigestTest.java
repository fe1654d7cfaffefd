package com.saltmarsh.admin;

import static com.saltmarsh.receipt.TestNode.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A prune deletes only what the presented exports contain. */
class PruneDigestTest extends ReceiptApiFixture {
    private static final String BEFORE_ALL = "before=" + getBidTime(1000);

    @Test
    void refusesPruneWithoutExportAndNamesTheExportToRun() throws IOException {
        assertThat(sendPost(PRUNE + "?" + BEFORE_ALL, 409).path("detail").asText())
                .contains(
                        "deletes 10 receipts",
                        "export FILE --from %s --to %s`".formatted(getBidTime(0), getBidTime(1000)));
        fetchExport("");
        sendPost(PRUNE + "?allow_incomplete=true&" + BEFORE_ALL, 409);
        assertThat(sendPost(PRUNE + "?dry_run=true&" + BEFORE_ALL, 200)
                        .path("pruned_count")
                        .asLong())
                .isEqualTo(10);
        assertThat(exportBids("")).isEqualTo(listConfirmedBids(0, 10));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "export_count=10",
                "export_count=10&export_digest=abc",
                "export_count=-1&export_digest=00000000000000000000000000000000"
            })
    void refusesMalformedDigest(String parameters) {
        assertThat(sendPost(PRUNE + "?" + BEFORE_ALL + "&" + parameters, 400).toString())
                .contains("export_");
    }

    /** A Python program has computed this digest from the definition in docs/receipts.md. */
    @Test
    void acceptsDigestOfTheDocumentedDefinition() {
        sendPost(PRUNE + "?" + BEFORE_ALL + "&export_count=10&export_digest=57767fc0a8b2b09e3265ab90485e289d", 200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ndjson", "csv", "raw-csv"})
    void readsEveryFormatWithHostileIdsAndNegativeAdjustments(String format) throws IOException {
        List<String> ids = List.of(
                "=1+1",
                "'=1",
                "a,\"b\"\r\nc",
                " x ",
                "",
                "007",
                "1E+5",
                "#N/A",
                "\uFEFFbid_id",
                "\0\u0085\uD83D\uDE00",
                "\"");
        for (int index = 0; index < ids.size(); index++) {
            gateway.log.appendReceipt(new Receipt(
                    STREAM_ID, 10 + index, 0, 1000, getBidTime(10).toEpochMilli(), ids.get(index), ids.get(index)));
            gateway.log.appendOutcome(STREAM_ID, 10 + index, true);
        }
        gateway.appendBids(STREAM_ID, 30, 31);
        writeOffLease();
        assertThat(sendPrune(BEFORE_ALL, 200, fetchExport("format=" + format))
                        .path("pruned_count")
                        .asLong())
                .isEqualTo(10 + 1 + 2 * (ids.size() + 1));
        assertThat(exportBids("")).isEmpty();
    }

    @Test
    void addsUpOverlappingExportsThatCoverMoreThanThePrune() throws IOException {
        String query = "before=" + getBidTime(8);
        String first = fetchExport("format=csv&to=" + getBidTime(4));
        String second = fetchExport("format=raw-csv&from=" + getBidTime(2) + "&to=" + getBidTime(6));
        String third = fetchExport("from=" + getBidTime(6));
        assertThat(sendPrune(query, 409, first, first, third).toString()).contains("export_count=6");
        sendPrune("dry_run=true&" + query, 409, first, second);
        sendPrune(query, 200, third, first + second);
        assertThat(exportBids("")).isEqualTo(listConfirmedBids(8, 10));
    }

    @ParameterizedTest
    @CsvSource({
        "request-3,request-x",
        "sale,other",
        ":1000,:1001",
        "00.003Z,00.002Z",
        "confirmed,presumed",
        "bid-2-3,bid-2-4"
    })
    void refusesExportWithEditedField(String original, String replacement) {
        sendPrune(BEFORE_ALL, 409, fetchExport("").replace(original, replacement));
    }

    @Test
    void namesRowOfTruncatedExport() {
        for (String format : List.of("ndjson", "csv")) {
            String export = fetchExport("format=" + format);
            assertThatThrownBy(() -> sendPrune(BEFORE_ALL, 409, export.substring(0, export.length() - 70)))
                    .hasMessageContaining("row 1");
        }
    }

    /** Bid 10 is old, but follows newer ones, so the first prune keeps its record. */
    @Test
    void secondPruneAcceptsExportWithOrWithoutTheRowsOfTheFirst() throws IOException {
        gateway.log.appendReceipt(
                new Receipt(STREAM_ID, 10, 0, 1000, getBidTime(1).toEpochMilli(), "r", "1"));
        gateway.log.appendOutcome(STREAM_ID, 10, true);
        gateway.appendBids(STREAM_ID, 11, 12);
        reportRange(12, 2000);
        String wholeExport = fetchExport("");
        String firstQuery = "before=" + getBidTime(4);
        sendPrune(firstQuery, 409, wholeExport.replaceAll(".*bid-2-10.*\n", ""));
        assertThat(sendPrune(firstQuery, 200, wholeExport).path("pruned_count").asLong())
                .isEqualTo(5);
        assertThat(sendPrune(firstQuery, 200, wholeExport).path("pruned_count").asLong())
                .isZero();

        sendPrune("dry_run=true&" + BEFORE_ALL, 200, fetchExport(""));
        assertThat(sendPrune(BEFORE_ALL, 200, wholeExport).path("pruned_count").asLong())
                .isEqualTo(7);
        assertReconciled(0, 12_000);
    }

    @Test
    void keepsBidThatIsRecoveredAfterExportAndPrune() throws IOException {
        markLeaseInDoubt();
        String export = fetchExport("allow_incomplete=true");
        sendPrune(BEFORE_ALL, 200, export);
        recoverStream(List.of(new RecoveredReceipt(Kind.CONFIRMED, createReceipt(STREAM_ID, 600))));

        assertThat(sendPrune(BEFORE_ALL, 409, export).toString())
                .contains("--from " + getBidTime(600), "--allow-incomplete");
        sendPrune(BEFORE_ALL, 200, export, fetchExport("allow_incomplete=true&from=" + getBidTime(600)));
        assertReconciled(0, 11_000);
    }

    @Test
    void keepsAdjustmentThatFollowsExport() throws IOException {
        markLeaseInDoubt();
        String export = fetchExport("allow_incomplete=true");
        writeOffLease();
        sendPrune(BEFORE_ALL, 409, export);
        assertThat(exportBids("")).contains(" adjustment");
    }

    /** Both bids have the same campaign, price and time, so only the id tells their adjustments apart. */
    @Test
    void doesNotAcceptPrunedAdjustmentForEqualLaterOne() {
        writeOffLease();
        sendPrune(BEFORE_ALL, 200);
        recoverBidAtFixedTime(10);
        String export = fetchExport("allow_incomplete=true");
        sendPrune(BEFORE_ALL, 200, export);
        wallet.restoreSnapshot(wallet.readLedger(LedgerView::captureSnapshot).join());
        recoverBidAtFixedTime(11);

        String newExport = fetchExport("allow_incomplete=true");
        sendPrune(BEFORE_ALL, 409, export, newExport.replaceAll(".*adjustment.*\n", ""));
        sendPrune(BEFORE_ALL, 200, export, newExport);
    }

    @Test
    void needsNewExportOfBidThatWasPresumedInTheOldOne() {
        gateway.appendBids(STREAM_ID, 10, 11);
        recoverStream(List.of(new RecoveredReceipt(Kind.PRESUMED, createReceipt(STREAM_ID, 10))));
        String export = fetchExport("");
        // The log confirms the bid between the prune's scan and its commit.
        assertThat(sendPrune(BEFORE_ALL, 409, export).toString()).contains("confirmed during the prune");
        sendPrune(BEFORE_ALL, 409, export);
        sendPrune(BEFORE_ALL, 200, export, fetchExport("from=" + getBidTime(10)));
        assertReconciled(0, 11_000);
    }

    @Test
    void refusesPruneWhoseScanMissedLateReceipt() {
        gateway.appendBids(STREAM_ID, 11, 12);
        writeOffLease();
        String digest = formatDigest(BEFORE_ALL, fetchExport(""));
        // The prune's first command is its rollup, which follows its scan.
        wallet.afterNextProposal =
                () -> recoverStream(List.of(new RecoveredReceipt(Kind.CONFIRMED, createReceipt(STREAM_ID, 10))));
        assertThat(sendPost(PRUNE + "?" + BEFORE_ALL + digest, 409).toString()).contains("during the prune");
        sendPrune(BEFORE_ALL, 200);
        assertReconciled(0, 30_000);
    }

    @Test
    void keepsLogThatWasUnreachableDuringExport() throws Exception {
        recoverStream(List.of());
        gateway.close();
        backup.close();
        String export = fetchExport("allow_incomplete=true");
        gateway = startNode("gateway");
        sendPrune("allow_incomplete=true&" + BEFORE_ALL, 409, export);
    }

    @Test
    void exportAndReconciliationWriteNothing() {
        gateway.appendBids(STREAM_ID, 10, 11);
        recoverStream(List.of(new RecoveredReceipt(Kind.PRESUMED, createReceipt(STREAM_ID, 10))));
        wallet.afterNextProposal = () -> {
            throw new AssertionError("a read has proposed a command");
        };
        assertThat(fetchExport("")).contains("presumed");
        admin.getJson(RECONCILE);
    }

    private void recoverBidAtFixedTime(long sequence) {
        Receipt receipt =
                createReceipt(STREAM_ID, sequence).withTime(getBidTime(600).toEpochMilli());
        wallet.applyCommand(
                new AdminCommand.RecordLateReceipts(List.of(new RecoveredReceipt(Kind.CONFIRMED, receipt))));
    }

    private void markLeaseInDoubt() {
        wallet.applyCommand(new LeaderCommand.FenceLease(LEASE_ID));
        wallet.applyCommand(new LeaderCommand.MarkInDoubt(LEASE_ID));
    }
}
