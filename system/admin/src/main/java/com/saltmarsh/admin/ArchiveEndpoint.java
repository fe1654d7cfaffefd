package com.saltmarsh.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.http.ApiJson;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.receipt.replication.ArchiveCoordinator;
import com.saltmarsh.receipt.replication.StoreClients;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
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
        scans.sendResult(exchange, context -> {
            AdminCommand.UpdateArchive change = rescanArchive(context.clients(), allowIncomplete)
                    .orElseThrow(() ->
                            new HttpProblem(409, "no reachable gateway or wallet replica was started with --archive"));
            ObjectNode result = ApiJson.MAPPER.createObjectNode();
            result.set("added_extents", ApiJson.MAPPER.valueToTree(change.addedExtents()));
            return result.set("removed_extents", ApiJson.MAPPER.valueToTree(change.removedExtents()));
        });
    }

    /** Makes the index agree with the archive, and returns the change, or nothing if no node has an archive. */
    private Optional<AdminCommand.UpdateArchive> rescanArchive(StoreClients clients, boolean allowEmpty) {
        try {
            Optional<AdminCommand.UpdateArchive> change =
                    ArchiveCoordinator.rescanArchive(ledgerClient.copyLedger(), clients, allowEmpty);
            change.ifPresent(this::commitChange);
            return change;
        } catch (IOException exception) {
            throw new HttpProblem(503, "cannot list the archive: " + exception.getMessage());
        }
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
