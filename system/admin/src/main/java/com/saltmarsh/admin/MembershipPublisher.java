package com.saltmarsh.admin;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.ClusterHistory;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.replication.StoreClients;
import com.saltmarsh.receipt.replication.StoreMessage;
import com.saltmarsh.receipt.storage.Membership;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the {@link Membership} on the receipt stores current, and admits each new gateway once a restore would find it. */
final class MembershipPublisher {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipPublisher.class);
    static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);

    private final LedgerClient ledgerClient;

    MembershipPublisher(LedgerClient ledgerClient) {
        this.ledgerClient = ledgerClient;
    }

    /** Sends the membership of {@code ledger}, a private copy, and returns the names of the nodes that stored it. */
    Set<String> publishMembership(LedgerView ledger, StoreClients clients) {
        if (!GatewayRecorder.isRecordable(ledger)) {
            return Set.of();
        }
        var request = new StoreMessage.StoreMembership(Membership.of(ledger));
        return clients
                .sendRequests(ledger.getNodes(), _ -> request, StoreMessage.MembershipStored.class, REQUEST_TIMEOUT)
                .keySet()
                .stream()
                .map(NodeInfo::name)
                .collect(Collectors.toSet());
    }

    void runRound(LedgerView ledger, StoreClients clients) {
        if (ledger.getPendingRestore().isPending()) {
            return;
        }
        Set<String> informedNames = publishMembership(ledger, clients);
        Membership membership = Membership.of(ledger);
        List<String> admittedNames =
                membership.listAdmittedGateways().stream().map(NodeInfo::name).toList();
        boolean canAdmit = !membership.isAdmissionRestricted()
                || admittedNames.isEmpty()
                || !Collections.disjoint(admittedNames, informedNames);
        ClusterHistory history = membership.history();
        List<String> newNames = history.unadmittedNames().stream()
                .filter(name -> canAdmit && informedNames.contains(name))
                .toList();
        if (history.clusterId() == 0 || !newNames.isEmpty()) {
            LedgerClient.awaitProposal(ledgerClient.startProposal(
                    new AdminCommand.AdmitGateways(selectClusterId(ledger), history.revision(), newNames)));
        }
    }

    private long selectClusterId(LedgerView ledger) {
        long clusterId = 0;
        try {
            clusterId = ledgerClient.getHistory().findClusterId(ledger);
        } catch (RuntimeException exception) {
            // No gateway bids without a cluster id.
            LOG.warn(
                    "Cannot read the first audit entry, so a restore will refuse the backups of earlier releases; take a new one: {}",
                    exception.toString());
        }
        return clusterId != 0 ? clusterId : new SecureRandom().nextLong(1, Long.MAX_VALUE);
    }
}
