package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.EventListener;
import com.saltmarsh.protocol.ledger.Accounts.Field;
import com.saltmarsh.protocol.ledger.CommandResult.Applied;
import com.saltmarsh.protocol.ledger.CommandResult.Opened;
import com.saltmarsh.protocol.ledger.CommandResult.Reason;
import com.saltmarsh.protocol.ledger.CommandResult.Refused;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.LeaseState;
import com.saltmarsh.protocol.model.LedgerTime;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.PagedList;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.TokenTable;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The wallet's deterministic state machine. Its state depends only on the commands applied to it. */
public final class Ledger {

    private static final List<LeaseState> OPEN = List.of(LeaseState.OPEN);
    private static final List<LeaseState> RECOVERING = List.of(LeaseState.FENCED, LeaseState.IN_DOUBT);
    private static final List<LeaseState> ANY_STATE = List.of(LeaseState.values());

    private final CampaignTable campaigns;
    private final LegacyWriteOrder writeOrder;
    private final LeaseTable leases;
    private final PagedList<RecoveredReceipt> recoveredReceipts;
    private final NodeTable nodes;
    private final Topology topology;
    private final AdjustmentIds adjustmentIds;
    private final Escrow escrow;
    private final ReportValidator validator;
    private final ReportRules reportRules;
    private final RecoveryRules recoveryRules;
    private final TokenRules tokenRules;
    private final PruneRules pruneRules;
    private final LateReceiptRules lateReceiptRules;
    private final DailySpendRules dailySpendRules;
    private final RestoreRules restoreRules;
    private final TimeRules timeRules;
    private final LegacyTimeRules legacyTimeRules;
    private ArchiveIndex archiveIndex;

    private long appliedIndex;

    /** Creates a ledger that reports to nobody. */
    public Ledger(LedgerSnapshot snapshot) {
        this(snapshot, (_, _) -> {}, _ -> {});
    }

    /** Creates a ledger that gives {@code campaignListener} each campaign that is edited or gets money back. */
    public Ledger(LedgerSnapshot snapshot, EventListener listener, IntConsumer campaignListener) {
        appliedIndex = snapshot.appliedIndex();
        campaigns = new CampaignTable(
                snapshot.campaigns(), snapshot.leases().restoreId(), campaignListener, this::isRevisionConfirmed);
        writeOrder = new LegacyWriteOrder(snapshot.writes(), campaigns, this::getTokens);
        recoveredReceipts = PagedList.copyOf(snapshot.recoveredReceipts());
        adjustmentIds = new AdjustmentIds(snapshot.nextAdjustmentId(), recoveredReceipts);
        escrow = new Escrow(campaigns.getAccounts(), recoveredReceipts, adjustmentIds, campaignListener);
        leases = new LeaseTable(snapshot.leases(), escrow, listener);
        validator = new ReportValidator(campaigns, leases, escrow);
        reportRules = new ReportRules(campaigns, leases, escrow);
        recoveryRules = new RecoveryRules(leases, escrow, listener);
        tokenRules = new TokenRules(snapshot.tokens());
        pruneRules = new PruneRules(snapshot.prunedReceipts(), recoveredReceipts);
        lateReceiptRules = new LateReceiptRules(campaigns, leases, pruneRules, recoveredReceipts, adjustmentIds);
        dailySpendRules = new DailySpendRules(snapshot.dailySpend(), snapshot.leaderEpochDay());
        archiveIndex = snapshot.archiveIndex();
        timeRules = new TimeRules(snapshot.time(), leases);
        legacyTimeRules = new LegacyTimeRules(snapshot.maxAsOfMillis());
        topology = new Topology(snapshot.topology(), leases);
        nodes = new NodeTable(snapshot.nodes(), snapshot.clusterHistory());
        restoreRules = new RestoreRules(
                snapshot.pendingRestore(), campaigns, leases, escrow, nodes, dailySpendRules.advertiserRules);
    }

    /** Applies a committed log entry of the current format version. */
    public CommandResult applyCommand(long index, long term, Command command) {
        return applyCommand(index, term, LedgerSnapshot.FORMAT_VERSION, command);
    }

