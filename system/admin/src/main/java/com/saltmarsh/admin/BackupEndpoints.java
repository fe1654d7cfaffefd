package com.saltmarsh.admin;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.receipt.finance.RestorePlanner;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Backs up the ledger, and reconciles a restored one with the receipts. */
final class BackupEndpoints {
    private static final Logger LOG = LoggerFactory.getLogger(BackupEndpoints.class);

    private final LedgerClient ledgerClient;
    private final ArchiveEndpoint archive;
    private final ReceiptScans scans;
    private final Clock clock;

    BackupEndpoints(LedgerClient ledgerClient, ArchiveEndpoint archive, ReceiptScans scans, Clock clock) {
        this.archive = archive;
        this.ledgerClient = ledgerClient;
        this.scans = scans;
        this.clock = clock;
    }

    void getBackup(HttpExchange exchange) throws IOException {
        long timeMillis = clock.getEpochMillis();
        LedgerSnapshot snapshot = ledgerClient.readLedger(Ledger::captureSnapshot);
        new WalletBackup(timeMillis, snapshot, ledgerClient.getHistory().listBackupFiles(snapshot))
                .write(exchange.openResponseStream(200, "application/octet-stream"));
    }

    void finishRestore(HttpExchange exchange) throws IOException {
        boolean isDryRun = Exchanges.getBoolean(exchange, "dry_run");
        boolean allowIncomplete = Exchanges.getBoolean(exchange, "allow_incomplete");
        copyRestoredLedger();
        scans.sendResult(exchange, context -> {
            try {
                // The backup does not know what was archived after it.
                var _ = archive.rescanArchive(context.clients());
            } catch (HttpProblem problem) {
                if (!allowIncomplete) {
                    throw problem;
                }
            }
            var planner =
                    new RestorePlanner(ledgerClient.getHistory().addArchivedStreams(copyRestoredLedger()), context);
            List<String> gateways = planner.listUnrestartedGateways();
            if (!gateways.isEmpty()) {
                throw new HttpProblem(
                        409,
                        "gateways %s have run since before the restore; restart every gateway and bidder"
                                .formatted(gateways));
            }
            List<String> problems = planner.listProblems();
            if (!problems.isEmpty() && !allowIncomplete) {
                throw new HttpProblem(
                        409,
                        "receipts may be missing: %s. Start those nodes, or set allow_incomplete, after which the missing spend can be spent again"
                                .formatted(String.join("; ", problems)));
            }
            AdminCommand.FinishRestore command = planner.createCommand(exchange.getTokenName(), clock.getEpochMillis());
            if (!isDryRun) {
                ledgerClient.proposeCommand(exchange, command);
                LOG.warn("Finished the restore: problems={} token_name={}", problems, exchange.getTokenName());
            }
            ObjectNode result = describeCommand(command).put("dry_run", isDryRun);
            problems.forEach(result.putArray("problems")::add);
            return result;
        });
    }

    private Ledger copyRestoredLedger() {
        Ledger ledger = ledgerClient.copyLedger();
        if (!ledger.getPendingRestore().isPending()) {
            throw new HttpProblem(409, "no restore is pending");
        }
        return ledger;
    }

    private static ObjectNode describeCommand(AdminCommand.FinishRestore command) {
        var confirmedMicros = new AtomicLong();
        command.confirmedSpend().forEach((_, micros) -> confirmedMicros.addAndGet(micros));
        ObjectNode result = JsonNodeFactory.instance
                .objectNode()
                .put("confirmed_micros", confirmedMicros.get())
                .put(
                        "presumed_micros",
                        command.undecidedReceipts().stream()
                                .mapToLong(Receipt::priceMicros)
                                .sum());
        ArrayNode campaignIds = result.putArray("lost_campaign_ids");
        command.placeholders()
                .changes()
                .forEach(change -> campaignIds.add(change.definition().id()));
        return result;
    }
}
