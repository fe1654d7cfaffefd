package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.ledger.Accounts;
import com.saltmarsh.protocol.ledger.Accounts.Field;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.ClosedStream;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.ledger.PendingRestore;
import com.saltmarsh.protocol.ledger.PrunedReceipts.StreamBound;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.receipt.replication.Inventory;
import com.saltmarsh.receipt.replication.Inventory.Part;
import com.saltmarsh.receipt.replication.StoreClients;
import com.saltmarsh.receipt.replication.StoreMessage;
import com.saltmarsh.receipt.storage.LoggedReceipt;
import com.saltmarsh.receipt.storage.Membership;
import com.saltmarsh.receipt.storage.ReceiptFilter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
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
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds, in the receipt logs, the bids that a restored ledger lacks. */
public final class RestorePlanner {
    /** Skipped ids, for the leases and streams that left no record. */
    static final long ID_MARGIN = 1_000_000;
    /** A store reads the last segment of every log since the backup. */
    private static final Duration LISTING_TIMEOUT = Duration.ofMinutes(2);

    private final Ledger ledger;
    private final PendingRestore restore;
    private final ScanContext context;

    /** The logs that can hold uncharged bids, and the position after which those are. */
    private final Map<Long, Long> replayPositions = new TreeMap<>();

    private final Map<NodeInfo, StoreMessage.Logs> logsByStore;

    /** The highest position of each log on any store or in the backup. */
    private final Map<Long, Long> knownPositions;

    private final RestoreEvidence evidence;
    private final RecordedCampaigns campaigns;
    private final RecordedSettlements settlements;
    private final RecordedPresumedSpend recordedPresumedSpend;
    private final RecordedDays days;
    private final Map<Long, Long> storedPositions;
    private final List<Extent> storedExtents;
    private final List<Part> parts;
    private final Map<Long, Long> chargedSequences = new HashMap<>();
    private final NavigableMap<Long, ClosedStream> streams = new TreeMap<>();
    private final ReceiptTotals totals = new ReceiptTotals();
    private final List<Receipt> undecidedReceipts = new ArrayList<>();
    private final Map<Long, Integer> campaignCountsByLease = new TreeMap<>();
    private final List<RecoveredReceipt> lateReceipts = new ArrayList<>();
    private final Map<Long, Long> recordedSequences;

    /** The bids that were found, that the backup lacks, and that the ledger of the latest membership can have charged. */
    private long foundMicros;

    /** The backup's confirmed spend, with the late receipts that the ledger of the latest membership can have confirmed. */
    private long baseMicros;

    private List<CampaignChange> placeholders = List.of();

    /** Asks the stores what they hold. {@code ledger} must be a private copy with a pending restore, and {@code clusterId} is 0 if its backup has none. */
    public RestorePlanner(Ledger ledger, long clusterId, ScanContext context) throws IOException {
        this.ledger = ledger;
        this.context = context;
        restore = ledger.getPendingRestore();
        long firstLeaseId =
                restore.leases().stream().mapToLong(LedgerSnapshot.Lease::id).reduce(restore.lastId() + 1, Math::min);
        logsByStore = fetchLogs(ledger, context.clients(), firstLeaseId, LISTING_TIMEOUT);
        Inventory inventory = context.clients().fetchInventory(logsByStore.keySet(), ChargedReceipts.INVENTORY_TIMEOUT);
        logsByStore.keySet().retainAll(inventory.extentsByStore().keySet());
        evidence = collectEvidence(ledger, clusterId, logsByStore);
        logsByStore.keySet().removeIf(node -> evidence.isFormattedReplica(node.name()));
        inventory.extentsByStore().keySet().retainAll(logsByStore.keySet());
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

        for (Membership.Log log : evidence.getLatestMembership().logs()) {
            if (log.leaseId() > restore.lastId()) {
                replayPositions.put(log.leaseId(), 0L);
            }
            knownPositions.merge(log.leaseId(), log.position(), Math::max);
        }
        Set<Long> damagedLeaseIds = inventory.extentsByStore().values().stream()
                .flatMap(extents -> extents.damagedLogs().stream())
                .map(Extent::leaseId)
                .collect(Collectors.toSet());
        replayPositions
                .keySet()
                .removeIf(leaseId -> knownPositions.getOrDefault(leaseId, 0L) == 0
                        && !damagedLeaseIds.contains(leaseId)
                        && evidence.isLeaseUnused(leaseId));
        ledger.getLeaseTable()
                .getClosedStreams()
                .forEach(stream -> chargedSequences.put(stream.streamId(), Long.MAX_VALUE));
        storedPositions = inventory.findLastPositions();
        storedExtents = inventory.extentsByStore().values().stream()
                .flatMap(extents -> extents.stored().stream())
                .toList();
        campaigns = new RecordedCampaigns(ledger, evidence, readTable(RecordedCampaigns.TABLE_NAME));
        settlements = new RecordedSettlements(ledger, chargedSequences, readTable(RecordedSettlements.TABLE_NAME));
        recordedSequences =
                StreamBound.mapSequences(evidence.getLatestMembership().openStreams());
        recordedPresumedSpend = new RecordedPresumedSpend(readTable(RecordedPresumedSpend.TABLE_NAME));
        days = RecordedDays.readDays(ledger, evidence, logsByStore.keySet(), context.clients());
        parts = inventory.listParts(ledger).stream()
                .filter(part -> part.extent().lastPosition()
                        > replayPositions.getOrDefault(part.extent().leaseId(), Long.MAX_VALUE))
                .toList();
    }

