package com.saltmarsh.receipt.finance;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.ClosedStream;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.ledger.PendingRestore;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.receipt.replication.Inventory;
import com.saltmarsh.receipt.replication.Inventory.Part;
import com.saltmarsh.receipt.replication.StoreMessage;
import com.saltmarsh.receipt.storage.Membership;
import com.saltmarsh.receipt.storage.ReceiptFilter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds, in the receipt logs, the bids that a restored ledger lacks. */
public final class RestorePlanner {
    /** Skipped ids, for the leases and streams that left no record. */
    private static final long ID_MARGIN = 1_000_000;

    private final Ledger ledger;
    private final PendingRestore restore;
    private final ScanContext context;

    /** The logs that can hold uncharged bids, and the position after which those are. */
    private final Map<Long, Long> replayPositions = new TreeMap<>();

    private final Map<NodeInfo, StoreMessage.Logs> logsByStore;

    /** The highest position of each log on any store or in the backup. */
    private final Map<Long, Long> knownPositions;

    private final List<Part> parts;
    private final Map<Long, Long> chargedSequences = new HashMap<>();
    private final NavigableMap<Long, ClosedStream> streams = new TreeMap<>();
    private final ReceiptTotals totals = new ReceiptTotals();
    private final List<Receipt> undecidedReceipts = new ArrayList<>();
    private int campaignCount;

    /** Asks the stores what they hold. {@code ledger} must be a private copy with a pending restore. */
    public RestorePlanner(Ledger ledger, ScanContext context) {
        this.ledger = ledger;
        this.context = context;
        restore = ledger.getPendingRestore();
        long firstLeaseId =
                restore.leases().stream().mapToLong(LedgerSnapshot.Lease::id).reduce(restore.lastId() + 1, Math::min);
        logsByStore = context.clients()
                .sendRequests(
                        ledger.getNodes(),
                        _ -> new StoreMessage.ListLogs(firstLeaseId),
                        StoreMessage.Logs.class,
                        ChargedReceipts.INVENTORY_TIMEOUT);
        Inventory inventory = context.clients().fetchInventory(logsByStore.keySet(), ChargedReceipts.INVENTORY_TIMEOUT);
        logsByStore.keySet().retainAll(inventory.extentsByStore().keySet());
        logsByStore.values().stream()
                .flatMap(logs -> logs.leaseIds().stream())
                .filter(leaseId -> leaseId > restore.lastId())
                .forEach(leaseId -> replayPositions.put(leaseId, 0L));
        knownPositions = inventory.findLastPositions();
        for (LedgerSnapshot.Lease lease : restore.leases()) {
            knownPositions.merge(lease.id(), lease.progress().logPosition(), Math::max);
            replayPositions.put(lease.id(), lease.progress().replayPosition());
            lease.streams().forEach(stream -> chargedSequences.put(stream.id(), stream.reportedSequence()));
        }
        ledger.getLeaseTable()
                .getClosedStreams()
                .forEach(stream -> chargedSequences.put(stream.streamId(), Long.MAX_VALUE));
        parts = inventory.listParts(ledger).stream()
                .filter(part -> part.extent().lastPosition()
                        > replayPositions.getOrDefault(part.extent().leaseId(), Long.MAX_VALUE))
                .toList();
    }

    /** Returns each reason to doubt that the reachable logs hold every bid that was or can still be sent. */
    public List<String> listProblems() {
        List<String> problems = new ArrayList<>();
        Set<String> unreachableNames = listRequiredNodes();
        logsByStore.keySet().forEach(node -> unreachableNames.remove(node.name()));
        unreachableNames.forEach(name -> problems.add("node=%s is unreachable".formatted(name)));
        Map<Long, Long> endPositions = new HashMap<>();
        logsByStore.values().stream()
                .flatMap(logs -> logs.wholeLogs().stream())
                .forEach(log -> endPositions.merge(log.leaseId(), log.lastPosition(), Math::max));
        replayPositions.keySet().stream()
                .filter(leaseId -> endPositions.getOrDefault(leaseId, -1L) < knownPositions.getOrDefault(leaseId, 0L))
                .forEach(leaseId -> problems.add(
                        "no reachable node has the undamaged original log of lease_id=%d, or a copy with its closing record"
                                .formatted(leaseId)));
        parts.stream()
                .filter(part -> part.holders().isEmpty())
                .forEach(part -> problems.add("no reachable store has " + part.extent()));
        return problems;
    }

