package com.saltmarsh.admin;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.finance.MissingReceipts;
import com.saltmarsh.receipt.finance.ScanContext;
import com.saltmarsh.receipt.replication.ReplicationStatus;
import com.saltmarsh.receipt.replication.StoreClients;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Unregisters a gateway that has drained and stayed away, once nothing depends on its disk. Revocations and restores wait
 * for every registered gateway, so an autoscaler's removal would otherwise need an operator. A gateway that returns later
 * joins as a new one.
 */
final class GatewayRemover {
    /** Longer than a restart, which thus never makes a gateway wait for its admission. */
    static final Duration ABSENCE_TIMEOUT = Duration.ofSeconds(30);

    private static final Logger LOG = LoggerFactory.getLogger(GatewayRemover.class);
    private static final Duration INTERVAL = Duration.ofSeconds(2);

    private final LedgerClient ledgerClient;
    private final StoreClients clients;

    /** A key includes the incarnation, so a gateway's next drain starts a new timeout. */
    private final Map<NodeInfo, Long> drainNanosByGateway = new HashMap<>();

    GatewayRemover(LedgerClient ledgerClient, StoreClients clients) {
        this.ledgerClient = ledgerClient;
        this.clients = clients;
    }

    void startRemoving(BooleanSupplier isLeader) {
        Thread.ofPlatform().daemon().name("gateway-remover").start(() -> runPeriodically(isLeader));
    }

    /** Followers measure the absences too, so that an election does not restart the timeout. */
    private void runPeriodically(BooleanSupplier isLeader) {
        boolean isFailing = false;
        while (true) {
            LockSupport.parkNanos(INTERVAL.toNanos());
            try {
                runRound(System.nanoTime(), isLeader.getAsBoolean());
                isFailing = false;
            } catch (IOException | RuntimeException exception) {
                if (!isFailing) {
                    LOG.warn("Removing a drained gateway failed, and will be repeated: {}", exception.toString());
                }
                isFailing = true;
            }
        }
    }

    void runRound(long nowNanos, boolean isLeader) throws IOException {
        List<NodeInfo> drainedGateways = ledgerClient.readLocalLedger(GatewayRemover::listDrainedGateways);
        drainNanosByGateway.keySet().retainAll(drainedGateways);
        List<NodeInfo> absentGateways = drainedGateways.stream()
                .filter(gateway -> nowNanos - drainNanosByGateway.computeIfAbsent(gateway, _ -> nowNanos)
                        >= ABSENCE_TIMEOUT.toNanos())
                .toList();
        if (!isLeader || absentGateways.isEmpty()) {
            return;
        }
        LedgerView ledger = ledgerClient.getHistory().addArchivedStreams(ledgerClient.copyLedger());
        var context = new ScanContext(clients, _ -> {});
        ReplicationStatus status = ReplicationStatus.fetchStatus(
                ledger, clients, inventory -> MissingReceipts.findUnreachableExtents(ledger, context, inventory));
        if (status.underReplicatedRecords() > 0 || status.unreachableRecords() > 0) {
            return;
        }
        for (NodeInfo gateway : absentGateways) {
            if (status.unreachableNodes().contains(gateway.name())) {
                // The ledger refuses this if the gateway has opened a lease since.
                var _ = ledgerClient.commitCommand(new AdminCommand.RemoveNode(
                        gateway.name(), /* keepsLastGateway= */ true, gateway.incarnation()));
                LOG.info(
                        "Removed gateway name={}, which has drained, and whose receipts other nodes hold",
                        gateway.name());
            }
        }
    }

    /**
     * A drain takes a gateway out of the topology, and a crash does not. The list is empty unless an admitted gateway bids,
     * because only that one can admit a gateway that returns, and tell a restore of the removal.
     */
    private static List<NodeInfo> listDrainedGateways(LedgerView ledger) {
        List<String> unadmittedNames = ledger.getClusterHistory().unadmittedNames();
        boolean hasSuccessor = ledger.getLeaseTable().getLeases().stream()
                .filter(CellLease::isOpen)
                .anyMatch(lease ->
                        !unadmittedNames.contains(lease.getTerms().gateway().name()));
        if (!hasSuccessor || ledger.getPendingRestore().isPending()) {
            return List.of();
        }
        return ledger.getNodes().stream()
                .filter(node -> node.role() == NodeInfo.Role.GATEWAY)
                .filter(gateway -> ledger.getLeaseTable().getLeases().stream()
                        .noneMatch(lease -> lease.getTerms().gateway().name().equals(gateway.name())))
                .filter(gateway -> ledger.getTopology().listMembers().stream()
                        .noneMatch(member -> member.node().name().equals(gateway.name())))
                .toList();
    }
}