    private RestoreTable.Copy readTable(String tableName) throws IOException {
        return RestoreTable.readLatestCopy(
                tableName, evidence, logsByStore.keySet(), context.clients(), (_, _) -> true);
    }

    static RestoreEvidence collectEvidence(
            LedgerView ledger, long clusterId, Map<NodeInfo, StoreMessage.Logs> logsByStore) {
        return new RestoreEvidence(
                ledger,
                clusterId,
                logsByStore.entrySet().stream()
                        .collect(Collectors.toMap(
                                entry -> entry.getKey().name(),
                                entry -> entry.getValue().memberships())));
    }

    static Map<NodeInfo, StoreMessage.Logs> fetchLogs(
            LedgerView ledger, StoreClients clients, long firstLeaseId, Duration timeout) {
        return clients.sendRequests(
                ledger.getNodes(), _ -> new StoreMessage.ListLogs(firstLeaseId), StoreMessage.Logs.class, timeout);
    }

    /** Returns the known gateways, if no reachable node can prove that no other one has bid since the backup. */
    public Optional<Set<String>> findGatewaysToConfirm() {
        Set<String> names = new TreeSet<>(evidence.getLatestMembership().listGatewayNames());
        logsByStore.keySet().stream()
                .filter(node -> node.role() == NodeInfo.Role.GATEWAY)
                .forEach(node -> names.add(node.name()));
        return evidence.isGatewayListProven() ? Optional.empty() : Optional.of(names);
    }

    /** Returns each reason to doubt that the reachable logs hold every bid that was or can still be sent. */
    public List<String> listProblems() {
        List<String> problems = evidence.listProblems();
        problems.addAll(campaigns.listProblems());
        if (evidence.hasUnrecordedRestore(replayPositions.keySet())) {
            problems.add(
                    "an earlier release has restored a backup since this one was taken, and unless it was this one, the receipts can name the wrong campaigns");
        }
        Map<Long, Long> endPositions = new HashMap<>();
        logsByStore.values().stream()
                .flatMap(logs -> logs.wholeLogs().stream())
                .forEach(log -> endPositions.merge(log.leaseId(), log.lastPosition(), Math::max));
        replayPositions.keySet().stream()
                .filter(leaseId -> endPositions.getOrDefault(leaseId, -1L) < knownPositions.getOrDefault(leaseId, 0L))
                .filter(leaseId -> !evidence.isLeaseClosed(leaseId)
                        || !settlements.isLogSufficient(leaseId, storedPositions.getOrDefault(leaseId, 0L)))
                .forEach(leaseId -> problems.add(
                        "no reachable node has the undamaged original log of lease_id=%d, or a copy with its closing record"
                                .formatted(leaseId)));
        parts.stream()
                .filter(part -> part.holders().isEmpty())
                .forEach(part -> problems.add("no reachable store has " + part.extent()));
        return problems;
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
        addLateReceipts(settlements.listLateReceipts());
        long recordedMicros = Membership.sumConfirmedMicros(ledger);
        addLateReceipts(new LateReceiptFinder().findReceipts(ledger, context));
        // The lost wallet has not confirmed what its settlements lack, so that must not offset a missing receipt.
        baseMicros = settlements.isUsable() ? recordedMicros : Membership.sumConfirmedMicros(ledger);
        readLogs();
        addSettlements();
        int campaignCount = 0;
        for (Map.Entry<Long, Integer> log : campaignCountsByLease.entrySet()) {
            int sharedCount = evidence.countCampaignsSharedWithLog(log.getKey());
            if (sharedCount < Math.min(log.getValue(), restore.campaignCount())) {
                throw new DivergedBackupException(
                        log.getKey(),
                        ledger.getCampaigns().getDefinition(sharedCount).id());
            }
            campaignCount = Math.max(campaignCount, log.getValue());
        }
        long highestId = Stream.concat(streams.keySet().stream(), replayPositions.keySet().stream())
                .reduce(evidence.getLatestMembership().lastId(), Math::max);
        // The time separates two restores of one backup, even if all logs of the first are lost.
        long lastId = Math.max(highestId + ID_MARGIN, TimeUnit.MILLISECONDS.toSeconds(nowMillis));
        List<CampaignChange> changes = new ArrayList<>(campaigns.listChanges());
        placeholders = campaigns.createPlaceholders(campaignCount);
        changes.addAll(placeholders);
        return new AdminCommand.FinishRestore(
                lastId,
                new AdminCommand.PutCampaigns(lastId, 0, changes, tokenName, nowMillis),
                List.copyOf(streams.values()),
                ReceiptTotals.toAmounts(totals.confirmedMicros),
                undecidedReceipts,
                evidence.listRemovedGateways(),
                evidence.createHistory(campaigns.getSharedCount(), lastId),
                Stream.concat(settlements.listNewReceipts().stream(), createAdjustments(lastId, nowMillis).stream())
                        .toList(),
                campaigns.listFormerAdvertisers());
    }

