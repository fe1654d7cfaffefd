package com.saltmarsh.admin;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.ClusterHistory;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.replication.StoreClients;
import com.saltmarsh.receipt.replication.StoreMessage;
import com.saltmarsh.receipt.storage.Membership;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the {@link Membership} on the receipt stores current, and admits each new gateway once a restore would find it. */
final class MembershipPublisher {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipPublisher.class);
    /** A gateway that starts waits for up to two rounds, so a change of the nodes starts a round within this time. */
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private static final Duration ROUND_INTERVAL = Duration.ofSeconds(2);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);

    private record Nodes(List<NodeInfo> nodes, ClusterHistory history) {}

    private final LedgerClient ledgerClient;

    MembershipPublisher(LedgerClient ledgerClient) {
        this.ledgerClient = ledgerClient;
    }

    void publishMembership(StoreClients clients) {
        var _ = publishMembership(copyLocalLedger(), clients);
    }

    /** Needs no read barrier, because a store keeps the later of two memberships. */
    private Ledger copyLocalLedger() {
        return new Ledger(ledgerClient.readLocalLedger(Ledger::captureQuerySnapshot));
    }

    /** Sends the membership of {@code ledger}, a private copy, and returns the names of the nodes that stored it. */
    private static Set<String> publishMembership(Ledger ledger, StoreClients clients) {
        if (ledger.getPendingRestore().isPending() || ledger.getClusterHistory().clusterId() == 0) {
            return Set.of();
        }
        var request = new StoreMessage.StoreMembership(Membership.of(ledger));
        return clients
                .sendRequests(ledger.getNodes(), _ -> request, StoreMessage.MembershipStored.class, REQUEST_TIMEOUT)
                .values()
                .stream()
                .map(StoreMessage.MembershipStored::nodeName)
                .collect(Collectors.toSet());
    }

    void runRound(StoreClients clients) {
        Ledger ledger = copyLocalLedger();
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
            LedgerClient.awaitProposal(ledgerClient.startProposal(new AdminCommand.AdmitGateways(
                    new SecureRandom().nextLong(1, Long.MAX_VALUE), history.revision(), newNames)));
        }
    }

    /** Runs rounds while {@code isLeader} holds, until the process exits. */
    void runPeriodically(BooleanSupplier isLeader, StoreClients clients) {
        Nodes publishedNodes = null;
        long nextRoundNanos = System.nanoTime();
        while (true) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            try {
                if (!isLeader.getAsBoolean()) {
                    clients.close();
                    continue;
                }
                Nodes nodes = ledgerClient.readLocalLedger(
                        ledger -> new Nodes(List.copyOf(ledger.getNodes()), ledger.getClusterHistory()));
                if (!nodes.equals(publishedNodes) || System.nanoTime() - nextRoundNanos >= 0) {
                    publishedNodes = nodes;
                    nextRoundNanos = System.nanoTime() + ROUND_INTERVAL.toNanos();
                    runRound(clients);
                }
            } catch (RuntimeException exception) {
                LOG.warn("Publishing the membership failed, and will be repeated: {}", exception.toString());
            }
        }
    }
}
