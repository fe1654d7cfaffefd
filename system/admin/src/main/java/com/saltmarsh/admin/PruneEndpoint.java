package com.saltmarsh.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.http.ApiJson;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.receipt.finance.ChargedReceipts;
import com.saltmarsh.receipt.finance.DeletedRows;
import com.saltmarsh.receipt.finance.ExportDigest;
import com.saltmarsh.receipt.finance.PrunePlanner;
import com.saltmarsh.receipt.finance.Reconciliation;
import java.io.IOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes the receipts before a cutoff, if the caller presents the {@link ExportDigest} of exactly those. */
final class PruneEndpoint {
    private static final Logger LOG = LoggerFactory.getLogger(PruneEndpoint.class);

    /** What the caller has computed from its exports. */
    private record PresentedDigest(long rowCount, String digest) {}

    private final LedgerClient ledgerClient;
    private final LateReceiptRecorder lateReceipts;
    private final SpendRollup rollup;
    private final ReceiptScans scans;
    private final Clock clock;

    PruneEndpoint(
            LedgerClient ledgerClient,
            LateReceiptRecorder lateReceipts,
            SpendRollup rollup,
            ReceiptScans scans,
            Clock clock) {
        this.ledgerClient = ledgerClient;
        this.lateReceipts = lateReceipts;
        this.rollup = rollup;
        this.scans = scans;
        this.clock = clock;
    }

    void pruneReceipts(HttpExchange exchange) throws IOException {
        long beforeMillis = ReceiptEndpoints.getTimeMillis(exchange, "before", Long.MAX_VALUE);
        boolean isDryRun = Exchanges.getBoolean(exchange, "dry_run");
        boolean allowIncomplete = Exchanges.getBoolean(exchange, "allow_incomplete");
        boolean includesScope = Exchanges.getBoolean(exchange, "include_scope");
        PresentedDigest presented = parseDigest(exchange);
        LedgerView ledger = new CompleteLedgerReader(ledgerClient).copyLedger();
        if (beforeMillis > clock.getEpochMillis()) {
            throw new HttpProblem(
                    400,
                    "before is required, and must not be later than now="
                            + Instant.ofEpochMilli(clock.getEpochMillis()));
        }
        scans.sendResult(exchange, context -> {
            var receipts = new ChargedReceipts(ledger, context);
            PrunePlanner.Plan plan = PrunePlanner.createPlan(ledger, context, receipts, beforeMillis, allowIncomplete);
            DeletedRows rows = plan.deletedRows();
            if (!allowIncomplete) {
                requireComplete(plan, receipts);
            }
            if (!isDryRun || presented != null) {
                // An export from a time that an earlier prune has passed needs the flag.
                boolean needsIncompleteExport = allowIncomplete
                        || rows.getFirstMillis() < ledger.getPrunedReceipts().beforeMillis();
                requireExported(rows, presented, beforeMillis, needsIncompleteExport);
            }
            ObjectNode result = ApiJson.MAPPER
                    .createObjectNode()
                    .put("before", Instant.ofEpochMilli(beforeMillis).toString())
                    .put("dry_run", isDryRun)
                    .put("pruned_count", rows.getDigest().getRowCount())
                    .put("uninvoiced_micros", plan.loss().micros());
            plan.skippedLeaseIds().forEach(result.putArray("skipped_lease_ids")::add);
            if (!isDryRun) {
                // The plan can delete a log that has just returned. If that confirms a covered bid, the commit is
                // refused.
                lateReceipts.recordReceipts(context);
                rollup.runRollup(context, plan.loss());
                ledgerClient.commitCommand(plan.command());
                LOG.warn("Pruned receipts: result={} token_name={}", result, exchange.getTokenName());
            }
            if (includesScope) {
                result.set("scope", ApiJson.MAPPER.valueToTree(rows.createScope()));
            }
            return result;
        });
    }

    private static @Nullable PresentedDigest parseDigest(HttpExchange exchange) {
        String count = exchange.getQueryParameter("export_count");
        String digest = exchange.getQueryParameter("export_digest");
        if (count == null && digest == null) {
            return null;
        }
        if (count == null || digest == null) {
            throw new HttpProblem(400, "export_count and export_digest must be set together");
        }
        if (!digest.matches("[0-9a-fA-F]{32}")) {
            throw new HttpProblem(400, "export_digest=%s must be 32 hexadecimal digits".formatted(digest));
        }
        return new PresentedDigest(Exchanges.parseInteger("export_count", count, 0, Long.MAX_VALUE), digest);
    }

    private static void requireComplete(PrunePlanner.Plan plan, ChargedReceipts receipts) {
        Reconciliation reconciliation = plan.reconciliation();
        if (!reconciliation.isReconciled()) {
            throw new HttpProblem(
                    409,
                    "nothing was pruned, because %d campaigns do not reconcile and %d parts of logs are unreachable; start the stopped nodes, or set allow_incomplete to accept that loss"
                            .formatted(
                                    reconciliation.mismatches().size(),
                                    reconciliation.missingExtents().size()));
        }
        if (plan.deletedRows().getPresumedCount() > 0 && !receipts.isEveryStoreReachable()) {
            throw new HttpProblem(
                    409,
                    "nothing was pruned, because the log of an unreachable node could still confirm %d presumed receipts; start or remove the nodes that `saltmarsh receipts status` names, or set allow_incomplete to leave those receipts uninvoiced"
                            .formatted(plan.deletedRows().getPresumedCount()));
        }
    }

    /** The problem omits the expected digest, which a caller could send back without having an export. */
    private static void requireExported(
            DeletedRows rows, @Nullable PresentedDigest presented, long beforeMillis, boolean needsIncompleteExport) {
        long rowCount = rows.getDigest().getRowCount();
        String cause;
        if (presented == null) {
            if (rowCount == 0) {
                return;
            }
            cause = "no export of them was presented (export_count and export_digest)";
        } else if (presented.rowCount() != rowCount) {
            cause = "the exports have export_count=" + presented.rowCount();
        } else if (!presented.digest().equalsIgnoreCase(rows.getDigest().formatDigest())) {
            cause =
                    "the exports have as many with other content: a file was edited, or is from another cluster, and must be omitted";
        } else {
            return;
        }
        Instant cutoff = Instant.ofEpochMilli(beforeMillis);
        throw new HttpProblem(
                409,
                "nothing was pruned, because the prune deletes %d receipts, and %s. Run `saltmarsh receipts export FILE --from %s --to %s%s`, keep FILE, and pass it to `saltmarsh receipts prune`"
                        .formatted(
                                rowCount,
                                cause,
                                Instant.ofEpochMilli(Math.min(rows.getFirstMillis(), beforeMillis - 1)),
                                cutoff,
                                needsIncompleteExport ? " --allow-incomplete" : ""));
    }
}
