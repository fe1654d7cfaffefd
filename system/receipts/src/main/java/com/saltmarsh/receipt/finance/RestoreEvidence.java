package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.ledger.ClusterHistory;
import com.saltmarsh.protocol.ledger.ClusterHistory.Restore;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.storage.LedgerIdentity;
import com.saltmarsh.receipt.storage.Membership;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** What the memberships on the reachable stores prove about the cluster since a backup. */
final class RestoreEvidence {
    private final LedgerView ledger;
    private final long clusterId;
    private final Membership backup;
    private final Membership latest;
    private final Set<String> reachableNames;
    /** The reachable nodes that have a membership of this cluster, and so have kept their disk. */
    private final Set<String> informedNames = new HashSet<>();

    private final Set<String> foreignNames = new TreeSet<>();
    private final NavigableMap<Long, Restore> restoresByLastId = new TreeMap<>();
    private final Map<Long, Membership.Log> logsByLeaseId = new TreeMap<>();

    /** {@code ledger} has a pending restore. {@code clusterId} is that of its backup, or 0 if that has none. */
    RestoreEvidence(LedgerView ledger, long clusterId, Map<String, List<Membership>> membershipsByNodeName) {
        this.ledger = ledger;
        this.clusterId = clusterId;
        backup = Membership.of(ledger);
        reachableNames = membershipsByNodeName.keySet();
        List<Membership> memberships = new ArrayList<>();
        membershipsByNodeName.forEach((name, stored) -> {
            // The file of an earlier release names no cluster, so it counts only until that cluster's upgrade.
            boolean isUpgraded = stored.stream()
                    .anyMatch(membership ->
                            hasHistory(membership) && !membership.history().isComplete());
            if (memberships.addAll(stored.stream()
                    .filter(membership -> hasHistory(membership) || !isUpgraded)
                    .filter(this::isOfSameCluster)
                    .toList())) {
                informedNames.add(name);
            } else if (!stored.isEmpty()) {
                foreignNames.add(name);
            }
        });
        latest = memberships.stream()
                .filter(membership -> membership.lastId() > backup.lastId()
                        || (membership.lastId() == backup.lastId()
                                && membership.history().revision()
                                        >= backup.history().revision()))
                .max(Membership.TIME_ORDER)
                .orElse(backup);
        Stream.concat(Stream.of(backup), memberships.stream())
                .flatMap(membership -> membership.history().restores().stream())
                .forEach(restore -> restoresByLastId.put(restore.lastId(), restore));
        latest.logs().forEach(log -> logsByLeaseId.put(log.leaseId(), log));
    }

    private boolean isOfSameCluster(Membership membership) {
        return new LedgerIdentity(clusterId, backup.history().isComplete(), backup.restoreId(), backup.lastId())
                .isOfSameCluster(LedgerIdentity.of(membership));
    }

    /** Releases before 0.3.0 recorded no history and no logs, and admitted every gateway. */
    private static boolean hasHistory(Membership membership) {
        return membership.history().clusterId() != 0;
    }

    Membership getLatestMembership() {
        return latest;
    }

    boolean hasMembershipSinceBackup() {
        return !latest.equals(backup);
    }

    /** Returns whether a replica's store was started by another cluster, while other nodes show that the backup is the right one. */
    boolean isFormattedReplica(String name) {
        NodeInfo node = ledger.findNode(name);
        return foreignNames.contains(name)
                && node != null
                && node.role() == NodeInfo.Role.WALLET
                && !informedNames.isEmpty();
    }

    List<String> listProblems() {
        List<String> problems = new ArrayList<>();
        Set<String> requiredNames = new TreeSet<>(latest.listGatewayNames());
        ledger.getNodes().stream()
                .filter(node -> node.role() != NodeInfo.Role.GATEWAY)
                .forEach(node -> requiredNames.add(node.name()));
        requiredNames.removeAll(reachableNames);
        requiredNames.forEach(name -> problems.add("node=%s is unreachable".formatted(name)));
        foreignNames.stream()
                .filter(name -> !isFormattedReplica(name))
                .forEach(name ->
                        problems.add("node=%s has the receipts of another cluster than the backup's".formatted(name)));
        Extent.subtractExtents(
                        latest.archivedExtents(),
                        Extent.mergeExtents(
                                ledger.getArchivedExtents(),
                                ledger.getPrunedReceipts().listExtents()))
                .stream()
                .limit(1)
                .forEach(extent -> problems.add(
                        "no node finds the archived %s, so check --archive and its mount".formatted(extent)));
        return problems;
    }

    /** Returns whether a release that recorded no restores has skipped ids between the backup and one of {@code leaseIds}. */
    boolean hasUnrecordedRestore(Collection<Long> leaseIds) {
        long previousId = backup.lastId();
        for (long leaseId : new TreeSet<>(leaseIds).tailSet(previousId)) {
            if (leaseId - previousId > RestorePlanner.ID_MARGIN
                    && restoresByLastId.subMap(previousId + 1, leaseId).isEmpty()) {
                return true;
            }
            previousId = leaseId;
        }
        return false;
    }

    /** Returns whether the stores prove that no gateway has bid under a lease that they do not know. */
    boolean isGatewayListProven() {
        if (latest.gateways().isEmpty()) {
            return ledger.getCampaigns().size() == 0;
        }
        return clusterId != 0
                && hasHistory(latest)
                && latest.isAdmissionRestricted()
                && informedNames.containsAll(latest.listGatewayNames());
    }

