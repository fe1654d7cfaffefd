package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.protocol.model.LongColumn;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * Every campaign's spend at the last two UTC midnights. It gives today's spend of a campaign without a {@link Schedule} at no
 * cost for each charge, and bounds it in any zone on the day on which the campaign gets its first daily budget.
 *
 * @param latestReceiptMillis no receipt that is charged so far is later
 * @param baselines the latest one first
 */
public record SpendBaselines(long latestReceiptMillis, List<Baseline> baselines) {
    static final SpendBaselines EMPTY = new SpendBaselines(0, List.of());

    /** By campaign, spend whose receipts are dated {@code latestReceiptMillis} or earlier. The column never changes. */
    public record Baseline(long latestReceiptMillis, LongColumn spentMicros) {}

    /** Precedes charges whose receipts are dated {@code receiptMillis} or earlier. */
    SpendBaselines advanceTo(long receiptMillis, int campaignCount, IntToLongFunction getSpentMicros) {
        if (receiptMillis <= latestReceiptMillis) {
            return this;
        }
        if (DailyRow.toEpochDay(receiptMillis) == DailyRow.toEpochDay(latestReceiptMillis)) {
            return new SpendBaselines(receiptMillis, baselines);
        }
        var column = new LongColumn();
        for (int campaignIndex = 0; campaignIndex < campaignCount; campaignIndex++) {
            long micros = getSpentMicros.applyAsLong(campaignIndex);
            if (micros != 0) {
                column.set(campaignIndex, micros);
            }
        }
        var baseline = new Baseline(latestReceiptMillis, column);
        return new SpendBaselines(
                receiptMillis, baselines.isEmpty() ? List.of(baseline) : List.of(baseline, baselines.getFirst()));
    }

    /** Returns the part of a campaign's {@code spentMicros} that is known to precede {@code timeMillis}. */
    long getSpentBefore(int campaignIndex, long spentMicros, long timeMillis) {
        if (latestReceiptMillis < timeMillis) {
            return spentMicros;
        }
        for (Baseline baseline : baselines) {
            if (baseline.latestReceiptMillis() < timeMillis) {
                return baseline.spentMicros().get(campaignIndex);
            }
        }
        return 0;
    }

    SpendDay createFirstDay(int campaignIndex, long spentMicros, ZoneDay day) {
        return new SpendDay(day.endMillis(), getSpentBefore(campaignIndex, spentMicros, day.startMillis()), 0, 0)
                .recordCharge(
                        day,
                        spentMicros - getSpentBefore(campaignIndex, spentMicros, day.endMillis()),
                        latestReceiptMillis);
    }
}
