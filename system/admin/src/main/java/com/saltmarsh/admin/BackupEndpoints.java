package com.saltmarsh.admin;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.receipt.finance.DivergedBackupException;
import com.saltmarsh.receipt.finance.RestorePlanner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Backs up the ledger, and reconciles a restored one with the receipts. */
final class BackupEndpoints {
    private static final Logger LOG = LoggerFactory.getLogger(BackupEndpoints.class);

    private final LedgerClient ledgerClient;
    private final ReceiptScans scans;
    private final Clock clock;

    BackupEndpoints(LedgerClient ledgerClient, ReceiptScans scans, Clock clock) {
        this.ledgerClient = ledgerClient;
        this.scans = scans;
        this.clock = clock;
    }

    void getBackup(HttpExchange exchange) throws IOException {
        long timeMillis = clock.getEpochMillis();
        LedgerSnapshot snapshot = ledgerClient.readLedger(LedgerView::captureSnapshot);
        if (snapshot.pendingRestore().isPending()) {
            throw new HttpProblem(
                    409,
                    "a restore is pending; keep its backup, and take a new one after `saltmarsh wallet finish-restore`");
        }
        new WalletBackup(timeMillis, snapshot, ledgerClient.getHistory().listBackupFiles(snapshot))
                .write(exchange.openResponseStream(200, "application/octet-stream"));
    }

    void finishRestore(HttpExchange exchange) throws IOException {
        boolean isDryRun = Exchanges.getBoolean(exchange, "dry_run");
        boolean allowIncomplete = Exchanges.getBoolean(exchange, "allow_incomplete");
        LedgerView restoredLedger = copyRestoredLedger();
        // These overrides are the operator's judgement of one restore, and must not finish a later one.
        if (exchange.getHeader("If-Match") != null
                || (!isDryRun && (allowIncomplete || exchange.getQueryParameter("confirm_gateways") != null))) {
            EntityTags.requireVersion(
                    exchange,
                    "the pending restore",
                    ClusterEndpoints.formatRestoreVersion(restoredLedger),
                    "restore_version from GET /v1/cluster");
        }
        scans.sendResult(exchange, context -> {
            Ledger ledger = ledgerClient.getHistory().addArchivedStreams(copyRestoredLedger());
            List<String> problems = new ArrayList<>();
            try {
                // The backup does not know what was archived after it. Only the private copy changes here.
                ArchiveEndpoint.createRescan(ledgerClient, ledger, context.clients(), exchange)
                        .findChange(/* allowEmpty= */ false, /* adoptLegacyKeys= */ false)
                        .ifPresent(change -> ledger.applyCommand(ledger.getAppliedIndex(), 0, change));
            } catch (IOException exception) {
                String problem = "cannot list the archive: " + exception.getMessage();
                if (!allowIncomplete) {
                    throw new HttpProblem(503, problem);
                }
                problems.add(problem);
                var _ = ledger.applyCommand(
                        ledger.getAppliedIndex(),
                        0,
                        new AdminCommand.UpdateArchive(ledger, List.of(), ledger.getArchivedExtents()));
            }
            var planner = new RestorePlanner(ledger, ledgerClient.getHistory().findClusterId(ledger), context);
            List<String> gateways = planner.listUnrestartedGateways();
            if (!gateways.isEmpty()) {
                throw new HttpProblem(
                        409,
                        "gateways %s have run since before the restore; restart every gateway and bidder"
                                .formatted(gateways));
            }
            problems.addAll(planner.listProblems());
            requireNoProblem(problems, allowIncomplete);
            planner.findGatewaysToConfirm()
                    .filter(names -> !isConfirmed(exchange, names))
                    .ifPresent(names -> {
                        String problem = "no reachable node can prove that only gateways %s have bid since the backup"
                                .formatted(names);
                        if (!allowIncomplete) {
                            throw new HttpProblem(
                                    409,
                                    "%s. Start every other one. If there is none, these have kept their data directories, and the backup is this cluster's, repeat every pause and other edit that the campaigns lack (releases before 0.3.0 recorded none), and then set confirm_gateways=%s"
                                            .formatted(problem, String.join(",", names)));
                        }
                        problems.add(problem);
                    });
            AdminCommand.FinishRestore command;
            try {
                command = planner.createCommand(exchange.getTokenName(), clock.getEpochMillis());
            } catch (DivergedBackupException exception) {
                throw new HttpProblem(409, String.valueOf(exception.getMessage()));
            }
            long missingMicros = planner.computeMissingMicros();
            if (missingMicros > 0) {
                problems.add("no reachable node has the receipts of missing_micros=%d that the lost wallet had charged"
                        .formatted(missingMicros));
            }
            requireNoProblem(problems, allowIncomplete);
            if (!isDryRun) {
                planner.getRecordedDays()
                        .storeSegments((epochDay, rows) -> SpendRollup.storeSegment(ledgerClient, epochDay, rows))
                        .ifPresent(recorded -> LedgerClient.awaitProposal(
                                ledgerClient.startProposal(new AdminCommand.RestoreDays(recorded))));
                LateReceiptRecorder.commitReceipts(ledgerClient, planner.listLateReceipts());
                // An object that the listing lacks stays in the index, because the archive may be only unavailable.
                LedgerClient.awaitProposal(ledgerClient.startProposal(AdminCommand.UpdateArchive.copyEntries(
                        restoredLedger, ledger.getArchiveIndex(), planner.listArchivedExtents())));
                ledgerClient.commitCommand(stageCampaigns(command));
                LOG.warn("Finished the restore: problems={} token_name={}", problems, exchange.getTokenName());
            }
            ObjectNode result = describeCommand(command)
                    .put("dry_run", isDryRun)
                    .put("restored_campaign_count", planner.getRestoredCampaignCount());
            planner.listLostCampaignIds().forEach(result.putArray("lost_campaign_ids")::add);
            problems.forEach(result.putArray("problems")::add);
            return result;
        });
    }