    /**
     * Applies a committed log entry. An entry of an earlier {@code formatVersion} must have the effect that it had in the
     * release that wrote it, so a rule that changes takes the version as a parameter.
     */
    public CommandResult applyCommand(long index, long term, int formatVersion, Command command) {
        if (formatVersion >= 4) {
            dailySpendRules.inheritFinalDays(this);
        }
        long auditVersion = campaigns.getAuditLog().getLastVersion();
        CommandResult result = dispatchCommand(index, term, formatVersion, command);
        if (formatVersion >= 4) {
            topology.onApplied(index, command, result);
        }
        if (formatVersion >= 3
                && campaigns.getAuditLog().getLastVersion() > auditVersion
                && !(command.unwrapCommand() instanceof AdminCommand.FinishRestore)
                && !(command.unwrapCommand() instanceof AdminCommand.RestoreCampaigns)) {
            dailySpendRules.advertiserRules.recordChanges(this, auditVersion, formatVersion);
        }
        return result;
    }

    private CommandResult dispatchCommand(long index, long term, int formatVersion, Command command) {
        appliedIndex = index;
        if (formatVersion >= 4) {
            adjustmentIds.startCounter();
        }
        if (formatVersion >= 3) {
            escrow.lostGrantLimiter.startEntry(term, leases.getLeases(), campaigns.size());
        } else {
            nodes.markHistoryIncomplete();
        }
        // The leader has checked the report too, but without the entries that were uncommitted then.
        Refused invalid = formatVersion >= 2 ? validator.checkCommand(command) : null;
        if (invalid != null) {
            return invalid;
        }
        return switch (command) {
            case LeaderCommand.ApplyReport(var report, var refills) ->
                applyToLease(report.leaseId(), ANY_STATE, lease -> {
                    Supplier<CommandResult> rule = () -> reportRules.applyReport(lease, report, refills);
                    return formatVersion >= 4
                            ? timeRules.applyReport(lease, report.progress(), rule)
                            : legacyTimeRules.updateLeaseTime(lease, formatVersion, rule);
                });
            case LeaderCommand.AdvanceTime(var stamp) -> timeRules.advanceTime(stamp);
            case AdminCommand.CorrectTime correction -> timeRules.correctTime(correction);
            case LeaderCommand.RecordGrants grants ->
                applyToLease(grants.leaseId(), OPEN, lease -> reportRules.recordGrants(lease, grants));
            case LeaderCommand.RecordPending(long leaseId, var receipts) ->
                applyToLease(leaseId, OPEN, lease -> reportRules.recordPending(lease, receipts));
            case LeaderCommand.OpenLease open -> openLease(open, term, formatVersion);
            case LeaderCommand.SetAllowances(var allowances) ->
                campaigns.getAccounts().setAllowances(allowances);
            case LeaderCommand.MarkExpired(long leaseId) ->
                applyToLease(leaseId, RECOVERING, recoveryRules::markExpired);
            case RetiredCommand.LowerAsOf(long leaseId, long asOfMillis) ->
                applyToLease(leaseId, ANY_STATE, lease -> legacyTimeRules.lowerAsOf(lease, asOfMillis));
            case RetiredCommand.MarkAsOfUnproven _ -> new Applied();
            case LeaderCommand.OpenStream(long leaseId, var bidder) ->
                applyToLease(leaseId, OPEN, lease -> new Opened(leases.openStream(lease, bidder)));
            case LeaderCommand.FenceLease(long leaseId) ->
                applyToLease(leaseId, OPEN, lease -> recoveryRules.fenceLease(lease, term, formatVersion));
            case LeaderCommand.MarkInDoubt(long leaseId) ->
                applyToLease(leaseId, List.of(LeaseState.FENCED), recoveryRules::markInDoubt);
            case LeaderCommand.RecoverStream(var report) -> {
                if (formatVersion >= 2) {
                    lateReceiptRules.recordReceipts(report.receipts(), formatVersion);
                }
                yield recoveryRules.recoverStream(report, formatVersion);
            }
            case LeaderCommand.RecoverFromWitness(var report) -> {
                lateReceiptRules.recordReceipts(report.offers().receipts(), formatVersion);
                yield recoveryRules.recoverFromWitness(report, formatVersion);
            }
            case LeaderCommand.RecoverLog(var report) ->
                applyToLease(
                        report.leaseId(), RECOVERING, lease -> recoveryRules.recoverLog(lease, report, formatVersion));
            case LeaderCommand.ReadBarrier _ -> new Applied();
            case LeaderCommand.LowerBudgets lower -> campaigns.lowerBudgets(lower, formatVersion);
            case RetiredCommand.Conditional write ->
                writeOrder.applyWrite(
                        write, formatVersion, () -> dispatchCommand(index, term, formatVersion, write.command()));
            case RetiredCommand.RecordWrite write -> writeOrder.recordWrite(write);
            case RetiredCommand.OpenWrites open -> writeOrder.openWrites(open);
            case RetiredCommand.DropWrite(long writeId) -> writeOrder.dropWrite(writeId);
            case AdminCommand.DropImport(long importId) -> campaigns.dropStagedImport(importId);
            case AdminCommand.KeepDecreases keep -> campaigns.keepDecreases(keep);
            case AdminCommand.StageCampaigns stage -> campaigns.stageCampaigns(stage);
            case AdminCommand.PutCampaigns put ->
                getPendingRestore().isPending() && formatVersion >= 3
                        ? restoreRules.editCampaigns(put, formatVersion)
                        : campaigns.putCampaigns(put, !getPendingRestore().isPending(), formatVersion);
            case AdminCommand.PruneReceipts prune ->
                formatVersion >= 2 ? pruneReceipts(prune, formatVersion) : pruneRules.pruneReceipts(prune, _ -> {});
            case RetiredCommand.SetLeaderDay(long epochDay) -> {
                legacyTimeRules.raiseMaxAsOf(epochDay * DailyRow.DAY_MILLIS);
                yield dailySpendRules.setLeaderEpochDay(epochDay);
            }
            case AdminCommand.CloseDay(int epochDay) -> dailySpendRules.closeDay(epochDay, getPrunedReceipts());
            case AdminCommand.MarkDaysFinal(int beforeDay) -> dailySpendRules.markDaysFinal(beforeDay);
            case AdminCommand.RestoreDays(var recorded) ->
                getPendingRestore().isPending()
                        ? dailySpendRules.restoreDays(recorded)
                        : new Refused(Reason.WRONG_STATE, "no restore is pending");
            case AdminCommand.StoreDaySegment _ -> dailySpendRules.allocateSegmentId();
            case AdminCommand.CommitRollup rollup -> dailySpendRules.commitRollup(rollup, getPrunedReceipts());
            case AdminCommand.RecordLateReceipts(var receipts) ->
                lateReceiptRules.recordReceipts(receipts, formatVersion);
            case RetiredCommand.StartExport _, RetiredCommand.FinishExport _ -> new Applied();
            case RetiredCommand.RestoreExports restore -> {
                legacyTimeRules.raiseMaxAsOf(restore.maxAsOfMillis());
                yield new Applied();
            }
            case AdminCommand.UpdateArchive update -> updateArchive(update, formatVersion);
            case AdminCommand.RestoreCampaigns restore -> restoreRules.applyRecordedCampaigns(restore, formatVersion);
            case AdminCommand.FinishRestore finish -> restoreRules.finishRestore(finish, formatVersion);
            case AdminCommand.WriteOffLease(long leaseId, long expectedMicros) ->
                applyToLease(
                        leaseId,
                        List.of(LeaseState.IN_DOUBT),
                        lease -> formatVersion >= 2
                                ? writeOffLease(lease, expectedMicros, formatVersion)
                                : recoveryRules.writeOffLease(lease, campaigns.size()));
            case AdminCommand.ConfirmLog(long leaseId) -> applyToLease(leaseId, RECOVERING, recoveryRules::confirmLog);
            case AdminCommand.InitializeTokens(var tokens) -> tokenRules.initializeTokens(tokens);
            case AdminCommand.AddToken add -> tokenRules.addToken(add);
            case AdminCommand.RevokeToken revoke -> tokenRules.revokeToken(revoke);
            case AdminCommand.MergeTokens(var changes) -> tokenRules.mergeTokens(changes, formatVersion);
            case AdminCommand.RegisterNode register -> nodes.registerReplica(register, formatVersion);
            case LeaderCommand.RegisterBidder(var bidder) -> topology.registerNode(bidder, index);
            case LeaderCommand.DeregisterBidder(var bidder) -> topology.deregisterBidder(bidder);
            case LeaderCommand.DeregisterGateway(var name) -> topology.deregisterGateway(name);
            case AdminCommand.ForgetLocation forget -> topology.forgetLocation(forget);
            case AdminCommand.AdmitGateways admit -> nodes.admitGateways(admit);
            case AdminCommand.RemoveNode remove -> removeNode(remove, formatVersion);
        };
    }

