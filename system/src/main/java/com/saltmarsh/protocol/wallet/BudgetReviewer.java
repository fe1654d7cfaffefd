package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.SlicePolicy;
import com.saltmarsh.protocol.ledger.Accounts;
import com.saltmarsh.protocol.ledger.Accounts.Field;
import com.saltmarsh.protocol.ledger.CampaignTable;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.LeaseTable;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.message.CellMessage.CellReport;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.CampaignDefinition;
import java.util.BitSet;
import java.util.LongSummaryStatistics;

/** Keeps each campaign within its cap: sizes refills, recalls slices, announces exhaustion and binds lower budgets. */
final class BudgetReviewer {
    /** A sweep finds ended campaigns, and repeats recalls that were lost with a connection. */
    private static final int SWEEP_CAMPAIGNS_PER_TICK = 512;

    private static final int SPEND_AVERAGE_TICKS = 32;

    private final CampaignTable campaigns;
    private final Accounts accounts;
    private final LeaseTable leases;
    private final Allocator allocator;
    private final CellSessions sessions;
    private final SliceBalances slices;
    private final BitSet scheduled = new BitSet();
    /** Campaigns for which a cell got less than its limit, because other cells hold more than theirs. */
    private final BitSet contended = new BitSet();

    private final BitSet exhausted = new BitSet();
    private final BitSet uncommittedDecreases = new BitSet();
    private int sweepIndex;

    BudgetReviewer(Ledger ledger, Allocator allocator, CellSessions sessions) {
        this.campaigns = ledger.getCampaigns();
        this.accounts = campaigns.getAccounts();
        this.leases = ledger.getLeaseTable();
        this.allocator = allocator;
        this.sessions = sessions;
        this.slices = new SliceBalances(ledger);
        for (int campaignIndex = 0; campaignIndex < campaigns.size(); campaignIndex++) {
            exhausted.set(campaignIndex, allocator.isExhausted(campaignIndex, slices.getTotalMicros(campaignIndex)));
        }
    }

    void scheduleReview(int campaignIndex) {
        scheduled.set(campaignIndex);
    }

    void sendExhaustedCampaigns(CellSession session) {
        session.notice = CellSession.createNotice(true);
        exhausted.stream()
                .forEach(campaignIndex -> session.notice.exhaustionChanges().add(campaignIndex, 1));
        session.sendBudgetNotice();
    }

    /** Reserves the refills that a report requests, and adds the cell's limit for each request to {@code limits}. */
    Amounts reserveRefills(CellSession session, CellLease lease, CellReport report, Amounts limits) {
        long sequence = report.progress().reportSequence();
        if (sequence
                <= Math.max(session.sizedReportSequence, lease.getProgress().reportSequence())) {
            return new Amounts(); // The ledger answers a repeated report with the first one's refills.
        }
        session.sizedReportSequence = sequence;
        report.balances().forEach((campaignIndex, micros) -> {
            slices.setBalance(lease, campaignIndex, micros);
            if (exhausted.get(campaignIndex)) {
                scheduleReview(campaignIndex); // The remainder may now be collected.
            }
        });
        int cellCount = countOpenLeases();
        var refills = new Amounts();
        report.refillRequests().forEach((campaignIndex, requestedMicros) -> {
            long priceMicros = campaigns.getDefinition(campaignIndex).bidPriceMicros();
            long capMicros = getCapMicros(campaignIndex);
            long exemptMicros = session.throttled ? getThrottledLimitMicros(campaignIndex, cellCount) : 0;
            long limitMicros = Math.max(exemptMicros, SlicePolicy.computeCellLimit(capMicros, cellCount, priceMicros));
            long heldMicros = slices.getBalanceMicros(lease, campaignIndex);
            long headroomMicros = Math.max(exemptMicros - heldMicros, capMicros - slices.getTotalMicros(campaignIndex));
            long allowedMicros = Math.min(requestedMicros, limitMicros - heldMicros);
            long grantableMicros = allocator.getGrantableMicros(campaignIndex);
            long refillMicros = Math.min(allowedMicros, Math.min(headroomMicros, grantableMicros));
            if (refillMicros > 0 && heldMicros + refillMicros >= priceMicros) {
                allocator.reserveMoney(refills, campaignIndex, refillMicros);
                slices.setBalance(lease, campaignIndex, heldMicros + refillMicros);
            }
            if (refillMicros < allowedMicros) {
                // A cell repeats its request while it has a limit, so it keeps one only if a recall can free its share.
                if (grantableMicros < allowedMicros || capMicros < cellCount * priceMicros) {
                    limitMicros = Math.clamp(heldMicros + Math.max(0, refillMicros), 0, limitMicros);
                }
                contended.set(campaignIndex);
                scheduleReview(campaignIndex);
            }
            limits.add(campaignIndex, limitMicros);
        });
        if (session.advanceRequest != null) {
            report.ranges()
                    .forEach(range -> range.sliceSpend().forEach((_, micros) -> session.recentSpendMicros += micros));
            reserveAdvances(session, lease, session.advanceRequest.targets(), refills);
        }
        return refills;
    }

