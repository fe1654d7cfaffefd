package com.saltmarsh.protocol.model;

import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.BitSet;
import java.util.List;

/** Sums receipts and rows by UTC day and campaign. */
public final class DailyTotals {
    private static final class DayColumns {
        final LongColumn bidCounts = new LongColumn();
        final LongColumn confirmedMicros = new LongColumn();
        final LongColumn presumedMicros = new LongColumn();
        final BitSet campaignIndexes = new BitSet();
    }

    private final Int2ObjectSortedMap<DayColumns> days = new Int2ObjectRBTreeMap<>();
    private long totalConfirmedMicros;
    private int rowCount;

    public void addReceipt(RecoveredReceipt.Kind kind, Receipt receipt) {
        int epochDay = DailyRow.toEpochDay(receipt.timeMillis());
        if (kind == RecoveredReceipt.Kind.CONFIRMED) {
            addSpend(epochDay, receipt.campaignIndex(), 1, receipt.priceMicros(), 0);
        } else {
            addSpend(epochDay, receipt.campaignIndex(), 0, 0, receipt.priceMicros());
        }
    }

    public void addRow(DailyRow row) {
        addSpend(row.epochDay(), row.campaignIndex(), row.bidCount(), row.confirmedMicros(), row.presumedMicros());
    }

    private void addSpend(int epochDay, int campaignIndex, long bidCount, long confirmedMicros, long presumedMicros) {
        DayColumns day = days.computeIfAbsent(epochDay, _ -> new DayColumns());
        if (!day.campaignIndexes.get(campaignIndex)) {
            day.campaignIndexes.set(campaignIndex);
            rowCount++;
        }
        day.bidCounts.add(campaignIndex, bidCount);
        day.confirmedMicros.add(campaignIndex, confirmedMicros);
        if (presumedMicros != 0) {
            day.presumedMicros.add(campaignIndex, presumedMicros);
        }
        totalConfirmedMicros += confirmedMicros;
    }

    /** Also counts the rows whose amounts add up to zero. */
    public int getRowCount() {
        return rowCount;
    }

    /** The sum over all campaigns is a checksum, and may wrap around. */
    public long getTotalConfirmedMicros() {
        return totalConfirmedMicros;
    }

    /** Returns the days in ascending order. */
    public IntSortedSet getEpochDays() {
        return days.keySet();
    }

    /** Returns the rows that are not zero, ordered by day and campaign index. */
    public List<DailyRow> listRows() {
        return days.keySet()
                .intStream()
                .mapToObj(this::listRows)
                .flatMap(List::stream)
                .toList();
    }

    public List<DailyRow> listRows(int epochDay) {
        DayColumns day = days.get(epochDay);
        if (day == null) {
            return List.of();
        }
        return day.campaignIndexes.stream()
                .mapToObj(index -> new DailyRow(
                        epochDay,
                        index,
                        day.bidCounts.get(index),
                        day.confirmedMicros.get(index),
                        day.presumedMicros.get(index)))
                .filter(row -> row.bidCount() != 0 || row.presumedMicros() != 0)
                .toList();
    }
}