    /** Returns the names of the ledger's nodes, corrected by the latest membership since the backup on any store. */
    private Set<String> listRequiredNodes() {
        long lastId = logsByStore.values().stream()
                .mapToLong(logs -> logs.membership().lastId())
                .reduce(restore.lastId(), Math::max);
        // Only removals happen between two ids, so the shortest list is the latest.
        Optional<Membership> latest = logsByStore.values().stream()
                .map(StoreMessage.Logs::membership)
                .filter(membership -> membership.lastId() == lastId)
                .min(Comparator.comparingInt(
                        membership -> membership.gatewayNames().size()));
        Set<String> names = new TreeSet<>(latest.map(Membership::gatewayNames).orElse(List.of()));
        ledger.getNodes().stream()
                .filter(node -> latest.isEmpty() || node.role() != NodeInfo.Role.GATEWAY)
                .forEach(node -> names.add(node.name()));
        return names;
    }

    /** Returns the gateways that have run since before the restore. They may still bid, and their catalog is invalid. */
    public List<String> listUnrestartedGateways() {
        return logsByStore.entrySet().stream()
                .filter(entry -> entry.getValue().hasOpenedLog())
                .map(entry -> entry.getKey().name())
                .toList();
    }

    /** Reads the logs, once, and returns the command that charges their bids. */
    public AdminCommand.FinishRestore createCommand(String tokenName, long nowMillis) throws IOException {
        for (LedgerSnapshot.Lease lease : restore.leases()) {
            lease.streams()
                    .forEach(stream -> extendStream(
                            stream.id(),
                            stream.reportedSequence(),
                            lease.id(),
                            lease.progress().logPosition()));
        }
        readLogs();
        long highestId = Stream.concat(streams.keySet().stream(), replayPositions.keySet().stream())
                .reduce(restore.lastId(), Math::max);
        // The time separates two restores of one backup, even if all logs of the first are lost.
        long lastId = Math.max(highestId + ID_MARGIN, TimeUnit.MILLISECONDS.toSeconds(nowMillis));
        List<CampaignChange> placeholders = IntStream.range(
                        ledger.getCampaigns().size(), campaignCount)
                .mapToObj(RestorePlanner::createPlaceholder)
                .toList();
        return new AdminCommand.FinishRestore(
                lastId,
                new AdminCommand.PutCampaigns(lastId, 0, placeholders, tokenName, nowMillis),
                List.copyOf(streams.values()),
                ReceiptTotals.toAmounts(totals.confirmedMicros),
                undecidedReceipts);
    }

    private void readLogs() throws IOException {
        Map<Long, List<Part>> partsByLease = LogReader.groupByLease(parts);
        List<LogCursor> cursors = partsByLease.entrySet().stream()
                .map(log -> new LogCursor(
                        log.getValue(),
                        replayPositions.getOrDefault(log.getKey(), 0L) + 1,
                        ReceiptFilter.ALL,
                        List.of()))
                .toList();
        LogReader.readLogs(context, cursors, (leaseId, logged) -> {
            Receipt receipt = logged.receipt();
            if (receipt.sequence() < chargedSequences.getOrDefault(receipt.streamId(), 0L)) {
                return;
            }
            Part lastPart = Objects.requireNonNull(partsByLease.get(leaseId)).getLast();
            extendStream(
                    receipt.streamId(),
                    receipt.sequence() + 1,
                    leaseId,
                    lastPart.extent().lastPosition());
            campaignCount = Math.max(campaignCount, receipt.campaignIndex() + 1);
            switch (logged.delivery()) {
                case SENT -> totals.addReceipt(Kind.CONFIRMED, receipt);
                case UNKNOWN -> undecidedReceipts.add(receipt);
                case VOID -> {}
            }
        });
    }

    private void extendStream(long streamId, long sequence, long leaseId, long logPosition) {
        ClosedStream previous = streams.get(streamId);
        if (previous == null || previous.reportedSequence() < sequence) {
            streams.put(
                    streamId,
                    new ClosedStream(
                            streamId,
                            leaseId,
                            sequence,
                            ClosedStream.Closer.LOG,
                            logPosition,
                            logPosition,
                            true,
                            logPosition));
        }
    }

    /** Receipts name a campaign by its index, so the id of one that was created after the backup is unknown. */
    private static CampaignChange createPlaceholder(int campaignIndex) {
        var creative = new Creative("unknown", Creative.Format.BANNER, 1, 1, 0, "", "unknown", "", List.of());
        var campaign = new Campaign(
                "lost-campaign-" + campaignIndex,
                "unknown",
                Campaign.Status.PAUSED,
                1,
                1,
                1,
                null,
                null,
                Targeting.ANY,
                List.of(creative));
        return CampaignChange.of(campaign, 0);
    }
}
