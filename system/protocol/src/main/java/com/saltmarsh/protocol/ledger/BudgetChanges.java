package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.ledger.Accounts.Field;
import com.saltmarsh.protocol.ledger.DecreaseLog.Outcome;
import com.saltmarsh.protocol.ledger.DecreaseLog.Refusal;
import com.saltmarsh.protocol.ledger.DecreaseLog.UndoRecord;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.protocol.model.PagedList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Changes budgets. A raise binds at once. A decrease takes money in steps, as cells return it, and the budget before it
 * stays in force until the last step. If spend passes it first, the writes that set it are undone.
 */
final class BudgetChanges {
    /** Only the first value of a campaign is in use. */
    private static final int VALUES_PER_CAMPAIGN = 2;

    private final CampaignTable campaigns;
    private final Accounts accounts;
    /** Each campaign's budget before its pending decrease. */
    private final LongColumn previousBudgets;

    private final PagedList<DecreaseLog> logs;

    BudgetChanges(CampaignTable campaigns, LongColumn previousBudgets, List<DecreaseLog> logs) {
        this.campaigns = campaigns;
        this.accounts = campaigns.getAccounts();
        this.previousBudgets = previousBudgets.copy();
        this.logs = PagedList.copyOf(logs);
    }

    long getBudgetInForceMicros(int index) {
        return Math.max(
                accounts.get(index, Field.BUDGET),
                isDecreasePending(index) ? previousBudgets.get(VALUES_PER_CAMPAIGN * index) : 0);
    }

    Outcome getOutcome(int index, long version) {
        return getLog(index).getOutcome(version, isDecreasePending(index));
    }

    /** Sets the budget of the campaign's new {@code version}. */
    void requestBudget(int index, long requestedMicros, long version) {
        // Nobody has been promised money above the ceiling.
        long ceilingMicros = accounts.getCeilingMicros(index);
        if (requestedMicros >= ceilingMicros) {
            accounts.set(index, Field.BUDGET, requestedMicros);
            removeUndoRecords(index, Long.MAX_VALUE);
        } else if (!isDecreasePending(index)) {
            previousBudgets.set(VALUES_PER_CAMPAIGN * index, accounts.get(index, Field.BUDGET));
            setLog(index, getLog(index).startDecrease(version));
            accounts.set(index, Field.BUDGET, ceilingMicros);
        }
        accounts.set(index, Field.REQUESTED_BUDGET, requestedMicros);
    }

    /** Records how to undo the latest write, unless its budget binds already. */
    void addUndoRecord(int index, UndoRecord undo) {
        if (isDecreasePending(index)) {
            setLog(index, getLog(index).addUndoRecord(undo));
        }
    }

    /** See {@link DecreaseLog#editDefinitions}. */
    void editUndoRecords(int index, UnaryOperator<CampaignDefinition> edit) {
        setLog(index, getLog(index).editDefinitions(edit));
    }

    /** Makes the writes up to {@code version} permanent, unless spend has passed them already. */
    void keepDecrease(int index, long version, long timeMillis) {
        refusePassedBudgets(index, timeMillis);
        removeUndoRecords(index, version);
    }

    void lowerBudget(int index, long maxDecreaseMicros, long timeMillis, int formatVersion) {
        long pendingMicros = accounts.getPendingDecreaseMicros(index);
        long decreaseMicros = Math.min(maxDecreaseMicros, Math.min(pendingMicros, accounts.getAvailableMicros(index)));
        accounts.lowerCeiling(index, decreaseMicros);
        if (!isDecreasePending(index)) {
            removeUndoRecords(index, Long.MAX_VALUE);
        } else if (formatVersion >= 3) {
            refusePassedBudgets(index, timeMillis);
        } else if (isFullySpent(index)) {
            accounts.set(index, Field.REQUESTED_BUDGET, accounts.get(index, Field.BUDGET));
        }
    }

    /** Undoes the writes whose budgets spend has passed. A kept one binds at the spend, once that is final. */
    private void refusePassedBudgets(int index, long timeMillis) {
        long spentMicros = accounts.get(index, Field.SPENT);
        long budgetMicros = accounts.get(index, Field.REQUESTED_BUDGET);
        UndoRecord undo = null;
        for (UndoRecord candidate : getLog(index).undoRecords().reversed()) {
            if (budgetMicros >= spentMicros) {
                break;
            }
            undo = candidate;
            budgetMicros = candidate.budgetMicros();
        }
        if (undo != null) {
            long version = campaigns.storeVersion(index, undo.definition(), budgetMicros, undo.tokenName(), timeMillis);
            setLog(index, getLog(index).addRefusal(new Refusal(undo.version(), version, Outcome.UNDONE)));
        }
        if (isDecreasePending(index) && isFullySpent(index)) {
            DecreaseLog log = getLog(index);
            long version = campaigns.storeVersion(
                    index, campaigns.getDefinition(index), spentMicros, log.tokenName(), timeMillis);
            setLog(index, log.addRefusal(new Refusal(log.firstVersion(), version, Outcome.BOUND_AT_SPEND)));
        }
    }

    LongColumn copyPreviousBudgets() {
        return previousBudgets.copy();
    }

    List<DecreaseLog> copyLogs() {
        return PagedList.copyOf(logs);
    }

    private boolean isDecreasePending(int index) {
        return accounts.get(index, Field.BUDGET) > accounts.get(index, Field.REQUESTED_BUDGET);
    }

    private boolean isFullySpent(int index) {
        return accounts.get(index, Field.BUDGET) == accounts.get(index, Field.SPENT);
    }

    private void removeUndoRecords(int index, long lastVersion) {
        setLog(index, getLog(index).removeUndoRecordsThrough(lastVersion));
    }

    DecreaseLog getLog(int index) {
        return index < logs.size() ? logs.get(index) : DecreaseLog.EMPTY;
    }

    private void setLog(int index, DecreaseLog log) {
        if (index >= logs.size() && log.equals(DecreaseLog.EMPTY)) {
            return;
        }
        while (logs.size() <= index) {
            logs.add(DecreaseLog.EMPTY);
        }
        logs.set(index, log);
    }
}
