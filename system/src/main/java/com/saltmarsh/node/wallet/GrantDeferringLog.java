package com.saltmarsh.node.wallet;

import com.saltmarsh.node.Halt;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.wallet.ReplicatedLog;
import java.util.ArrayDeque;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Holds back answered grants, whose commit nobody waits for, so that they share the commit of a later command and are
 * encoded after their reply. It keeps the order of commands, and is confined to the event loop.
 */
final class GrantDeferringLog implements ReplicatedLog {
    static final long MAX_DELAY_MILLIS = 10;

    /** Far below the limit on uncommitted grants, so that deferral does not make a burst wait for commits. */
    static final int MAX_DEFERRED_GRANTS = 16;

    private record Entry(long term, LeaderCommand command) {}

    private final ReplicatedLog log;
    private final ScheduledExecutorService loop;
    private final ArrayDeque<Entry> entries = new ArrayDeque<>();
    private int grantCount;
    private boolean isFlushScheduled;

    GrantDeferringLog(ReplicatedLog log, ScheduledExecutorService loop) {
        this.log = log;
        this.loop = loop;
    }

    @Override
    public void append(long term, LeaderCommand command) {
        entries.add(new Entry(term, command));
        if (command instanceof LeaderCommand.RecordGrants batch
                && batch.answered()
                && grantCount + batch.grants().size() <= MAX_DEFERRED_GRANTS) {
            grantCount += batch.grants().size();
            scheduleFlush();
        } else {
            flushEntries();
        }
    }

    private void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            var _ = loop.schedule(Halt.guardTask(this::expireTimer), MAX_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void expireTimer() {
        isFlushScheduled = false;
        flushEntries();
    }

    private void flushEntries() {
        entries.forEach(entry -> log.append(entry.term(), entry.command()));
        entries.clear();
        grantCount = 0;
    }
}