    private void reserveAdvances(CellSession session, CellLease lease, Amounts targets, Amounts refills) {
        LongSummaryStatistics throttledSpend = sessions.getAll().stream()
                .filter(other -> other.throttled && sessions.findGrantableLease(other) != null)
                .mapToLong(other -> other.recentSpendMicros + 1)
                .summaryStatistics();
        double throttledShare = (double) throttledSpend.getCount() / countOpenLeases();
        double spendShare = (session.recentSpendMicros + 1.0) / throttledSpend.getSum();
        targets.forEach((campaignIndex, targetMicros) -> {
            long limitMicros = SlicePolicy.computeAdvanceLimit(
                    getRemainingMicros(campaignIndex),
                    throttledShare,
                    spendShare,
                    campaigns.getDefinition(campaignIndex).maxPriceMicros());
            reserveAdvance(lease, campaignIndex, Math.min(targetMicros, limitMicros), refills);
        });
    }

    private void reserveAdvance(CellLease lease, int campaignIndex, long limitMicros, Amounts refills) {
        if (exhausted.get(campaignIndex) || !allocator.isActive(campaignIndex)) {
            return;
        }
        CampaignDefinition definition = campaigns.getDefinition(campaignIndex);
        long heldMicros = slices.getBalanceMicros(lease, campaignIndex);
        long balanceMicros = Math.min(limitMicros, heldMicros + allocator.getGrantableMicros(campaignIndex));
        if (balanceMicros > definition.maxPriceMicros()) {
            balanceMicros =
                    Math.max(definition.maxPriceMicros(), balanceMicros - balanceMicros % definition.bidPriceMicros());
        }
        // A limit of one price is that of the missed offer, which a smaller balance could not fund.
        long minBalanceMicros = limitMicros <= definition.maxPriceMicros() ? limitMicros : definition.bidPriceMicros();
        if (balanceMicros > heldMicros && balanceMicros >= minBalanceMicros) {
            allocator.reserveMoney(refills, campaignIndex, balanceMicros - heldMicros);
            slices.setBalance(lease, campaignIndex, balanceMicros);
            updateExhaustion(campaignIndex);
        }
    }

    void reviewCampaigns() {
        slices.removeEndedLeases();
        sessions.getAll()
                .forEach(session -> session.recentSpendMicros -= session.recentSpendMicros / SPEND_AVERAGE_TICKS);
        int sweepEnd = Math.min(sweepIndex + SWEEP_CAMPAIGNS_PER_TICK, campaigns.size());
        scheduled.set(sweepIndex, sweepEnd);
        sweepIndex = sweepEnd == campaigns.size() ? 0 : sweepEnd;

        int cellCount = countOpenLeases();
        var decreases = new Amounts();
        for (int index = scheduled.nextSetBit(0); index >= 0; index = scheduled.nextSetBit(index + 1)) {
            updateExhaustion(index);
            recallExcess(index, cellCount);
            reserveDecrease(index, decreases);
        }
        scheduled.clear();
        contended.clear();
        if (!decreases.isEmpty()) {
            allocator.appendDecreases(
                    decreases,
                    () -> decreases.forEach((campaignIndex, _) -> uncommittedDecreases.clear(campaignIndex)));
        }
    }

