package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.replication.StoreClients;
import com.saltmarsh.receipt.replication.StoreMessage;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The gateways that a restore must hear from.
 *
 * @param requiredNames the gateways in the latest membership that a reachable store has
 * @param reachableNames the stores whose memberships were compared
 */
public record RestoreGateways(Set<String> requiredNames, Set<String> reachableNames) {
    private static final Duration MEMBERSHIP_TIMEOUT = Duration.ofSeconds(2);

    /** {@code ledger} has a pending restore. {@code clusterId} is that of its backup, or 0 if that has none. */
    public static RestoreGateways fetch(LedgerView ledger, long clusterId, StoreClients clients) {
        Map<NodeInfo, StoreMessage.Logs> logsByStore =
                RestorePlanner.fetchLogs(ledger, clients, Long.MAX_VALUE, MEMBERSHIP_TIMEOUT);
        RestoreEvidence evidence = RestorePlanner.collectEvidence(ledger, clusterId, logsByStore);
        return new RestoreGateways(
                Set.copyOf(evidence.getLatestMembership().listGatewayNames()),
                logsByStore.keySet().stream().map(NodeInfo::name).collect(Collectors.toSet()));
    }
}
