package com.saltmarsh.simulator.check;

import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.LedgerTime;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.simulator.cluster.CheckFailure;
import com.saltmarsh.simulator.cluster.ClusterObserver;
import com.saltmarsh.simulator.cluster.GatewayProcess;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks the order of ledger time under every fault. While a majority of the replicas' wall clocks and all monotonic
 * clocks are right, it also compares stamps, receipts and campaigns' end times with the true time.
 */
public final class TimeChecker implements ClusterObserver {
    /** A node can learn the time with the error of one round trip. */
    private static final long TOLERANCE_MILLIS = 100;

    private final SimulatedCluster cluster;
    private final Ledger ledger;
    private final Map<Long, Long> asOfMillisByLease = new HashMap<>();
    /** The bids that were sent with such a time while a wrong time was permitted. */
    private final Set<Receipt> bidsAheadOfTrueTime = new HashSet<>();

    private LedgerTime lastTime = LedgerTime.UNKNOWN;
    private int recoveredCount;
    private boolean requiresTrueTime;
    private boolean hasClockFault;

    public TimeChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.ledger = cluster.getLedger();
    }

    public void setRequiresTrueTime(boolean requiresTrueTime) {
        this.requiresTrueTime = requiresTrueTime;
    }

    /** Until this call no stamp may be ahead, because {@link MoneyChecker} allows {@code as_of} the lead of the stamps. */
    public void onClockFault() {
        hasClockFault = true;
    }

    @Override
    public void onAppend(Command command) {
        if ((requiresTrueTime || !hasClockFault)
                && command instanceof LeaderCommand.AdvanceTime(var stamp)
                && stamp.millis() > getTrueMillis() + TOLERANCE_MILLIS) {
            throw new CheckFailure("time: %s is ahead of trueMillis=%d", stamp, getTrueMillis());
        }
    }

    @Override
    public void onCommit(Command command, CommandResult result) {
        LedgerTime time = ledger.getTime();
        boolean isCorrected = command instanceof AdminCommand.CorrectTime && result instanceof CommandResult.Applied;
        if (time.correctionCount() != lastTime.correctionCount() + (isCorrected ? 1 : 0)
                || (!isCorrected && time.millis() < lastTime.millis())) {
            throw new CheckFailure("time: %s changed %s to %s", command, lastTime, time);
        }
        lastTime = time;
        if (isCorrected) {
            asOfMillisByLease.clear();
        }
        ledger.getLeaseTable().getLeases().forEach(this::checkLease);
        List<RecoveredReceipt> recovered = ledger.getRecoveredReceipts();
        for (; recoveredCount < recovered.size(); recoveredCount++) {
            Receipt receipt = recovered.get(recoveredCount).receipt();
            if (requiresTrueTime
                    && receipt.timeMillis() > getTrueMillis() + TOLERANCE_MILLIS
                    && !isTimeOfEarlierBid(recovered, recoveredCount)) {
                throw new CheckFailure("time: the recovered %s is ahead of trueMillis=%d", receipt, getTrueMillis());
            }
        }
    }

    /**
     * A correction changes no receipt, so a bid that is confirmed afterwards keeps its time. The adjustment that offsets a
     * late confirmation directly follows it, and has the same time.
     */
    private boolean isTimeOfEarlierBid(List<RecoveredReceipt> recovered, int index) {
        Receipt receipt = recovered.get(index).receipt();
        int bidIndex = recovered.get(index).kind() == Kind.ADJUSTMENT ? Math.max(0, index - 1) : index;
        RecoveredReceipt bid = recovered.get(bidIndex);
        return bid.kind() == Kind.CONFIRMED
                && bidsAheadOfTrueTime.contains(bid.receipt())
                && bid.receipt().timeMillis() == receipt.timeMillis();
    }

    private void checkLease(CellLease lease) {
        long asOfMillis = lease.getProgress().asOfMillis();
        Long previousMillis = asOfMillisByLease.put(lease.getId(), asOfMillis);
        if (asOfMillis > lastTime.millis() || (previousMillis != null && asOfMillis < previousMillis)) {
            throw new CheckFailure(
                    "time: leaseId=%d has asOfMillis=%d after previousMillis=%d, at %s",
                    lease.getId(), asOfMillis, previousMillis, lastTime);
        }
    }

    @Override
    public void onBid(GatewayProcess gateway, Caller.Bid bid) {
        Receipt receipt = bid.receipt();
        long latestMillis = getTrueMillis() + TOLERANCE_MILLIS;
        if (!requiresTrueTime) {
            if (receipt.timeMillis() > latestMillis) {
                bidsAheadOfTrueTime.add(receipt);
            }
            return;
        }
        // The auction and the receipt precede the bid by at most the deadline.
        long earliestMillis = getTrueMillis() - cluster.getConfig().deadline().toMillis() - TOLERANCE_MILLIS;
        if (receipt.timeMillis() < earliestMillis || receipt.timeMillis() > latestMillis) {
            throw new CheckFailure("time: %s was sent at trueMillis=%d", receipt, getTrueMillis());
        }
        CampaignDefinition definition = bid.campaign().definition();
        if (definition.activeUntilMillis() < earliestMillis) {
            throw new CheckFailure(
                    "time: %s was sent at trueMillis=%d, after its campaign's end", receipt, getTrueMillis());
        }
    }

    /** Throws unless the committed time has kept up with the true time, as it must in a wallet with a leader. */
    public void requireCurrentTime() {
        if (!isTimeCurrent()) {
            throw new CheckFailure("time: %s differs from trueMillis=%d", ledger.getTime(), getTrueMillis());
        }
    }

    /** Allows for the interval between the stamps of an idle wallet. */
    public boolean isTimeCurrent() {
        long lagMillis = getTrueMillis() - ledger.getTimeMillis();
        return lagMillis >= -TOLERANCE_MILLIS && lagMillis <= 300 + TOLERANCE_MILLIS;
    }

    private long getTrueMillis() {
        return cluster.getScheduler().getEpochMillis();
    }
}