    /** A cell returns all that it holds of an exhausted campaign, which may end the exhaustion. */
    void updateExhaustion(int campaignIndex) {
        boolean isExhausted = allocator.isExhausted(campaignIndex, slices.getTotalMicros(campaignIndex))
                || isCollectingRemainder(campaignIndex);
        if (isExhausted != exhausted.get(campaignIndex)) {
            exhausted.set(campaignIndex, isExhausted);
            sessions.getAll()
                    .forEach(session -> session.notice.exhaustionChanges().add(campaignIndex, isExhausted ? 1 : 0));
        }
    }

    /**
     * The last 5% is offered again only when every cell has returned its part. Otherwise each return would revive the
     * campaign for one bid, and such campaigns would fill the runner-up lists in a cascade.
     */
    private boolean isCollectingRemainder(int campaignIndex) {
        return exhausted.get(campaignIndex)
                && slices.getTotalMicros(campaignIndex) > 0
                && accounts.getAvailableMicros(campaignIndex)
                        < SlicePolicy.computeStallThreshold(accounts.get(campaignIndex, Field.REQUESTED_BUDGET));
    }

    private long getCapMicros(int campaignIndex) {
        return exhausted.get(campaignIndex)
                ? 0
                : allocator.getCapMicros(campaignIndex, slices.getTotalMicros(campaignIndex));
    }

    private void recallExcess(int campaignIndex, int cellCount) {
        long capMicros = getCapMicros(campaignIndex);
        if (slices.getTotalMicros(campaignIndex) <= capMicros && !contended.get(campaignIndex)) {
            return;
        }
        long priceMicros = campaigns.getDefinition(campaignIndex).bidPriceMicros();
        long limitMicros = SlicePolicy.computeCellLimit(capMicros, cellCount, priceMicros);
        long throttledLimitMicros = Math.max(limitMicros, getThrottledLimitMicros(campaignIndex, cellCount));
        // Throttled cells come first. The other cells that come after the cap is used up keep nothing.
        long unassignedMicros = capMicros;
        for (CellSession session : sessions.getAll()) {
            if (session.throttled) {
                unassignedMicros -= Math.min(
                        limitMicros, recallSlice(session, campaignIndex, throttledLimitMicros, Long.MAX_VALUE));
            }
        }
        for (CellSession session : sessions.getAll()) {
            if (!session.throttled) {
                unassignedMicros -= recallSlice(session, campaignIndex, limitMicros, unassignedMicros);
            }
        }
    }

    /** Recalls a slice down to {@code limitMicros}, or to 0 if that exceeds {@code unassignedMicros}. Returns the rest. */
    private long recallSlice(CellSession session, int campaignIndex, long limitMicros, long unassignedMicros) {
        CellLease lease = sessions.findGrantableLease(session);
        long heldMicros = lease == null ? 0 : slices.getBalanceMicros(lease, campaignIndex);
        long keptMicros = Math.min(heldMicros, limitMicros) <= unassignedMicros ? limitMicros : 0;
        if (heldMicros > keptMicros) {
            session.notice.recalls().add(campaignIndex, keptMicros);
        }
        return Math.min(heldMicros, keptMicros);
    }

    private long getThrottledLimitMicros(int campaignIndex, int cellCount) {
        return getCapMicros(campaignIndex) == 0
                ? 0
                : SlicePolicy.computeThrottledLimit(
                        getRemainingMicros(campaignIndex),
                        cellCount,
                        campaigns.getDefinition(campaignIndex).bidPriceMicros());
    }

    private long getRemainingMicros(int campaignIndex) {
        return allocator.getRemainingMicros(campaignIndex, slices.getTotalMicros(campaignIndex));
    }

    private void reserveDecrease(int campaignIndex, Amounts decreases) {
        long pendingMicros = accounts.getPendingDecreaseMicros(campaignIndex);
        if (pendingMicros == 0 || uncommittedDecreases.get(campaignIndex)) {
            return;
        }
        long decreaseMicros = Math.min(pendingMicros, allocator.getUnreservedMicros(campaignIndex));
        if (decreaseMicros > 0
                || accounts.get(campaignIndex, Field.SPENT) == accounts.get(campaignIndex, Field.BUDGET)) {
            allocator.reserveMoney(decreases, campaignIndex, decreaseMicros);
            uncommittedDecreases.set(campaignIndex);
        }
    }

    private int countOpenLeases() {
        return (int) leases.getLeases().stream().filter(CellLease::isOpen).count();
    }
}