    private CommandResult applyToLease(
            long leaseId, List<LeaseState> expectedStates, Function<CellLease, CommandResult> action) {
        CellLease lease = leases.findLease(leaseId);
        if (lease == null) {
            return new Refused(Reason.NOT_FOUND, "lease %d is closed or does not exist".formatted(leaseId));
        }
        if (!expectedStates.contains(lease.state)) {
            return new Refused(
                    Reason.WRONG_STATE,
                    "lease %d has state=%s, expected one of %s".formatted(leaseId, lease.state, expectedStates));
        }
        return action.apply(lease);
    }

    /** Keeps the receipts of the recovery reports that did not suffice to close a stream. */
    private CommandResult writeOffLease(CellLease lease, long expectedMicros, int formatVersion) {
        List<RecoveredReceipt> stagedReceipts = lease.streams.values().stream()
                .flatMap(stream -> Stream.concat(
                        stream.stagedReceipts.listReceipts().stream(), stream.witnesses.listReceipts().stream()))
                .toList();
        CommandResult result = recoveryRules.writeOffExactly(lease, campaigns.size(), expectedMicros);
        if (result instanceof CommandResult.WrittenOff) {
            recoveryRules.storeReportedReceipts(stagedReceipts);
            lateReceiptRules.recordReceipts(stagedReceipts, formatVersion);
        }
        return result;
    }