    /** Returns whether the latest membership's confirmed spend includes all bids of the lease. */
    boolean isLeaseClosed(long leaseId) {
        Membership.Log log = logsByLeaseId.get(leaseId);
        return hasMembershipSinceBackup() && (log == null ? leaseId <= latest.lastId() : log.isClosed());
    }

    /** Returns whether a lease of which no store has a record provably sent no bid. */
    boolean isLeaseUnused(long leaseId) {
        Membership.Log log = logsByLeaseId.get(leaseId);
        if (log == null) {
            return hasHistory(latest) && hasMembershipSinceBackup() && leaseId <= latest.lastId();
        }
        // A lease gets no stream before its opening record is on its gateway's disk.
        return log.position() == 0 && informedNames.contains(log.gatewayName());
    }

    /** Returns how many campaign indexes name the same campaigns in the backup and in the log of {@code leaseId}. */
    int countCampaignsSharedWithLog(long leaseId) {
        Map.Entry<Long, Restore> owner = restoresByLastId.lowerEntry(leaseId);
        return owner == null
                ? Integer.MAX_VALUE
                : countSharedCampaigns(owner.getValue().restoreId());
    }

    /** Returns how many campaign indexes name the same campaigns in the backup and in the ledger of {@code restoreId}. */
    int countSharedCampaigns(long restoreId) {
        return streamSeparatingRestores(restoreId)
                .mapToInt(Restore::campaignCount)
                .reduce(Integer.MAX_VALUE, Math::min);
    }

    /** Returns the version up to which the backup has the audit log of the ledger of {@code restoreId}. */
    long findSharedVersion(long restoreId) {
        return streamSeparatingRestores(restoreId)
                .mapToLong(Restore::campaignVersion)
                .reduce(ledger.getPendingRestore().campaignVersion(), Math::min);
    }

    /** Returns the restores that precede either the backup or the ledger of {@code restoreId}, but not both. */
    private Stream<Restore> streamSeparatingRestores(long restoreId) {
        Set<Long> ancestorIds = listAncestorIds(restoreId);
        Set<Long> backupAncestorIds = listBackupAncestorIds();
        return restoresByLastId.values().stream()
                .filter(restore ->
                        ancestorIds.contains(restore.restoreId()) != backupAncestorIds.contains(restore.restoreId()));
    }

    /** Returns the restore ids of the latest ledger and its ancestors, newest first, without those that the backup's ledger has replaced. */
    List<Long> listLatestAncestorIds() {
        long backupRestoreId = ledger.getPendingRestore().backupRestoreId();
        Set<Long> backupAncestorIds = listBackupAncestorIds();
        return listAncestorIds(hasMembershipSinceBackup() ? latest.restoreId() : backupRestoreId).stream()
                .filter(restoreId -> restoreId == backupRestoreId || !backupAncestorIds.contains(restoreId))
                .toList();
    }

    /** Returns the restore ids of all known ledgers of the cluster, newest first. */
    List<Long> listAllRestoreIds() {
        return Stream.concat(
                        restoresByLastId.descendingMap().values().stream().map(Restore::restoreId),
                        Stream.of(ledger.getPendingRestore().backupRestoreId(), 0L))
                .distinct()
                .toList();
    }

    private Set<Long> listBackupAncestorIds() {
        return listAncestorIds(ledger.getPendingRestore().backupRestoreId());
    }

    /** Returns {@code restoreId}, and those of the ledgers from which its ledger descends. */
    private Set<Long> listAncestorIds(long restoreId) {
        Set<Long> restoreIds = new LinkedHashSet<>(Set.of(restoreId));
        for (Restore restore : restoresByLastId.descendingMap().values()) {
            if (restoreIds.contains(restore.restoreId())) {
                restoreIds.add(restore.backupRestoreId());
            }
        }
        return restoreIds;
    }

    /** Returns the backup's gateways that were removed after it. */
    List<String> listRemovedGateways() {
        List<String> names = new ArrayList<>(backup.listGatewayNames());
        names.removeAll(latest.listGatewayNames());
        names.removeAll(reachableNames);
        return names;
    }

    /** Returns the history after this restore, which knows {@code campaignCount} campaigns and continues after {@code lastId}. */
    ClusterHistory createHistory(int campaignCount, long lastId) {
        List<Restore> restores = new ArrayList<>(restoresByLastId.values());
        restores.add(new Restore(
                backup.restoreId(),
                ledger.getPendingRestore().backupRestoreId(),
                campaignCount,
                ledger.getPendingRestore().campaignVersion(),
                lastId));
        List<String> admittedNames =
                latest.listAdmittedGateways().stream().map(NodeInfo::name).toList();
        // If the operator has accepted the loss of every admitted gateway, the new ones must not wait for those.
        List<String> unadmittedNames = backup.listGatewayNames().stream()
                .filter(name -> reachableNames.contains(name)
                        && !admittedNames.contains(name)
                        && !Collections.disjoint(admittedNames, reachableNames))
                .toList();
        ClusterHistory history = latest.history();
        return new ClusterHistory(
                history.clusterId(),
                history.revision() + 1,
                unadmittedNames,
                history.hasRemovedGateway(),
                restores,
                backup.history().isComplete());
    }
}
