package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.EventListener;
import com.saltmarsh.protocol.ledger.Accounts.Field;
import com.saltmarsh.protocol.ledger.CommandResult.Opened;
import com.saltmarsh.protocol.ledger.CommandResult.Reason;
import com.saltmarsh.protocol.ledger.CommandResult.Refused;
import com.saltmarsh.protocol.message.BidderMessage.RecoveryReport;
import com.saltmarsh.protocol.message.CellMessage.CellReport;
import com.saltmarsh.protocol.message.CellMessage.LogReport;
import com.saltmarsh.protocol.message.WitnessMessage.WitnessReport;
import com.saltmarsh.protocol.model.LeaseState;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.PagedList;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The part of the {@link Ledger} that holds money: campaigns' accounts, cell leases, the receipts of recoveries, and the time
 * that they depend on. It does not refer to the {@link ControlLedger}, so no report or grant reads administrative state.
 */
final class EscrowLedger {
    private static final List<LeaseState> OPEN = List.of(LeaseState.OPEN);
    private static final List<LeaseState> RECOVERING = List.of(LeaseState.FENCED, LeaseState.IN_DOUBT);
    private static final List<LeaseState> ANY_STATE = List.of(LeaseState.values());

    final CampaignTable campaigns;
    final LeaseTable leases;
    final PagedList<RecoveredReceipt> recoveredReceipts;
    final AdjustmentIds adjustmentIds;
    final Escrow escrow;
    final ReportValidator validator;
    final StandingSliceRules standingSliceRules;
    final PruneRules pruneRules;
    final LateReceiptRules lateReceiptRules;
    final TimeRules timeRules;
    final LegacyTimeRules legacyTimeRules;
    private final LeaseOrder leaseOrder;
    private final ReportRules reportRules;
    private final RecoveryRules recoveryRules;

    EscrowLedger(LedgerSnapshot snapshot, EventListener listener, IntConsumer campaignListener) {
        campaigns = new CampaignTable(
                snapshot.campaigns(), snapshot.leases().restoreId(), campaignListener, this::isRevisionConfirmed);
        recoveredReceipts = PagedList.copyOf(snapshot.recoveredReceipts());
        adjustmentIds = new AdjustmentIds(snapshot.nextAdjustmentId(), recoveredReceipts);
        escrow = new Escrow(campaigns, recoveredReceipts, adjustmentIds, campaignListener);
        leases = new LeaseTable(snapshot.leases(), escrow, listener);
        leaseOrder = new LeaseOrder(leases);
        validator = new ReportValidator(campaigns, leases, escrow);
        standingSliceRules = new StandingSliceRules(campaigns, leases, escrow);
        reportRules = new ReportRules(campaigns, leases, escrow, standingSliceRules);
        recoveryRules = new RecoveryRules(leases, escrow, listener);
        pruneRules = new PruneRules(snapshot.prunedReceipts(), recoveredReceipts);
        lateReceiptRules = new LateReceiptRules(campaigns, leases, pruneRules, recoveredReceipts, adjustmentIds);
        timeRules = new TimeRules(snapshot.time(), leases, campaigns);
        legacyTimeRules = new LegacyTimeRules(snapshot.maxAsOfMillis());
    }

    /** Precedes each entry. */
    void startEntry(long term, int formatVersion) {
        leaseOrder.invalidateSummaries();
        if (formatVersion >= 4) {
            adjustmentIds.startCounter();
        }
        if (formatVersion >= 3) {
            escrow.lostGrantLimiter.startEntry(term, leases.getLeases(), campaigns.size());
        }
    }

    CommandResult applyReport(LeaderCommand.ApplyReport command, int formatVersion) {
        CellReport report = command.report();
        return applyToLease(report.leaseId(), ANY_STATE, lease -> {
            campaigns.getAccounts().getSchedules().startCharges(report.latestReceiptMillis(), campaigns.size());
            Supplier<CommandResult> rule = () -> reportRules.applyReport(lease, report, command.refills());
            return formatVersion >= 4
                    ? timeRules.applyReport(lease, report.progress(), rule)
                    : legacyTimeRules.updateLeaseTime(lease, formatVersion, rule);
        });
    }

    CommandResult recordGrants(LeaderCommand.RecordGrants grants) {
        return applyToLease(grants.leaseId(), OPEN, lease -> reportRules.recordGrants(lease, grants));
    }

    CommandResult delegateGrants(long leaseId, long term) {
        return applyToLease(leaseId, OPEN, lease -> {
            lease.isDelegated |= lease.grantTerm == term;
            return new CommandResult.Applied();
        });
    }

    CommandResult recordPending(LeaderCommand.RecordPending pending) {
        return applyToLease(pending.leaseId(), OPEN, lease -> reportRules.recordPending(lease, pending.receipts()));
    }

    CommandResult openLease(LeaderCommand.OpenLease command, int formatVersion) {
        if (formatVersion >= 4) {
            long timeMillis = timeRules.limitToCommittedTime(command.timeMillis());
            return new Opened(leases.openLease(
                    command.terms(), timeMillis, timeRules.getTime().millis(), /* usesAllowances= */ true));
        }
        if (formatVersion == 3) {
            legacyTimeRules.onLeaseOpened(command.timeMillis());
        }
        return new Opened(leases.openLease(
                command.terms(), command.timeMillis(), legacyTimeRules.getMaxAsOfMillis(), formatVersion >= 2));
    }

