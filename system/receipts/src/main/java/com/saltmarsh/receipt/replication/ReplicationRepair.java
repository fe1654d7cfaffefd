package com.saltmarsh.receipt.replication;

import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.replication.Inventory.Part;
import com.saltmarsh.receipt.replication.RepairPlanner.Transfer;
import com.saltmarsh.receipt.storage.LedgerIdentity;
import com.saltmarsh.transport.Transport;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the wallet leader, keeps every record on three hosts and in two zones, and has the stores delete pruned records. Each round starts
 * from what the stores say that they hold, so it also repairs a wiped disk, and a new leader needs no state.
 */
public final class ReplicationRepair implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicationRepair.class);
    private static final Duration ROUND_INTERVAL = Duration.ofSeconds(2);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(6);

    private final StoreClients clients;
    private final Set<String> failedAddresses = new HashSet<>();
    private final Map<String, Integer> failureCountsBySource = new HashMap<>();
    private Map<Long, Long> previousReportSequences = Map.of();
    private List<Part> previousParts = List.of();
    private volatile long underReplicatedCount;
    private volatile long unreachableCount;
    private volatile boolean isClosed;

    ReplicationRepair(Transport transport) {
        clients = new StoreClients(transport);
    }

    public static ReplicationRepair start(Transport transport, Supplier<Optional<LedgerView>> leaderLedger) {
        var repair = new ReplicationRepair(transport);
        Thread.ofPlatform().daemon().name("receipt-repair").start(() -> repair.runLoop(leaderLedger));
        return repair;
    }

    /** Tells the reachable {@code stores} to delete what {@code ledger} records as pruned. */
    private void deletePrunedRecords(LedgerView ledger, Collection<NodeInfo> stores) {
        List<Extent> extents =
                ledger.excludeOpeningRecords(ledger.getPrunedReceipts().listExtents());
        if (!extents.isEmpty()) {
            clients.sendRequests(
                    stores,
                    _ -> new StoreMessage.DeleteExtents(LedgerIdentity.of(ledger), extents),
                    StoreMessage.Done.class,
                    REQUEST_TIMEOUT);
        }
    }

    public long getUnderReplicatedCount() {
        return underReplicatedCount;
    }

    public long getUnreachableCount() {
        return unreachableCount;
    }

    private void runLoop(Supplier<Optional<LedgerView>> leaderLedger) {
        try (clients) {
            while (!isClosed) {
                long nextRoundNanos = System.nanoTime() + ROUND_INTERVAL.toNanos();
                try {
                    leaderLedger.get().ifPresentOrElse(this::runRound, this::clearState);
                } catch (RuntimeException exception) {
                    LOG.error("A round of re-replication failed, and will be repeated", exception);
                }
                Thread.sleep(Duration.ofNanos(nextRoundNanos - System.nanoTime()));
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void clearState() {
        clients.close();
        previousParts = List.of();
        underReplicatedCount = 0;
        unreachableCount = 0;
    }

    void runRound(LedgerView ledger) {
        Inventory inventory = clients.fetchInventory(ledger, REQUEST_TIMEOUT);
        Set<NodeInfo> stores = inventory.extentsByStore().keySet();
        if (!ledger.getPendingRestore().isPending()) {
            deletePrunedRecords(ledger, stores);
        }

        int hostCount = RepairPlanner.computeHostCount(ledger);
        List<Part> allParts = inventory.listParts(ledger);
        List<Part> parts = allParts.stream()
                .filter(part -> RepairPlanner.isUnderReplicated(part, stores, hostCount))
                .toList();
        // Two rounds must agree, which excludes the newest records: they are on their way to the backups.
        List<Part> confirmedParts =
                parts.stream().filter(this::wasUnderReplicated).toList();
        previousParts = parts;
        if (underReplicatedCount == 0 && !confirmedParts.isEmpty()) {
            LOG.warn(
                    "Replicating recordCount={} receipt records that have too few copies",
                    countRecords(confirmedParts));
        } else if (underReplicatedCount > 0 && confirmedParts.isEmpty()) {
            LOG.info("Every reachable receipt record has enough copies again");
            failedAddresses.clear();
            failureCountsBySource.clear();
        }
        underReplicatedCount = countRecords(confirmedParts);
        unreachableCount = countRecords(
                allParts.stream().filter(part -> part.holders().isEmpty()).toList());
        List<Part> copiedParts = confirmedParts.stream()
                .filter(part -> !awaitsComparison(part, allParts, ledger))
                .toList();
        previousReportSequences = ledger.getLeaseTable().getLeases().stream()
                .collect(Collectors.toMap(
                        CellLease::getId, lease -> lease.getProgress().reportSequence()));
        runTransfers(
                RepairPlanner.planTransfers(copiedParts, stores, hostCount, failedAddresses, failureCountsBySource));
    }

    /**
     * A restarted gateway takes any copy that reaches its lease's backup position for a backup, and compares its log with it.
     * Until a real backup answers, a new copy would let a log that was rolled back confirm itself.
     */
    private boolean awaitsComparison(Part part, List<Part> allParts, LedgerView ledger) {
        CellLease lease = ledger.getLeaseTable().findLease(part.extent().leaseId());
        if (lease == null
                || lease.getProgress().reportSequence()
                        > previousReportSequences.getOrDefault(lease.getId(), Long.MAX_VALUE)) {
            return false;
        }
        Predicate<Part> reachesBackupPosition = each -> each.extent().leaseId() == lease.getId()
                && each.extent().lastPosition() >= lease.getProgress().backupPosition()
                && !each.isArchived();
        return reachesBackupPosition.test(part)
                && allParts.stream()
                        .filter(reachesBackupPosition)
                        .flatMap(each -> each.holders().stream())
                        .allMatch(holder ->
                                holder.name().equals(lease.getTerms().gateway().name()));
    }

    private boolean wasUnderReplicated(Part part) {
        Extent extent = part.extent();
        return previousParts.stream()
                .anyMatch(previous -> previous.extent().containsPosition(extent.leaseId(), extent.firstPosition()));
    }

    private void runTransfers(Map<NodeInfo, Transfer> transfers) {
        Map<NodeInfo, StoreMessage.Done> replies = clients.sendRequests(
                transfers.keySet(),
                target -> {
                    Transfer transfer = Objects.requireNonNull(transfers.get(target));
                    return new StoreMessage.CopyExtents(
                            StoreClient.toAddressee(transfer.source()), transfer.extents(), ROUND_INTERVAL.toMillis());
                },
                StoreMessage.Done.class,
                TRANSFER_TIMEOUT);
        transfers.forEach((target, transfer) -> {
            if (!replies.containsKey(target)) {
                failureCountsBySource.merge(transfer.source().peerAddress(), 1, Integer::sum);
                // A target that fails twice was the last resort, so all the others get another attempt.
                if (!failedAddresses.add(target.peerAddress())) {
                    failedAddresses.retainAll(Set.of(target.peerAddress()));
                }
            }
        });
    }

    private static long countRecords(List<Part> parts) {
        return parts.stream().mapToLong(part -> part.extent().countRecords()).sum();
    }

    @Override
    public void close() {
        isClosed = true;
    }
}
