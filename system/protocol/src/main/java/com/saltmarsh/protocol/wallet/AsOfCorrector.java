package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.LeaseTable;
import com.saltmarsh.protocol.ledger.SpendReport;

/**
 * Lowers a silent lease's {@code asOfMillis} if that follows its last report, and so came from a clock that was ahead.
 * It would otherwise pass as current when the clocks reach it. A leader that is still ahead, or was elected after that
 * report, cannot tell. So it also marks an {@code asOfMillis} as unproven if that follows the gateway's own time.
 */
final class AsOfCorrector {
    /** The silence is measured in ticks, and the clocks of two leaders differ a little. */
    private static final long TOLERANCE_MILLIS = 100;

    private final LeaseTable leases;
    private final CommandPipeline pipeline;
    private final CellSessions sessions;
    private final Ticker ticker;
    private final Clock clock;
    private final Timeouts timeouts;

    AsOfCorrector(
            LeaseTable leases,
            CommandPipeline pipeline,
            CellSessions sessions,
            Ticker ticker,
            Clock clock,
            Timeouts timeouts) {
        this.leases = leases;
        this.pipeline = pipeline;
        this.sessions = sessions;
        this.ticker = ticker;
        this.clock = clock;
        this.timeouts = timeouts;
    }

    void correctLeases() {
        for (CellSession session : sessions.getAll()) {
            CellLease lease = leases.findLease(session.leaseId);
            if (lease == null
                    || session.isCorrectionUncommitted
                    || !sessions.isSilent(session, timeouts.fenceTimeout())) {
                continue;
            }
            long lastReportMillis =
                    clock.getEpochMillis() - (ticker.getRunningNanos() - session.lastContactNanos) / 1_000_000;
            if (lease.getProgress().asOfMillis() > lastReportMillis + TOLERANCE_MILLIS) {
                session.isCorrectionUncommitted = true;
                // The lag of that report is unknown, so this assumes the most that a current report can have.
                pipeline.appendCommand(
                        new LeaderCommand.LowerAsOf(lease.getId(), lastReportMillis - SpendReport.MAX_AGE_MILLIS),
                        _ -> session.isCorrectionUncommitted = false);
            } else if (!lease.isAsOfUnproven()
                    && lease.getProgress().asOfMillis()
                            > lease.getProgress().getEarliestAsOfMillis() + TOLERANCE_MILLIS) {
                session.isCorrectionUncommitted = true;
                pipeline.appendCommand(
                        new LeaderCommand.MarkAsOfUnproven(lease.getId()),
                        _ -> session.isCorrectionUncommitted = false);
            }
        }
    }
}
