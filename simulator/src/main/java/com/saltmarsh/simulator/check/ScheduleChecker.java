package com.saltmarsh.simulator.check;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Pacing;
import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.ledger.Accounts;
import com.saltmarsh.protocol.ledger.Accounts.Field;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.ZoneDay;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.wallet.Calendar;
import com.saltmarsh.simulator.cluster.CheckFailure;
import com.saltmarsh.simulator.cluster.ClusterObserver;
import com.saltmarsh.simulator.cluster.GatewayProcess;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * Checks the bids that gateways really sent against the daily budget and the even schedule. It takes a bid's day from its receipt
 * and the calendar, and the limits from the campaign's definition, so it shares no arithmetic with the ledger.
 */
public final class ScheduleChecker implements ClusterObserver {
    /** The true history of one campaign. */
    private static final class History {
        final List<Receipt> bids = new ArrayList<>();

        /** The last day of each former zone, which a change of zone must not reopen. */
        final List<Calendar.Day> formerDays = new ArrayList<>();

        long sentMicros;
        long version;
        Pacing pacing = Pacing.DEFAULT;
        long editMillis;
        long editInDoubtMicros;
        boolean isAcknowledged;
        long acknowledgedSpentMicros;

        /** The line of a day that starts at or before this time is not checked. */
        long uncheckedUntilMillis;

        /** The sum of all increases of the money in doubt. */
        long doubtedMicros;

        long lastInDoubtMicros;

        /** The highest daily budget since the last acknowledged edit, and the highest ever. */
        long dailyLimitMicros;

        long peakDailyLimitMicros;

        /** Earlier bids belong to an earlier day of a former zone. */
        long zoneStartMillis;

        long lastSpentMicros;
        long lastCeilingMicros;
    }

    private final Ledger ledger;
    private final Accounts accounts;
    private final Calendar calendar;
    private final List<History> histories = new ArrayList<>();
    private long fullDayCount;

    public ScheduleChecker(SimulatedCluster cluster, Calendar calendar) {
        this.ledger = cluster.getLedger();
        this.accounts = ledger.getCampaigns().getAccounts();
        this.calendar = calendar;
    }

    /** Returns the number of bids that left less than their price of a daily budget. */
    public long getFullDayCount() {
        return fullDayCount;
    }

    @Override
    public void onCommit(Command command, CommandResult result) {
        boolean isCorrected = command instanceof AdminCommand.CorrectTime && result instanceof CommandResult.Applied;
        for (int index = 0; index < ledger.getCampaigns().size(); index++) {
            if (index == histories.size()) {
                histories.add(new History());
            }
            History history = histories.get(index);
            if (isCorrected || history.version != accounts.get(index, Field.VERSION)) {
                recordEdit(index, history);
            }
            // A charge can end a pending decrease, and then precedes its acknowledgement.
            checkLedger(index, history, command);
            if (!history.isAcknowledged && accounts.getPendingDecreaseMicros(index) == 0) {
                history.isAcknowledged = true;
                // After a correction, earlier bids are dated in the future.
                history.uncheckedUntilMillis =
                        history.bids.stream().mapToLong(Receipt::timeMillis).reduce(ledger.getTimeMillis(), Math::max);
                history.acknowledgedSpentMicros = accounts.get(index, Field.SPENT);
                history.dailyLimitMicros = getDailyLimit(history.pacing);
            }
        }
    }

    private void recordEdit(int index, History history) {
        Pacing pacing = ledger.getCampaigns().getCampaign(index).pacing();
        if (history.version != 0 && !pacing.timeZone().equals(history.pacing.timeZone())) {
            for (ZoneDay day : accounts.getSchedules().getZoneDays()) {
                if (day.zoneName().equals(history.pacing.timeZone()) && day.isKnown()) {
                    history.zoneStartMillis = Math.max(history.zoneStartMillis, day.startMillis());
                    if (history.pacing.hasDailyBudget()) {
                        history.formerDays.add(new Calendar.Day(history.zoneStartMillis, day.endMillis()));
                    }
                }
            }
        }
        history.version = accounts.get(index, Field.VERSION);
        history.pacing = pacing;
        history.editMillis = ledger.getTimeMillis();
        history.editInDoubtMicros = accounts.get(index, Field.IN_DOUBT);
        history.isAcknowledged = false;
        history.dailyLimitMicros = Math.max(history.dailyLimitMicros, getDailyLimit(pacing));
        history.peakDailyLimitMicros = Math.max(history.peakDailyLimitMicros, history.dailyLimitMicros);
    }

    private static long getDailyLimit(Pacing pacing) {
        return pacing.hasDailyBudget() ? pacing.dailyBudgetMicros() : Long.MAX_VALUE;
    }

    private void checkLedger(int index, History history, Command command) {
        long spentMicros = accounts.get(index, Field.SPENT);
        long todayMicros = accounts.getPacingStatus(index, 0).todaySpentMicros();
        // This covers presumed spend, which has no bid.
        if (spentMicros > history.lastSpentMicros && todayMicros > history.dailyLimitMicros) {
            throw new CheckFailure(
                    "daily budget: campaignIndex=%d has todaySpentMicros=%d above dailyLimitMicros=%d",
                    index, todayMicros, history.dailyLimitMicros);
        }
        history.lastSpentMicros = spentMicros;
        long inDoubtMicros = accounts.get(index, Field.IN_DOUBT);
        history.doubtedMicros += Math.max(0, inDoubtMicros - history.lastInDoubtMicros);
        history.lastInDoubtMicros = inDoubtMicros;
        long ceilingMicros = accounts.get(index, Field.BUDGET) - accounts.getUnreleasedMicros(index);
        if (ceilingMicros < history.lastCeilingMicros && !(command instanceof LeaderCommand.LowerBudgets)) {
            throw new CheckFailure(
                    "ceiling: %s lowered ceilingMicros of campaignIndex=%d from %d to %d",
                    command, index, history.lastCeilingMicros, ceilingMicros);
        }
        history.lastCeilingMicros = ceilingMicros;
    }