    CommandResult lowerBudgets(LeaderCommand.LowerBudgets command, int formatVersion) {
        CommandResult result = campaigns.lowerBudgets(command, formatVersion);
        if (formatVersion >= 4) {
            // Otherwise money that returns later would raise the charge of a write-off.
            command.decreases().forEach((campaignIndex, _) -> escrow.lostGrantLimiter.lowerLimits(campaignIndex));
        }
        return result;
    }

    CommandResult openStream(long leaseId, NodeInfo bidder) {
        return applyToLease(leaseId, OPEN, lease -> new Opened(leases.openStream(lease, bidder)));
    }

    CommandResult fenceLease(long leaseId, long term, int formatVersion) {
        return applyToLease(leaseId, OPEN, lease -> recoveryRules.fenceLease(lease, term, formatVersion));
    }

    void fenceLeasesOf(String gatewayName, long term, int formatVersion) {
        for (CellLease lease : List.copyOf(leases.getLeases())) {
            if (lease.isOpen() && lease.terms.gateway().name().equals(gatewayName)) {
                recoveryRules.fenceLease(lease, term, formatVersion);
            }
        }
    }

    CommandResult markInDoubt(long leaseId) {
        return applyToLease(leaseId, List.of(LeaseState.FENCED), recoveryRules::markInDoubt);
    }

    CommandResult markExpired(long leaseId) {
        return applyToLease(leaseId, RECOVERING, recoveryRules::markExpired);
    }

    CommandResult confirmLog(long leaseId) {
        return applyToLease(leaseId, RECOVERING, recoveryRules::confirmLog);
    }

    CommandResult lowerAsOf(long leaseId, long asOfMillis) {
        return applyToLease(leaseId, ANY_STATE, lease -> legacyTimeRules.lowerAsOf(lease, asOfMillis));
    }

    CommandResult recoverStream(RecoveryReport report, int formatVersion) {
        if (formatVersion >= 2) {
            lateReceiptRules.recordReceipts(report.receipts(), formatVersion);
        }
        return recoveryRules.recoverStream(report, formatVersion);
    }

    CommandResult recoverFromWitness(WitnessReport report, int formatVersion) {
        lateReceiptRules.recordReceipts(report.offers().receipts(), formatVersion);
        return recoveryRules.recoverFromWitness(report, formatVersion);
    }

    CommandResult recoverLog(LogReport report, int formatVersion) {
        return applyToLease(
                report.leaseId(), RECOVERING, lease -> recoveryRules.recoverLog(lease, report, formatVersion));
    }

    CommandResult writeOffLease(AdminCommand.WriteOffLease command, int formatVersion) {
        return applyToLease(
                command.leaseId(),
                List.of(LeaseState.IN_DOUBT),
                lease -> formatVersion >= 2
                        ? writeOffExactly(lease, command.expectedMicros(), formatVersion)
                        : recoveryRules.writeOffLease(lease, campaigns.size()));
    }

    /** Keeps the receipts of the recovery reports that did not suffice to close a stream. */
    private CommandResult writeOffExactly(CellLease lease, long expectedMicros, int formatVersion) {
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

    SpendReport getSpendReport(
            int campaignIndex, long readStartMillis, Map<Long, Long> overdueLeases, PendingRestore restore) {
        boolean isOverdue = restore.isPending();
        long asOfMillis = timeRules.limitToCommittedTime(readStartMillis);
        if (isOverdue) {
            // A backup's time that follows the read came from a clock that was ahead, and proves nothing.
            long backupMillis = restore.asOfMillis();
            asOfMillis = backupMillis > readStartMillis ? 0 : backupMillis;
        }
        Accounts accounts = campaigns.getAccounts();
        for (Map.Entry<Long, Long> overdue : overdueLeases.entrySet()) {
            CellLease lease = leases.findLease(overdue.getKey());
            if (lease != null && lease.couldHoldMoney(campaignIndex, accounts)) {
                isOverdue = true;
                asOfMillis = Math.min(asOfMillis, overdue.getValue());
            }
        }
        for (CellLease lease : leaseOrder.listByAsOf()) {
            if (lease.progress.asOfMillis() >= asOfMillis || lease.couldHoldMoney(campaignIndex, accounts)) {
                asOfMillis = Math.min(asOfMillis, lease.progress.asOfMillis());
                break;
            }
        }
        long budgetMicros = campaigns.getBudgetInForceMicros(campaignIndex);
        PacingStatus pacing = accounts.getPacingStatus(campaignIndex, 0);
        return new SpendReport(
                campaigns.getDefinition(campaignIndex).id(),
                budgetMicros,
                accounts.get(campaignIndex, Field.SPENT),
                accounts.get(campaignIndex, Field.LEASED),
                accounts.get(campaignIndex, Field.IN_DOUBT),
                accounts.getUnleasedMicros(campaignIndex) + (budgetMicros - accounts.get(campaignIndex, Field.BUDGET)),
                accounts.get(campaignIndex, Field.PRESUMED),
                asOfMillis,
                isOverdue,
                pacing.todaySpentMicros(),
                pacing.expectedSpentMicros());
    }

    /** Returns whether every cell that could bid has the latest definition. */
    boolean isDefinitionBound(int campaignIndex) {
        long revision = campaigns.getCatalog().getEntry(campaignIndex).revision();
        if (isRevisionConfirmed(revision)) {
            return true;
        }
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

    private boolean isRevisionConfirmed(long revision) {
        return revision <= leaseOrder.getMinCatalogVersion();
    }
}
