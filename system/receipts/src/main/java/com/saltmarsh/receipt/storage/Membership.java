package com.saltmarsh.receipt.storage;

import com.saltmarsh.protocol.ledger.Accounts;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.ClusterHistory;
import com.saltmarsh.protocol.ledger.LeaseTable;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.ledger.PrunedReceipts.StreamBound;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.wire.Since;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The ledger's gateways and logs at one time. Each store keeps the latest, from which a restore learns what it must find.
 *
 * @param lastId the ledger's last lease or stream id. Each start of a gateway raises it.
 * @param logs those of the leases that are not closed, and of the closed leases that had a stream
 * @param campaignVersion the last version in the audit log, up to which a restore must find the campaign changes
 * @param confirmedMicros the confirmed spend of all campaigns, which a restore must find too; it may wrap around
 * @param openStreams the sequences from which the bids of open streams are not part of {@code confirmedMicros}
 * @param scopedExtents those of {@code archivedExtents} whose keys contain the cluster id
 */
public record Membership(
        long restoreId,
        long lastId,
        long appliedIndex,
        ClusterHistory history,
        List<NodeInfo> gateways,
        List<Log> logs,
        List<Extent> archivedExtents,
        long campaignVersion,
        long confirmedMicros,
        List<StreamBound> openStreams,
        @Since(4) List<Extent> scopedExtents) {
    /** Earlier ones first. A restore raises the last id, and starts a new Raft log. */
    public static final Comparator<Membership> TIME_ORDER =
            Comparator.comparingLong(Membership::lastId).thenComparingLong(Membership::appliedIndex);

    /**
     * The log of one lease.
     *
     * @param gatewayName empty once the lease is closed
     * @param position the log has at least this many records
     */
    public record Log(long leaseId, String gatewayName, long position) {
        public boolean isClosed() {
            return gatewayName.isEmpty();
        }
    }

    public static Membership of(LedgerView ledger) {
        LeaseTable leases = ledger.getLeaseTable();
        Map<Long, Long> positions = new TreeMap<>();
        leases.getClosedStreams().forEach(stream -> positions.merge(stream.leaseId(), stream.logPosition(), Math::max));
        leases.getClosedStreamTable()
                .getArchive()
                .backupPositions()
                .forEach(log -> positions.merge(log.leaseId(), log.position(), Math::max));
        Map<Long, Log> logs = new TreeMap<>();
        positions.forEach((leaseId, position) -> logs.put(leaseId, new Log(leaseId, "", position)));
        for (CellLease lease : leases.getLeases()) {
            logs.put(
                    lease.getId(),
                    new Log(
                            lease.getId(),
                            lease.getTerms().gateway().name(),
                            lease.getProgress().logPosition()));
        }
        return new Membership(
                leases.getRestoreId(),
                leases.getLastId(),
                ledger.getAppliedIndex(),
                ledger.getClusterHistory(),
                ledger.getNodes().stream()
                        .filter(node -> node.role() == NodeInfo.Role.GATEWAY)
                        .toList(),
                List.copyOf(logs.values()),
                ledger.getArchivedExtents(),
                ledger.getCampaigns().getAuditLog().getLastVersion(),
                sumConfirmedMicros(ledger),
                listOpenStreams(ledger),
                ledger.getArchiveIndex().scopedExtents());
    }

    /** Returns the reported sequence of each open stream. */
    public static List<StreamBound> listOpenStreams(LedgerView ledger) {
        return ledger.getLeaseTable().getLeases().stream()
                .flatMap(lease -> lease.getStreams().stream())
                .map(stream -> new StreamBound(stream.getId(), stream.getReportedSequence()))
                .toList();
    }

    public static long sumConfirmedMicros(LedgerView ledger) {
        Accounts accounts = ledger.getCampaigns().getAccounts();
        return IntStream.range(0, ledger.getCampaigns().size())
                .mapToLong(index ->
                        accounts.get(index, Accounts.Field.SPENT) - accounts.get(index, Accounts.Field.PRESUMED))
                .sum();
    }

    public List<String> listGatewayNames() {
        return gateways.stream().map(NodeInfo::name).toList();
    }

    public List<NodeInfo> listAdmittedGateways() {
        return gateways.stream()
                .filter(gateway -> !history.unadmittedNames().contains(gateway.name()))
                .toList();
    }

    /**
     * Returns whether a new gateway may bid only after an admitted one has stored its name, so that the admitted ones
     * together know of every later gateway. A cluster's first and only gateway can be replaced while it is down.
     */
    public boolean isAdmissionRestricted() {
        return history.hasRemovedGateway() || listAdmittedGateways().size() > 1;
    }
}
