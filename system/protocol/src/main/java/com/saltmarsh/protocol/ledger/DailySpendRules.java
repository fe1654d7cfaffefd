package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.DailyTotals;
import java.util.List;
import java.util.stream.Stream;

/** Advances the {@link DailySpend}. It moves no money. */
final class DailySpendRules {
    private DailySpend state;

    DailySpendRules(DailySpend state) {
        this.state = state;
    }

    DailySpend captureSnapshot() {
        return state;
    }

    /** The first rollup starts after the receipts that release 0.1.0 has {@code pruned}. */
    DailySpend getDailySpend(PrunedReceipts pruned) {
        if (state.revision() > 0) {
            return state;
        }
        var prunedMicros = new long[1];
        pruned.confirmedMicros().forEachNonZero((_, micros) -> prunedMicros[0] += micros);
        return new DailySpend(
                0,
                pruned.beforeMillis(),
                prunedMicros[0],
                pruned.streams(),
                pruned.logs(),
                List.of(),
                List.of(),
                state.lastSegmentId(),
                state.acceptedLoss());
    }

    /** Returns the id under which the caller must store the segment. */
    CommandResult allocateSegmentId() {
        state = new DailySpend(
                state.revision(),
                state.completeFromMillis(),
                state.coveredMicros(),
                state.streams(),
                state.logs(),
                state.recentRows(),
                state.segments(),
                state.lastSegmentId() + 1,
                state.acceptedLoss());
        return new CommandResult.Opened(state.lastSegmentId());
    }

    CommandResult commitRollup(AdminCommand.CommitRollup command, PrunedReceipts pruned) {
        if (command.expectedRevision() != state.revision()) {
            return new CommandResult.Refused(
                    CommandResult.Reason.SUPERSEDED,
                    "the daily spend has revision=%d, not expectedRevision=%d"
                            .formatted(state.revision(), command.expectedRevision()));
        }
        DailySpend previous = getDailySpend(pruned);
        state = new DailySpend(
                previous.revision() + 1,
                previous.completeFromMillis(),
                command.coveredMicros(),
                PrunedReceipts.StreamBound.mergeBounds(previous.streams(), command.streams()),
                PrunedReceipts.LogBound.mergeBounds(previous.logs(), command.logs()),
                command.recentRows(),
                Stream.concat(previous.segments().stream(), command.segments().stream())
                        .toList(),
                previous.lastSegmentId(),
                command.acceptedLoss());
        return new CommandResult.Applied();
    }

    /** Keeps the totals of recovered receipts that a prune removes. {@code pruned} is the state before that prune. */
    void addPrunedTotals(DailyTotals totals, PrunedReceipts pruned) {
        DailySpend previous = getDailySpend(pruned);
        state = new DailySpend(
                previous.revision() + 1,
                previous.completeFromMillis(),
                previous.coveredMicros() + totals.getTotalConfirmedMicros(),
                previous.streams(),
                previous.logs(),
                Stream.concat(previous.recentRows().stream(), totals.listRows().stream())
                        .toList(),
                previous.segments(),
                previous.lastSegmentId(),
                previous.acceptedLoss());
    }
}
