package com.saltmarsh.admin;

import com.saltmarsh.admin.format.ExportFormat;
import com.saltmarsh.admin.format.ReceiptWriter;
import com.saltmarsh.admin.format.TimeParser;
import com.saltmarsh.http.ApiJson;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.ledger.InvoiceDays;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.ledger.PrunedReceipts;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.receipt.finance.ChargedReceipts;
import com.saltmarsh.receipt.finance.MissingReceipts;
import com.saltmarsh.receipt.finance.Reconciliation;
import com.saltmarsh.receipt.finance.StoreUnavailableException;
import com.saltmarsh.receipt.replication.ReplicationStatus;
import com.saltmarsh.receipt.storage.ReceiptFilter;
import com.saltmarsh.receipt.storage.TimeRange;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exports and reconciles receipts. None of its calls writes to the ledger. */
final class ReceiptEndpoints {
    private static final Logger LOG = LoggerFactory.getLogger(ReceiptEndpoints.class);

    private final LedgerClient ledgerClient;
    private final CompleteLedgerReader ledgerReader;
    private final ReceiptScans scans;
    private final ReportWaiter reportWaiter;

    ReceiptEndpoints(
            LedgerClient ledgerClient,
            CompleteLedgerReader ledgerReader,
            ReceiptScans scans,
            ReportWaiter reportWaiter) {
        this.ledgerClient = ledgerClient;
        this.ledgerReader = ledgerReader;
        this.scans = scans;
        this.reportWaiter = reportWaiter;
    }

    void exportReceipts(HttpExchange exchange) throws IOException {
        var timeRange = new TimeRange(
                getTimeMillis(exchange, "from", Long.MIN_VALUE), getTimeMillis(exchange, "to", Long.MAX_VALUE));
        if (timeRange.fromMillis() >= timeRange.toMillis()) {
            throw new HttpProblem(
                    400,
                    "from=%s must be earlier than to=%s, which is excluded"
                            .formatted(exchange.getQueryParameter("from"), exchange.getQueryParameter("to")));
        }
        ExportFormat format =
                ExportFormat.parseName(Exchanges.getChoice(exchange, "format", "ndjson", ExportFormat.listNames()));
        boolean allowIncomplete = Exchanges.getBoolean(exchange, "allow_incomplete");
        String campaignId = exchange.getQueryParameter("campaign_id");
        int campaignIndex =
                campaignId == null ? ReceiptFilter.ANY_CAMPAIGN : ledgerClient.requireCampaignIndex(campaignId);
        reportWaiter.awaitReports(timeRange.toMillis(), allowIncomplete);
        LedgerView ledger = ledgerReader.copyLedger();
        if (!allowIncomplete) {
            requireUnpruned(timeRange, ledger.getPrunedReceipts());
        }
        List<String> campaignIds = IntStream.range(0, ledger.getCampaigns().size())
                .mapToObj(index -> ledger.getCampaigns().getDefinition(index).id())
                .toList();
        var _ = scans.runScan(_ -> {}, context -> {
            var receipts = new ChargedReceipts(ledger, context);
            List<Extent> missingExtents =
                    allowIncomplete ? List.of() : MissingReceipts.findExtents(ledger, context, receipts);
            if (!missingExtents.isEmpty()) {
                throw new HttpProblem(
                        503,
                        "no reachable node has %s; start the stopped nodes, or set allow_incomplete"
                                .formatted(missingExtents.getFirst()),
                        Map.of("missing_extents", missingExtents));
            }
            receipts.requireArchivedRecords();
            var output = new LazyResponseStream(exchange, format.getContentType());
            if (exchange.getMethod().equals("HEAD")) {
                output.flush();
                return true;
            }
            ReceiptWriter writer = format == ExportFormat.NDJSON
                    ? new ReceiptWriter.Ndjson(output, campaignIds)
                    : new ReceiptWriter.Csv(output, campaignIds, format);
            var invoiceDays = new InvoiceDays(ledger);
            var advertisers = new CampaignAdvertisers(ledger);
            Predicate<Receipt> isExpired = ledger.getPrunedReceipts().createExpiryTest();
            try {
                receipts.visitReceipts(new ReceiptFilter(timeRange, campaignIndex), (kind, receipt) -> {
                    if (allowIncomplete || !isExpired.test(receipt)) {
                        int invoiceDay = invoiceDays.assignDay(kind, receipt).epochDay();
                        writer.writeReceipt(
                                kind, receipt, advertisers.getAdvertiserId(receipt, invoiceDay), invoiceDay);
                    }
                });
            } catch (StoreUnavailableException exception) {
                // A response that has started can only be cut off.
                LOG.warn("An export failed: {}", exception.getMessage());
                throw exception;
            }
            writer.flush();
            return true;
        });
    }

    /** A range without a start begins at the first receipt that is kept. */
    private static void requireUnpruned(TimeRange range, PrunedReceipts pruned) {
        long requiredMillis = range.fromMillis() == Long.MIN_VALUE ? range.toMillis() - 1 : range.fromMillis();
        if (pruned.pruneCount() > 0 && requiredMillis < pruned.beforeMillis()) {
            String cutoff = Instant.ofEpochMilli(pruned.beforeMillis()).toString();
            throw new HttpProblem(
                    410,
                    "the receipts before %s were pruned; export from that time on, or set allow_incomplete"
                            .formatted(cutoff));
        }
    }

    void getReplicationStatus(HttpExchange exchange) throws IOException {
        LedgerView ledger = ledgerClient.getHistory().addArchivedStreams(ledgerClient.copyLedger());
        scans.sendResult(
                exchange,
                context -> ApiJson.MAPPER.valueToTree(ReplicationStatus.fetchStatus(
                        ledger,
                        context.clients(),
                        inventory -> MissingReceipts.findUnreachableExtents(ledger, context, inventory))));
    }

    void reconcileReceipts(HttpExchange exchange) throws IOException {
        LedgerView ledger = ledgerReader.copyLedger();
        scans.sendResult(
                exchange, context -> ApiJson.MAPPER.valueToTree(Reconciliation.reconcileReceipts(ledger, context)));
    }

    static long getTimeMillis(HttpExchange exchange, String name, long defaultMillis) {
        String text = exchange.getQueryParameter(name);
        try {
            return text == null
                    ? defaultMillis
                    : TimeParser.parseSingleTime(text).toEpochMilli();
        } catch (IllegalArgumentException | ArithmeticException exception) {
            throw new HttpProblem(400, "%s=%s: %s".formatted(name, text, exception.getMessage()));
        }
    }
}
