package com.saltmarsh.simulator.slice;

import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.message.CellMessage.CellReport;
import com.saltmarsh.protocol.message.CellMessage.LateGrantShare;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.simulator.cluster.ClusterObserver;
import com.saltmarsh.simulator.cluster.Scheduler;
import com.saltmarsh.simulator.cluster.SimulatedProcess;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.Map;
import java.util.Set;

/** Counts the work in committed commands: ledger entries, and moves of bidders. Also averages late grants. */
final class WalletObserver implements ClusterObserver {
    long spendEntryCount;
    /** Refill requests and returns. */
    long sliceEntryCount;

    int moveCount;
    /** The simulated time of the last move. */
    long lastMoveNanos;

    private final Scheduler scheduler;
    private final Set<NodeInfo> placedBidders = new HashSet<>();
    private final Map<NodeInfo, Integer> latePercentsByGateway = new HashMap<>();
    private final IntSummaryStatistics latePercents = new IntSummaryStatistics();

    WalletObserver(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Samples the share of late grants that each cell last stated. */
    void sampleLateShares() {
        latePercentsByGateway.values().forEach(latePercents::accept);
    }

    double getMeanLateShare() {
        return latePercents.getAverage() / 100;
    }

    @Override
    public void onMessageSent(SimulatedProcess sender, Message message) {
        if (message instanceof LateGrantShare(int percent)) {
            latePercentsByGateway.put(sender.getInfo(), percent);
        } else if (message instanceof CellReport) {
            latePercentsByGateway.putIfAbsent(sender.getInfo(), 0);
        }
    }

    @Override
    public void onCommit(Command command, CommandResult result) {
        if (command instanceof LeaderCommand.ApplyReport applied) {
            var report = applied.report();
            sliceEntryCount += applied.refills().size() + report.returns().size();
            report.ranges()
                    .forEach(range -> spendEntryCount +=
                            range.sliceSpend().size() + range.grantSpend().size());
        } else if (command instanceof LeaderCommand.OpenStream opened && !placedBidders.add(opened.bidder())) {
            moveCount++;
            lastMoveNanos = scheduler.getNanos();
        }
    }
}