    private static void requireNoProblem(List<String> problems, boolean allowIncomplete) {
        if (!problems.isEmpty() && !allowIncomplete) {
            throw new HttpProblem(
                    409,
                    "receipts may be missing: %s. Start those nodes, or set allow_incomplete, after which the missing spend can be spent again"
                            .formatted(String.join("; ", problems)));
        }
    }

    /** Returns {@code command} without its campaigns, which may not fit in one entry of the Raft log. */
    private AdminCommand.FinishRestore stageCampaigns(AdminCommand.FinishRestore command) {
        return new AdminCommand.FinishRestore(
                command.lastId(),
                CampaignRecovery.stageCampaigns(ledgerClient, command.campaigns()),
                command.streams(),
                command.confirmedSpend(),
                command.undecidedReceipts(),
                command.removedGateways(),
                command.history(),
                command.settledReceipts(),
                command.formerAdvertisers());
    }

    private static boolean isConfirmed(HttpExchange exchange, Set<String> gatewayNames) {
        String names = exchange.getQueryParameter("confirm_gateways");
        return names != null
                && gatewayNames.equals(Arrays.stream(names.split(","))
                        .map(String::strip)
                        .filter(name -> !name.isEmpty())
                        .collect(Collectors.toSet()));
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
        long presumedMicros = Stream.concat(
                        command.undecidedReceipts().stream(),
                        command.settledReceipts().stream()
                                .filter(recovered -> recovered.kind() != RecoveredReceipt.Kind.CONFIRMED)
                                .map(RecoveredReceipt::receipt))
                .mapToLong(Receipt::priceMicros)
                .sum();
        return JsonNodeFactory.instance
                .objectNode()
                .put("confirmed_micros", confirmedMicros.get())
                .put("presumed_micros", presumedMicros);
    }
}
