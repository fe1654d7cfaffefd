package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.ledger.CommandResult.Applied;
import com.saltmarsh.protocol.ledger.CommandResult.Reason;
import com.saltmarsh.protocol.ledger.CommandResult.Refused;
import com.saltmarsh.protocol.model.ClusterPricer;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import java.util.List;

/** The administrative part of the {@link Ledger}: nodes, tokens, daily spend, the archive, prunes and restores. */
final class ControlLedger {
    final NodeTable nodes;
    final Topology topology;
    final TokenRules tokenRules;
    final LegacyWriteOrder writeOrder;
    final DailySpendRules dailySpendRules;
    final RestoreRules restoreRules;
    private final LeaseTable leases;
    private final PruneRules pruneRules;
    private ArchiveIndex archiveIndex;
    private ClusterPricer pricer;

    ControlLedger(LedgerSnapshot snapshot, EscrowLedger escrowLedger) {
        leases = escrowLedger.leases;
        pruneRules = escrowLedger.pruneRules;
        nodes = new NodeTable(snapshot.nodes(), snapshot.clusterHistory());
        topology = new Topology(snapshot.topology(), leases);
        tokenRules = new TokenRules(snapshot.tokens());
        writeOrder = new LegacyWriteOrder(snapshot.writes(), escrowLedger.campaigns, tokenRules::getTokens);
        dailySpendRules = new DailySpendRules(snapshot.dailySpend(), snapshot.leaderEpochDay());
        restoreRules = new RestoreRules(
                snapshot.pendingRestore(),
                escrowLedger.campaigns,
                leases,
                escrowLedger.escrow,
                nodes,
                dailySpendRules.advertiserRules);
        archiveIndex = snapshot.archiveIndex();
        pricer = snapshot.pricer();
    }

    ClusterPricer getPricer() {
        return pricer;
    }

    CommandResult setPricer(AdminCommand.SetPricer command) {
        if (command.expectedVersion() != pricer.version()) {
            return new Refused(
                    Reason.VERSION_MISMATCH,
                    "the cluster's pricer has version=%d, not expected_version=%d; read it again"
                            .formatted(pricer.version(), command.expectedVersion()));
        }
        pricer = new ClusterPricer(command.name(), pricer.version() + 1);
        return new Applied();
    }

    ArchiveIndex getArchiveIndex() {
        return archiveIndex;
    }

    CommandResult updateArchive(AdminCommand.UpdateArchive update, int formatVersion) {
        if (formatVersion >= 3 && update.expectedRemovalCount() != archiveIndex.removalCount()) {
            return new Refused(
                    Reason.WRONG_STATE, "a rescan has changed the archive's index meanwhile; repeat the request");
        }
        archiveIndex = archiveIndex.withUpdate(update, pruneRules.getPrunedReceipts());
        if (formatVersion < 3) {
            // A replica that has this entry in an old snapshot must reach the same state.
            archiveIndex = new ArchiveIndex(archiveIndex.extents(), List.of(), 0);
        }
        return new Applied();
    }

    CommandResult pruneReceipts(LedgerView ledger, AdminCommand.PruneReceipts command, int formatVersion) {
        if (formatVersion < 2) {
            return pruneRules.pruneReceipts(command, _ -> {});
        }
        int recoveredCount = formatVersion >= 4
                ? PruneRules.countCoveredReceipts(ledger, command.streams(), command.beforeMillis())
                : ledger.getLateReceiptRules().listAdjustments().size();
        if (recoveredCount != command.expectedRecoveredCount()) {
            return new Refused(
                    Reason.WRONG_STATE,
                    "nothing was pruned, because receipts of that period were recovered or confirmed during the prune; repeat it");
        }
        return pruneRules.pruneReceipts(command, this::keepDailyTotals);
    }

    private void keepDailyTotals(List<RecoveredReceipt> prunedReceipts) {
        dailySpendRules.coverPrunedReceipts(prunedReceipts, leases, pruneRules.getPrunedReceipts());
    }

    CommandResult removeNode(AdminCommand.RemoveNode command, int formatVersion) {
        String name = command.name();
        Refused mismatch = nodes.checkRemoval(command);
        if (mismatch != null) {
            return mismatch;
        }
        // Before version 3 a replica could take the name of a gateway, which gets it back only through this removal.
        NodeInfo node = nodes.findNode(name);
        boolean isReplica = formatVersion >= 3 && node != null && node.role() == NodeInfo.Role.WALLET;
        if (formatVersion >= 2
                && !isReplica
                && leases.getLeases().stream()
                        .anyMatch(lease -> lease.terms.gateway().name().equals(name))) {
            return new Refused(
                    Reason.WRONG_STATE,
                    "gateway %s still has a lease; drain the gateway, or settle the lease".formatted(name));
        }
        if (command.keepsLastGateway()
                && !restoreRules.getPendingRestore().isPending()
                && nodes.isLastOfSeveralGateways(name)) {
            return new Refused(
                    Reason.WRONG_STATE,
                    "%s is the last gateway, and its disk would tell a restore that no later one has bid. Start it and its successor first, or erase its data directory and set confirm_erased (--confirm-erased)"
                            .formatted(name));
        }
        // A pending restore compares its backup's history with the stored memberships.
        return nodes.removeNode(
                        name,
                        formatVersion >= 3 && !restoreRules.getPendingRestore().isPending())
                ? new Applied()
                : new Refused(Reason.NOT_FOUND, "node %s is not registered".formatted(name));
    }
}
