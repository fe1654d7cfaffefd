package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.LedgerClock;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.model.LedgerTime;

/** Commits the leader's ledger time. */
final class TimeStamper {
    /** A stamp before a report shares the commit of that report, so it costs no round of replication. */
    private static final long SHARED_INTERVAL_NANOS = 20_000_000;

    private static final long IDLE_INTERVAL_NANOS = 250_000_000;

    private final CommandPipeline pipeline;
    private final LedgerClock clock;
    private long lastStampNanos;
    private int uncommittedCount;

    TimeStamper(CommandPipeline pipeline, LedgerClock clock) {
        this.pipeline = pipeline;
        this.clock = clock;
        lastStampNanos = clock.getNanos() - IDLE_INTERVAL_NANOS;
    }

    LedgerTime getTime() {
        return clock.getTime();
    }

    /** Precedes a command whose result depends on the committed time. */
    void stampBeforeCommand() {
        if (clock.getNanos() - lastStampNanos >= SHARED_INTERVAL_NANOS) {
            appendStamp();
        }
    }

    void stampIfIdle() {
        if (uncommittedCount == 0 && clock.getNanos() - lastStampNanos >= IDLE_INTERVAL_NANOS) {
            appendStamp();
            pipeline.appendDeferredCommands(/* isUrgent= */ false);
        }
    }

    private void appendStamp() {
        lastStampNanos = clock.getNanos();
        uncommittedCount++;
        pipeline.deferCommand(new LeaderCommand.AdvanceTime(clock.getTime()), _ -> uncommittedCount--);
    }
}
