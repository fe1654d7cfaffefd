package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.ledger.Accounts.Field;
import com.saltmarsh.protocol.model.LongColumn;

/**
 * Changes budgets. A raise binds at once. A decrease takes money in steps, as cells return it, and the budget before it
 * stays in force until the last step.
 */
final class BudgetChanges {
    /** How long after its request a decrease that spend has passed may still be reverted by the replica that proposed it. */
    private static final long REVERT_TIMEOUT_MILLIS = 10_000;

    private final Accounts accounts;
    /** Two values per campaign: the budget before a decrease that has not bound, or 0, and the time of the request. */
    private final LongColumn decreases;

    BudgetChanges(Accounts accounts, LongColumn decreases) {
        this.accounts = accounts;
        this.decreases = decreases.copy();
    }

    long getBudgetInForceMicros(int index, long nowMillis) {
        boolean isUndecided = accounts.getPendingDecreaseMicros(index) > 0
                || nowMillis - decreases.get(2 * index + 1) < REVERT_TIMEOUT_MILLIS;
        return Math.max(accounts.get(index, Field.BUDGET), isUndecided ? decreases.get(2 * index) : 0);
    }

    void requestBudget(int index, long requestedMicros, long timeMillis) {
        long budgetMicros = accounts.get(index, Field.BUDGET);
        if (requestedMicros >= budgetMicros) {
            accounts.set(index, Field.BUDGET, requestedMicros);
            setDecrease(index, 0, 0);
        } else {
            setDecrease(index, getBudgetInForceMicros(index, timeMillis), timeMillis);
        }
        accounts.set(index, Field.REQUESTED_BUDGET, requestedMicros);
    }

    /** If spend passed the requested budget while the decrease was pending, the budget binds at that spend. */
    void lowerBudget(int index, long maxDecreaseMicros) {
        long pendingMicros = accounts.getPendingDecreaseMicros(index);
        long decreaseMicros = Math.min(maxDecreaseMicros, Math.min(pendingMicros, accounts.getAvailableMicros(index)));
        accounts.add(index, Field.BUDGET, -decreaseMicros);
        if (pendingMicros > 0 && decreaseMicros == pendingMicros) {
            setDecrease(index, 0, 0);
        }
        if (accounts.get(index, Field.BUDGET) == accounts.get(index, Field.SPENT)) {
            accounts.set(index, Field.REQUESTED_BUDGET, accounts.get(index, Field.BUDGET));
        }
    }

    LongColumn captureSnapshot() {
        return decreases.copy();
    }

    private void setDecrease(int index, long previousBudgetMicros, long timeMillis) {
        decreases.set(2 * index, previousBudgetMicros);
        decreases.set(2 * index + 1, timeMillis);
    }
}
