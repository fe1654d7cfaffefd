package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** The commands that the leader of one term has appended and not yet applied, each with its continuation. */
final class CommandPipeline {
    private record Entry(long appendNanos, Consumer<CommandResult> continuation) {}

    private final long term;
    private final ReplicatedLog log;
    private final Clock clock;
    private final ArrayDeque<Entry> uncommitted = new ArrayDeque<>();

    CommandPipeline(long term, ReplicatedLog log, Clock clock) {
        this.term = term;
        this.log = log;
        this.clock = clock;
    }

    long getTerm() {
        return term;
    }

    /** The continuation runs after the commit, or never if the term ends first. */
    void appendCommand(LeaderCommand command, Consumer<CommandResult> continuation) {
        uncommitted.add(new Entry(clock.getNanos(), continuation));
        log.append(term, command);
    }

    void onApplied(CommandResult result) {
        uncommitted.remove().continuation().accept(result);
    }

    /** Returns how long the oldest uncommitted command has waited. */
    long getCommitLagNanos() {
        return uncommitted.isEmpty()
                ? 0
                : clock.getNanos() - uncommitted.getFirst().appendNanos();
    }
}