    private void addLateReceipts(List<RecoveredReceipt> receipts) {
        lateReceipts.addAll(receipts);
        var _ = ledger.applyCommand(ledger.getAppliedIndex(), 0, new AdminCommand.RecordLateReceipts(receipts));
    }

    /** Returns an adjustment for each campaign whose recorded presumed spend lacks its receipts, as far as the budget covers it. */
    private List<RecoveredReceipt> createAdjustments(long leaseId, long nowMillis) {
        var settled = new ReceiptTotals();
        settlements.listNewReceipts().forEach(recovered -> settled.addReceipt(recovered.kind(), recovered.receipt()));
        var undecided = new ReceiptTotals();
        undecidedReceipts.forEach(receipt -> undecided.addReceipt(Kind.PRESUMED, receipt));
        Accounts accounts = ledger.getCampaigns().getAccounts();
        List<RecoveredReceipt> adjustments = new ArrayList<>();
        recordedPresumedSpend
                .computeMissingAmounts(accounts, campaigns.getSharedCount())
                .forEach((index, missingMicros) -> {
                    long spentMicros = accounts.get(index, Field.SPENT)
                            + totals.confirmedMicros.get(index)
                            + undecided.presumedMicros.get(index);
                    long micros = Math.min(missingMicros, campaigns.getBudgetMicros(index) - spentMicros)
                            - settled.presumedMicros.get(index);
                    if (micros > 0) {
                        adjustments.add(new RecoveredReceipt(
                                Kind.ADJUSTMENT, new Receipt(leaseId, index, index, micros, nowMillis, "", "")));
                    }
                });
        return adjustments;
    }

    /**
     * Returns the listed objects' records to index. An object that the lost wallet had not indexed can be a failed upload,
     * so a node that has its records compares them first.
     */
    public List<Extent> listArchivedExtents() {
        return Extent.subtractExtents(
                ledger.getArchivedExtents(),
                Extent.subtractExtents(
                        storedExtents, evidence.getLatestMembership().archivedExtents()));
    }

    /** Returns the receipts that {@link #createCommand} found for the backup's presumed spend. They must be committed before that command. */
    public List<RecoveredReceipt> listLateReceipts() {
        return lateReceipts;
    }

    /** Returns the confirmed spend that the lost wallet is known to have charged, and for which {@link #createCommand} found no receipts. */
    public long computeMissingMicros() {
        return Math.max(0, evidence.getLatestMembership().confirmedMicros() - baseMicros - foundMicros);
    }

    private void countFoundBid(Receipt receipt) {
        recordedPresumedSpend.countFoundBid(receipt);
        if (receipt.streamId() <= evidence.getLatestMembership().lastId()
                && receipt.sequence() < recordedSequences.getOrDefault(receipt.streamId(), Long.MAX_VALUE)) {
            foundMicros += receipt.priceMicros();
        }
    }

    public RecordedDays getRecordedDays() {
        return days;
    }

    /** Returns how many recorded campaigns were created or edited after the backup. */
    public int getRestoredCampaignCount() {
        return campaigns.getChangedCount();
    }

    /** Returns the ids that {@link #createCommand} gave to the campaigns that only receipts name. */
    public List<String> listLostCampaignIds() {
        return placeholders.stream().map(change -> change.definition().id()).toList();
    }

    private void addSettlements() {
        settlements.getStreams().forEach(stream -> streams.put(stream.streamId(), stream));
        for (RecoveredReceipt recovered : settlements.listNewReceipts()) {
            Receipt receipt = recovered.receipt();
            campaignCountsByLease.merge(settlements.findLeaseId(receipt), receipt.campaignIndex() + 1, Math::max);
            if (recovered.kind() == Kind.CONFIRMED && !isChargedInBackup(receipt)) {
                countFoundBid(receipt);
                totals.addReceipt(Kind.CONFIRMED, receipt);
            }
        }
    }

    private boolean isChargedInBackup(Receipt receipt) {
        return receipt.sequence() < chargedSequences.getOrDefault(receipt.streamId(), 0L);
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
            if (isChargedInBackup(receipt)
                    || settlements.isDecided(receipt, logged.delivery() == LoggedReceipt.Delivery.SENT)) {
                return;
            }
            Part lastPart = Objects.requireNonNull(partsByLease.get(leaseId)).getLast();
            extendStream(
                    receipt.streamId(),
                    receipt.sequence() + 1,
                    leaseId,
                    lastPart.extent().lastPosition());
            campaignCountsByLease.merge(leaseId, receipt.campaignIndex() + 1, Math::max);
            if (logged.delivery() != LoggedReceipt.Delivery.VOID) {
                countFoundBid(receipt);
            }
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
}
