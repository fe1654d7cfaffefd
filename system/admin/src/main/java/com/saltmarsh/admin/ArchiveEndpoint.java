package com.saltmarsh.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.http.ApiJson;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.receipt.finance.ArchiveOwnership;
import com.saltmarsh.receipt.replication.ArchiveCoordinator;
import com.saltmarsh.receipt.replication.ArchiveRescan;
import com.saltmarsh.receipt.replication.StoreClients;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits the changes of the ledger's index of the receipt archive. */
final class ArchiveEndpoint {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveEndpoint.class);
    private static final Duration ROUND_INTERVAL = Duration.ofSeconds(5);

    private final ArchiveCoordinator coordinator = new ArchiveCoordinator();
    private final LedgerClient ledgerClient;
    private final ReceiptScans scans;

    ArchiveEndpoint(LedgerClient ledgerClient, ReceiptScans scans) {
        this.ledgerClient = ledgerClient;
        this.scans = scans;
    }

    void handleRescan(HttpExchange exchange) throws IOException {
        boolean allowIncomplete = Exchanges.getBoolean(exchange, "allow_incomplete");
        boolean adoptLegacyKeys = Exchanges.getBoolean(exchange, "adopt_legacy_keys");
        scans.sendResult(exchange, context -> {
            LedgerView ledger = ledgerClient.copyLedger();
            AdminCommand.UpdateArchive change;
            try {
                change = createRescan(ledgerClient, ledger, context.clients(), exchange)
                        .findChange(allowIncomplete, adoptLegacyKeys)
                        .orElseThrow(() -> new HttpProblem(
                                409, "no reachable gateway or wallet replica was started with --archive"));
            } catch (IOException exception) {
                throw new HttpProblem(503, "cannot list the archive: " + exception.getMessage());
            }
            commitChange(change);
            ObjectNode result = ApiJson.MAPPER.createObjectNode();
            result.set("added_extents", ApiJson.MAPPER.valueToTree(change.addedExtents()));
            // The index lists pruned records until a round finds their objects deleted. Their absence is not a loss.
            List<Extent> lostExtents = Extent.subtractExtents(
                    change.removedExtents(), ledger.getPrunedReceipts().listExtents());
            return result.set("removed_extents", ApiJson.MAPPER.valueToTree(lostExtents));
        });
    }

    /** Returns a rescan of the keys that {@code ledger} owns, which ends when the caller of {@code exchange} disconnects. */
    static ArchiveRescan createRescan(
            LedgerClient ledgerClient, LedgerView ledger, StoreClients clients, HttpExchange exchange) {
        long clusterId = ledgerClient.getHistory().findClusterId(ledger);
        return new ArchiveRescan(ledger, ArchiveOwnership.fetchOwnedKeys(ledger, clusterId, clients), clients, () -> {
            // Not an IOException, which a restore would take for an unavailable archive.
            if (!exchange.isCallerConnected()) {
                throw new HttpProblem(503, "the caller disconnected during the listing of the archive");
            }
        });
    }

    void runRound(StoreClients clients) {
        coordinator.runRound(ledgerClient.copyLedger(), clients).ifPresent(this::commitChange);
    }

    private void commitChange(AdminCommand.UpdateArchive change) {
        LedgerClient.awaitProposal(ledgerClient.startProposal(change));
    }

    /** Runs rounds while {@code isLeader} holds, until the process exits. */
    void runPeriodically(BooleanSupplier isLeader, StoreClients clients) {
        while (true) {
            LockSupport.parkNanos(ROUND_INTERVAL.toNanos());
            try {
                if (isLeader.getAsBoolean()) {
                    runRound(clients);
                } else {
                    clients.close();
                }
            } catch (HttpProblem problem) {
                LOG.info("An archiving round will be repeated: {}", problem.getMessage());
            } catch (RuntimeException exception) {
                LOG.error("An archiving round failed, and will be repeated", exception);
            }
        }
    }
}