    private CommandResult updateArchive(AdminCommand.UpdateArchive update, int formatVersion) {
        if (formatVersion >= 3 && update.expectedRemovalCount() != archiveIndex.removalCount()) {
            return new Refused(
                    Reason.WRONG_STATE, "a rescan has changed the archive's index meanwhile; repeat the request");
        }
        archiveIndex = archiveIndex.withUpdate(update, getPrunedReceipts());
        if (formatVersion < 3) {
            // A replica that has this entry in an old snapshot must reach the same state.
            archiveIndex = new ArchiveIndex(archiveIndex.extents(), List.of(), 0);
        }
        return new Applied();
    }

    private CommandResult pruneReceipts(AdminCommand.PruneReceipts command, int formatVersion) {
        int recoveredCount = formatVersion >= 4
                ? PruneRules.countCoveredReceipts(this, command.streams(), command.beforeMillis())
                : lateReceiptRules.listAdjustments().size();
        if (recoveredCount != command.expectedRecoveredCount()) {
            return new Refused(
                    Reason.WRONG_STATE,
                    "nothing was pruned, because receipts of that period were recovered or confirmed during the prune; repeat it");
        }
        return pruneRules.pruneReceipts(command, this::keepDailyTotals);
    }

    private void keepDailyTotals(List<RecoveredReceipt> prunedReceipts) {
        dailySpendRules.coverPrunedReceipts(prunedReceipts, leases, getPrunedReceipts());
    }

    private CommandResult openLease(LeaderCommand.OpenLease command, long term, int formatVersion) {
        NodeInfo gateway = command.terms().gateway();
        Refused duplicate = formatVersion >= 3 ? checkName(gateway) : null;
        if (duplicate != null) {
            return duplicate;
        }
        for (CellLease lease : List.copyOf(leases.getLeases())) {
            if (lease.isOpen() && lease.terms.gateway().name().equals(gateway.name())) {
                recoveryRules.fenceLease(lease, term, formatVersion);
            }
        }
        nodes.putNode(gateway, /* needsAdmission= */ formatVersion >= 3);
        if (getPendingRestore().isPending()) {
            return PendingRestore.REFUSAL;
        }
        if (formatVersion >= 4) {
            long timeMillis = timeRules.limitToCommittedTime(command.timeMillis());
            return new Opened(
                    leases.openLease(command.terms(), timeMillis, getTimeMillis(), /* usesAllowances= */ true));
        }
        if (formatVersion == 3) {
            legacyTimeRules.onLeaseOpened(command.timeMillis());
        }
        return new Opened(leases.openLease(
                command.terms(), command.timeMillis(), legacyTimeRules.getMaxAsOfMillis(), formatVersion >= 2));
    }

