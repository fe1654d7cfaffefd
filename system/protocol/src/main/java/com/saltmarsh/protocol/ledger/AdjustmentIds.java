package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.RecoveredReceipt;
import java.util.List;

/**
 * Numbers the adjustments. The counter is stored, so an id does not repeat after a prune, and an exported adjustment
 * cannot pass for a later one with the same campaign, amount and time.
 */
final class AdjustmentIds {
    private final List<RecoveredReceipt> recoveredReceipts;

    /** 0 until the first entry of format version 4. */
    private long nextId;

    AdjustmentIds(long nextId, List<RecoveredReceipt> recoveredReceipts) {
        this.nextId = nextId;
        this.recoveredReceipts = recoveredReceipts;
    }

    long getNextId() {
        return nextId;
    }

    /** Starts the counter above the ids of earlier format versions, unless it has started. */
    void startCounter() {
        if (nextId == 0) {
            nextId = 1;
            recoveredReceipts.forEach(this::reserveId);
        }
    }

    /** Keeps the counter above the id of {@code recovered}, which a lost ledger may have allocated. */
    void reserveId(RecoveredReceipt recovered) {
        if (nextId > 0 && recovered.kind() == RecoveredReceipt.Kind.ADJUSTMENT) {
            nextId = Math.max(nextId, recovered.receipt().sequence() + 1);
        }
    }

    long allocateId() {
        // An entry before format version 4 must replay with the id that it had.
        return nextId == 0 ? recoveredReceipts.size() : nextId++;
    }
}
