package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.message.CellMessage.BackupAssignment;
import com.saltmarsh.protocol.model.CopyPlacement;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.NodeInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Tells each gateway which stores may hold its backups: its successors in a ring of the gateways, and the replicas. */
final class BackupAssigner {

    private final Ledger ledger;
    private final CellSessions sessions;
    private List<NodeInfo> gateways = List.of();
    private List<NodeInfo> replicas = List.of();
    private List<NodeInfo> ring = List.of();

    BackupAssigner(Ledger ledger, CellSessions sessions) {
        this.ledger = ledger;
        this.sessions = sessions;
    }

    void assignBackups() {
        List<NodeInfo> liveGateways = sessions.listLiveSessions().stream()
                .map(session -> session.terms.gateway())
                .toList();
        List<NodeInfo> registeredReplicas = ledger.getNodes().stream()
                .filter(node -> node.role() == NodeInfo.Role.WALLET)
                .toList();
        boolean hasChanged = !liveGateways.equals(gateways) || !registeredReplicas.equals(replicas);
        if (hasChanged) {
            gateways = liveGateways;
            replicas = registeredReplicas;
            ring = interleaveLocations(gateways);
        }
        for (CellSession session : sessions.getAll()) {
            if (hasChanged || session.backupStores.isEmpty()) {
                List<NodeInfo> stores = listCandidates(session.terms);
                if (!stores.equals(session.backupStores)) {
                    session.backupStores = stores;
                    session.send(new BackupAssignment(stores));
                }
            }
        }
    }

    /** Otherwise all gateways of one zone or host, if they started together, would have the same backups. */
    private static List<NodeInfo> interleaveLocations(List<NodeInfo> gateways) {
        Map<String, Integer> countsByLocation = new HashMap<>();
        Map<NodeInfo, Integer> ordinals = new HashMap<>();
        for (NodeInfo gateway : gateways) {
            String location = gateway.zone().isEmpty() ? gateway.hostId() : gateway.zone();
            ordinals.put(gateway, countsByLocation.merge(location, 1, Integer::sum));
        }
        return gateways.stream()
                .sorted(Comparator.comparingInt(gateway -> ordinals.getOrDefault(gateway, 0)))
                .toList();
    }

    private List<NodeInfo> listCandidates(LeaseTerms terms) {
        NodeInfo gateway = terms.gateway();
        // The backups and one spare, each on a host of its own.
        int gatewayCandidateCount = CopyPlacement.computeHostCount(terms.witnesses());
        List<NodeInfo> successors = new ArrayList<>(ring);
        Collections.rotate(successors, -ring.indexOf(gateway));
        successors.sort(Comparator.comparingInt(gateway::rankSharedFailure));
        List<NodeInfo> stores = new ArrayList<>();
        Set<String> hostIds = new HashSet<>();
        for (NodeInfo successor : successors) {
            if (stores.size() < gatewayCandidateCount
                    && !successor.name().equals(gateway.name())
                    && hostIds.add(successor.hostId())) {
                stores.add(successor);
            }
        }
        stores.addAll(replicas);
        return stores;
    }
}