    /** Returns what a write-off of {@code lease} would charge now. */
    public long computeWriteOffMicros(CellLease lease) {
        return escrow.sumChargeableMicros(lease, campaigns.size());
    }

    public ReportValidator getValidator() {
        return validator;
    }

    private CommandResult removeNode(AdminCommand.RemoveNode command, int formatVersion) {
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
        if (command.keepsLastGateway() && !getPendingRestore().isPending() && nodes.isLastOfSeveralGateways(name)) {
            return new Refused(
                    Reason.WRONG_STATE,
                    "%s is the last gateway, and its disk would tell a restore that no later one has bid. Start it and its successor first, or erase its data directory and set confirm_erased (--confirm-erased)"
                            .formatted(name));
        }
        // A pending restore compares its backup's history with the stored memberships.
        return nodes.removeNode(name, formatVersion >= 3 && !getPendingRestore().isPending())
                ? new Applied()
                : new Refused(Reason.NOT_FOUND, "node %s is not registered".formatted(name));
    }

    public long getAppliedIndex() {
        return appliedIndex;
    }

    public CampaignTable getCampaigns() {
        return campaigns;
    }

    public Topology getTopology() {
        return topology;
    }

    public LeaseTable getLeaseTable() {
        return leases;
    }

    /** Returns the wallet replicas and every gateway that has had a lease, by name. All of them store receipts. */
    public Collection<NodeInfo> getNodes() {
        return nodes.getNodes();
    }

    public @Nullable NodeInfo findNode(String name) {
        return nodes.findNode(name);
    }

    /** Refuses {@code node} if its name is registered for another role. */
    public @Nullable Refused checkName(NodeInfo node) {
        return nodes.checkName(node);
    }

    public ClusterHistory getClusterHistory() {
        return nodes.getHistory();
    }

    public List<RecoveredReceipt> getRecoveredReceipts() {
        return Collections.unmodifiableList(recoveredReceipts);
    }

    public LateReceiptRules getLateReceiptRules() {
        return lateReceiptRules;
    }

    public DailySpend getDailySpend() {
        return dailySpendRules.getDailySpend(getPrunedReceipts());
    }

    public List<Extent> getArchivedExtents() {
        return archiveIndex.extents();
    }

    long getLeaderEpochDay() {
        return dailySpendRules.getLeaderEpochDay();
    }

    public ArchiveIndex getArchiveIndex() {
        return archiveIndex;
    }

    /** Returns the committed ledger time. It is {@link LedgerTime#UNKNOWN} until a leader of format version 4 has stamped it. */
    public LedgerTime getTime() {
        return timeRules.getTime();
    }

    public long getTimeMillis() {
        return getTime().millis();
    }

    /** Removes from {@code extents} the opening record of each lease that is not closed, which its recovery needs. */
    public List<Extent> excludeOpeningRecords(List<Extent> extents) {
        return Extent.subtractExtents(
                extents,
                leases.getLeases().stream()
                        .map(lease -> new Extent(lease.id, 1, 1))
                        .toList());
    }

    public TokenTable getTokens() {
        return tokenRules.getTokens();
    }

    public PrunedReceipts getPrunedReceipts() {
        return pruneRules.getPrunedReceipts();
    }

    public PendingRestore getPendingRestore() {
        return restoreRules.getPendingRestore();
    }

    /** Returns a campaign's balance. {@code readStartMillis} is the time just before the read barrier began. */
    public SpendReport getSpendReport(int campaignIndex, long readStartMillis) {
        return getSpendReport(campaignIndex, readStartMillis, Map.of());
    }

