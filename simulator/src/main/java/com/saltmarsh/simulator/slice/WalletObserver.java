package com.saltmarsh.simulator.slice;

import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.simulator.cluster.ClusterObserver;
import com.saltmarsh.simulator.cluster.Scheduler;
import java.util.HashSet;
import java.util.Set;

/** Counts the work in committed commands: ledger entries, and moves of bidders between cells. */
final class WalletObserver implements ClusterObserver {
    long spendEntryCount;
    /** Refill requests and returns. */
    long sliceEntryCount;

    int moveCount;
    /** The simulated time of the last move. */
    long lastMoveNanos;

    private final Scheduler scheduler;
    private final Set<NodeInfo> placedBidders = new HashSet<>();

    WalletObserver(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    @Override
    public void onCommit(Command command, CommandResult result) {
        if (command instanceof LeaderCommand.ApplyReport applied) {
            var report = applied.report();
            sliceEntryCount += report.refillRequests().size() + report.returns().size();
            report.ranges()
                    .forEach(range -> spendEntryCount +=
                            range.sliceSpend().size() + range.grantSpend().size());
        } else if (command instanceof LeaderCommand.OpenStream opened && !placedBidders.add(opened.bidder())) {
            moveCount++;
            lastMoveNanos = scheduler.getNanos();
        }
    }
}