    @Override
    public void onBid(GatewayProcess gateway, Caller.Bid bid) {
        Receipt receipt = bid.receipt();
        History history = histories.get(receipt.campaignIndex());
        history.bids.add(receipt);
        history.sentMicros += receipt.priceMicros();
        // A closed stream's bid was charged before any later edit was acknowledged, and no node can stop it.
        boolean isStreamOpen = ledger.getLeaseTable().findOpenStream(receipt.streamId()) != null;
        long limitMicros = isStreamOpen ? history.dailyLimitMicros : history.peakDailyLimitMicros;
        if (limitMicros != Long.MAX_VALUE) {
            Calendar.Day day = calendar.findDay(history.pacing.timeZone(), receipt.timeMillis());
            checkDay(
                    history,
                    receipt,
                    new Calendar.Day(Math.max(day.startMillis(), history.zoneStartMillis), day.endMillis()),
                    limitMicros);
            history.formerDays.forEach(formerDay -> checkDay(history, receipt, formerDay, limitMicros));
        }
        if (isStreamOpen && history.isAcknowledged && history.pacing.isEven()) {
            checkFlight(history, receipt);
            checkDayLine(history, receipt);
        }
    }

    private void checkDay(History history, Receipt receipt, Calendar.Day day, long limitMicros) {
        if (!isInDay(receipt, day)) {
            return;
        }
        long dayMicros = sumBidMicros(history, day);
        if (dayMicros > limitMicros) {
            throw new CheckFailure(
                    "daily budget: with %s, the bids of %s total %d micros, above limitMicros=%d",
                    receipt, day, dayMicros, limitMicros);
        }
        fullDayCount += limitMicros - dayMicros < receipt.priceMicros() ? 1 : 0;
    }

    private static long sumBidMicros(History history, Calendar.Day day) {
        return history.bids.stream()
                .filter(bid -> isInDay(bid, day))
                .mapToLong(Receipt::priceMicros)
                .sum();
    }

    /**
     * A day starts with what had accumulated the day before: 2% of the daily budget or two prices, and money that was in doubt.
     * A change of zone, or a ledger that is two days behind a receipt, can add another such amount.
     */
    private void checkDayLine(History history, Receipt receipt) {
        Campaign campaign = ledger.getCampaigns().getCampaign(receipt.campaignIndex());
        Calendar.Day day = calendar.findDay(history.pacing.timeZone(), receipt.timeMillis());
        Calendar.Day previousDay = calendar.findDay(history.pacing.timeZone(), day.startMillis() - 1);
        if (accounts.getSchedules().getZoneDays().stream()
                .anyMatch(started -> started.zoneName().equals(history.pacing.timeZone())
                        && started.startMillis() < previousDay.startMillis())) {
            history.uncheckedUntilMillis = Math.max(history.uncheckedUntilMillis, day.startMillis());
        }
        long endMillis = campaign.endTime() == null
                ? day.endMillis()
                : Math.min(day.endMillis(), campaign.endTime().toEpochMilli());
        if (!history.pacing.hasDailyBudget()
                || history.zoneStartMillis != 0
                || history.uncheckedUntilMillis >= day.startMillis()
                || endMillis <= day.startMillis()) {
            return;
        }
        long dailyMicros = history.pacing.dailyBudgetMicros();
        double elapsedShare =
                Math.max(0, ledger.getTimeMillis() - day.startMillis()) / (0.98 * (endMillis - day.startMillis()));
        double limitMicros = history.doubtedMicros
                + Math.max(0.02 * dailyMicros, 2.0 * campaign.maxBidPriceMicros())
                + elapsedShare * dailyMicros;
        long dayMicros = sumBidMicros(history, day);
        if (dayMicros > limitMicros) {
            throw new CheckFailure(
                    "even: with %s, the bids of %s total %d micros, ahead of the day's limitMicros=%.0f",
                    receipt, day, dayMicros, limitMicros);
        }
    }

    private static boolean isInDay(Receipt receipt, Calendar.Day day) {
        return receipt.timeMillis() >= day.startMillis() && receipt.timeMillis() < day.endMillis();
    }

    /** An edit can keep the money that had accumulated: 2% of the budget, or two prices. */
    private void checkFlight(History history, Receipt receipt) {
        Campaign campaign = ledger.getCampaigns().getCampaign(receipt.campaignIndex());
        Instant endTime = campaign.endTime();
        if (endTime == null || history.editMillis == 0 || endTime.toEpochMilli() <= history.editMillis) {
            return;
        }
        double elapsedShare =
                (ledger.getTimeMillis() - history.editMillis) / (0.98 * (endTime.toEpochMilli() - history.editMillis));
        double limitMicros = history.acknowledgedSpentMicros
                + history.editInDoubtMicros
                + Math.max(0.02 * campaign.budgetMicros(), 2.0 * campaign.maxBidPriceMicros())
                + elapsedShare * campaign.budgetMicros();
        if (history.sentMicros > limitMicros) {
            throw new CheckFailure(
                    "even: with %s, sentMicros=%d is ahead of the schedule's limitMicros=%.0f",
                    receipt, history.sentMicros, limitMicros);
        }
    }
}
