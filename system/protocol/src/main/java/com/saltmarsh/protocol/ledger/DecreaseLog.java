package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.CampaignDefinition;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * How to undo the writes behind one campaign's pending decrease, and which of its versions were refused.
 *
 * @param firstVersion the version since which the decrease is pending
 * @param tokenName the token of the latest write that set the pending budget
 * @param undoRecords one for each write whose caller may still get a refusal, oldest first
 * @param refusals the latest ones, oldest first
 */
public record DecreaseLog(long firstVersion, String tokenName, List<UndoRecord> undoRecords, List<Refusal> refusals) {
    static final DecreaseLog EMPTY = new DecreaseLog(0, "", List.of(), List.of());
    private static final int MAX_REFUSALS = 4;

    /** What became of the budget that a write set. */
    public enum Outcome {
        /** The budget binds, or a later one that replaced it does. */
        BOUND,
        PENDING,
        /** Spend passed the budget, and the previous values are restored. */
        UNDONE,
        /** Spend passed a budget that {@link AdminCommand.KeepDecreases} had kept, and became the budget. */
        BOUND_AT_SPEND,
        /** Too many refusals have followed. */
        UNKNOWN
    }

    /** The state without the write that made {@code version}. */
    public record UndoRecord(long version, String tokenName, CampaignDefinition definition, long budgetMicros) {}

    /** Spend passed the budgets of the versions from {@code firstVersion} up to, and excluding, {@code endVersion}. */
    public record Refusal(long firstVersion, long endVersion, Outcome outcome) {}

    /** Forgets the previous decrease, which is no longer pending. */
    DecreaseLog startDecrease(long version) {
        return new DecreaseLog(version, "", List.of(), refusals);
    }

    DecreaseLog addUndoRecord(UndoRecord undo) {
        return new DecreaseLog(
                firstVersion,
                undo.tokenName(),
                Stream.concat(undoRecords.stream(), Stream.of(undo)).toList(),
                refusals);
    }

    DecreaseLog removeUndoRecordsThrough(long version) {
        return withUndoRecords(undoRecords.stream().filter(undo -> undo.version() > version));
    }

    /** Makes {@code edit} outlast the undoing of any write before it. */
    DecreaseLog editDefinitions(UnaryOperator<CampaignDefinition> edit) {
        return withUndoRecords(undoRecords.stream()
                .map(undo -> new UndoRecord(
                        undo.version(), undo.tokenName(), edit.apply(undo.definition()), undo.budgetMicros())));
    }

    DecreaseLog addRefusal(Refusal refusal) {
        return new DecreaseLog(
                firstVersion,
                tokenName,
                undoRecords.stream()
                        .filter(undo -> undo.version() < refusal.firstVersion())
                        .toList(),
                Stream.concat(refusals.stream().skip(refusals.size() == MAX_REFUSALS ? 1 : 0), Stream.of(refusal))
                        .toList());
    }

    Outcome getOutcome(long version, boolean isDecreasePending) {
        if (refusals.size() == MAX_REFUSALS && version < refusals.getFirst().endVersion()) {
            return Outcome.UNKNOWN;
        }
        for (Refusal refusal : refusals) {
            if (refusal.firstVersion() <= version && version < refusal.endVersion()) {
                return refusal.outcome();
            }
        }
        return isDecreasePending && firstVersion <= version ? Outcome.PENDING : Outcome.BOUND;
    }

    private DecreaseLog withUndoRecords(Stream<UndoRecord> records) {
        return undoRecords.isEmpty() ? this : new DecreaseLog(firstVersion, tokenName, records.toList(), refusals);
    }
}