    /**
     * Whatever the timestamps, the report is stale during a restore, and if an overdue lease could hold the campaign's money.
     *
     * @param overdueLeases by lease id, the time until which an overdue lease is known to have reported
     */
    public SpendReport getSpendReport(int campaignIndex, long readStartMillis, Map<Long, Long> overdueLeases) {
        boolean isOverdue = getPendingRestore().isPending();
        long asOfMillis = timeRules.limitToCommittedTime(readStartMillis);
        if (isOverdue) {
            // A backup's time that follows the read came from a clock that was ahead, and proves nothing.
            long backupMillis = getPendingRestore().asOfMillis();
            asOfMillis = backupMillis > readStartMillis ? 0 : backupMillis;
        }
        for (CellLease lease : leases.getLeases()) {
            long leaseMillis = lease.progress.asOfMillis();
            Long overdueMillis = overdueLeases.isEmpty() ? null : overdueLeases.get(lease.getId());
            if (overdueMillis != null && lease.couldHoldMoney(campaignIndex, campaigns.getAccounts())) {
                isOverdue = true;
                leaseMillis = Math.min(leaseMillis, overdueMillis);
            }
            if (leaseMillis < asOfMillis && lease.couldHoldMoney(campaignIndex, campaigns.getAccounts())) {
                asOfMillis = leaseMillis;
            }
        }
        Accounts accounts = campaigns.getAccounts();
        long budgetMicros = campaigns.getBudgetInForceMicros(campaignIndex);
        return new SpendReport(
                campaigns.getDefinition(campaignIndex).id(),
                budgetMicros,
                accounts.get(campaignIndex, Field.SPENT),
                accounts.get(campaignIndex, Field.LEASED),
                accounts.get(campaignIndex, Field.IN_DOUBT),
                accounts.getAvailableMicros(campaignIndex) + (budgetMicros - accounts.get(campaignIndex, Field.BUDGET)),
                accounts.get(campaignIndex, Field.PRESUMED),
                asOfMillis,
                isOverdue);
    }

    /** Returns whether the requested budget binds, and every cell that could bid has the latest definition. */
    public boolean isChangeBound(int campaignIndex) {
        return isDefinitionBound(campaignIndex) && campaigns.getAccounts().getPendingDecreaseMicros(campaignIndex) == 0;
    }

    private boolean isRevisionConfirmed(long revision) {
        for (CellLease lease : leases.getLeases()) {
            if (lease.progress.catalogVersion() < revision) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether every cell that could bid has the latest definition. */
    public boolean isDefinitionBound(int campaignIndex) {
        long revision = campaigns.getCatalog().getEntry(campaignIndex).revision();
        // Only a pause makes the ledger refuse the refills and grants that are already appended.
        boolean canLeaseMoney = !campaigns.getDefinition(campaignIndex).isPaused();
        for (CellLease lease : leases.getLeases()) {
            if (lease.progress.catalogVersion() < revision
                    && ((canLeaseMoney && lease.isOpen())
                            || lease.couldHoldMoney(campaignIndex, campaigns.getAccounts()))) {
                return false;
            }
        }
        return true;
    }

    /** Captures the state without copying balances or campaigns, so it does not stall grants. */
    public LedgerSnapshot captureSnapshot() {
        return captureSnapshot(false);
    }

    /**
     * Captures a state that answers queries and cannot be stored. It omits most holdings: a busy ledger would copy all their
     * pages after each query.
     */
    public LedgerSnapshot captureQuerySnapshot() {
        return captureSnapshot(true);
    }

    private LedgerSnapshot captureSnapshot(boolean isForQueries) {
        return new LedgerSnapshot(
                appliedIndex,
                campaigns.captureSnapshot(),
                writeOrder.captureSnapshot(),
                leases.captureSnapshot(isForQueries),
                PagedList.copyOf(recoveredReceipts),
                List.copyOf(getNodes()),
                getPrunedReceipts(),
                dailySpendRules.captureSnapshot(),
                archiveIndex,
                getPendingRestore(),
                getTokens(),
                getClusterHistory(),
                RetiredExports.EMPTY,
                dailySpendRules.getLeaderEpochDay(),
                legacyTimeRules.getMaxAsOfMillis(),
                adjustmentIds.getNextId(),
                topology.captureSnapshot(),
                getTime());
    }
}
