package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** The commands that the leader of one term has appended and not yet applied, each with its continuation. */
final class CommandPipeline {

    /** Grants wait while a group of commands is appended or applied. */
    private static final int MAX_DEFERRED_COMMANDS = 64;

    private static final int FAST_COMMIT_SAMPLE_COUNT = 16;

    private record DeferredCommand(LeaderCommand command, Consumer<CommandResult> continuation) {}

    private record Entry(long appendNanos, Consumer<CommandResult> continuation) {}

    private final long term;
    private final ReplicatedLog log;
    private final Clock clock;
    private final ArrayDeque<Entry> uncommitted = new ArrayDeque<>();
    private final ArrayDeque<DeferredCommand> deferred = new ArrayDeque<>();

    private long fastCommitNanos;

    CommandPipeline(long term, ReplicatedLog log, Clock clock) {
        this.term = term;
        this.log = log;
        this.clock = clock;
    }

    long getTerm() {
        return term;
    }

    /**
     * The continuation runs after the commit, or never if the term ends first. Nobody waits for answered grants, so they
     * share the commit of the next other command, at the latest their cell's report or fence.
     */
    void appendCommand(LeaderCommand command, Consumer<CommandResult> continuation) {
        deferred.add(new DeferredCommand(command, continuation));
        boolean isAnswered = command instanceof LeaderCommand.RecordGrants batch && batch.answered();
        if (!isAnswered || deferred.size() >= MAX_DEFERRED_COMMANDS) {
            boolean isRoutine = isAnswered
                    || command instanceof LeaderCommand.ApplyReport
                    || command instanceof LeaderCommand.SetAllowances;
            appendDeferredCommands(/* isUrgent= */ !isRoutine);
        }
    }

    /** Like {@link #appendCommand}, but the command waits for the next other command. */
    void deferCommand(LeaderCommand command, Consumer<CommandResult> continuation) {
        deferred.add(new DeferredCommand(command, continuation));
    }

    void appendDeferredCommands(boolean isUrgent) {

        while (!deferred.isEmpty()) {
            DeferredCommand next = deferred.remove();
            uncommitted.add(new Entry(clock.getNanos(), next.continuation()));
            log.append(term, next.command());
        }
        log.flushAppends(isUrgent);
    }

    void onApplied(CommandResult result) {
        Entry entry = uncommitted.remove();
        long commitNanos = clock.getNanos() - entry.appendNanos();
        fastCommitNanos =
                Math.min(commitNanos, fastCommitNanos + (commitNanos - fastCommitNanos) / FAST_COMMIT_SAMPLE_COUNT);
        entry.continuation().accept(result);
    }

    /** Returns the duration of the fastest recent commits. It follows a shorter one at once, and longer ones gradually. */
    long getFastCommitNanos() {
        return fastCommitNanos;
    }

    /** Returns how long the oldest uncommitted command has waited. */
    long getCommitLagNanos() {
        return uncommitted.isEmpty()
                ? 0
                : clock.getNanos() - uncommitted.getFirst().appendNanos();
    }
}
