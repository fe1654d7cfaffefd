package com.saltmarsh.protocol.model;

import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;

/** Sums receipts and rows by UTC day, campaign and {@link DailyRow#changeCount}. */
public final class DailyTotals {
    private static final class Sums {
        long bidCount;
        long confirmedMicros;
        long presumedMicros;
    }

    /** The key within a day has the campaign index in its upper half, and the change count in its lower half. */
    private final Int2ObjectSortedMap<Long2ObjectMap<Sums>> days = new Int2ObjectRBTreeMap<>();

    private long totalConfirmedMicros;
    private int rowCount;

    public void addReceipt(int epochDay, int changeCount, RecoveredReceipt.Kind kind, Receipt receipt) {
        Sums sums = getSums(epochDay, receipt.campaignIndex(), changeCount);
        if (kind == RecoveredReceipt.Kind.CONFIRMED) {
            addSpend(sums, 1, receipt.priceMicros(), 0);
        } else {
            addSpend(sums, 0, 0, receipt.priceMicros());
        }
    }

    public void addRow(DailyRow row) {
        Sums sums = getSums(row.epochDay(), row.campaignIndex(), row.changeCount());
        addSpend(sums, row.bidCount(), row.confirmedMicros(), row.presumedMicros());
    }

    private Sums getSums(int epochDay, int campaignIndex, int changeCount) {
        Long2ObjectMap<Sums> day = days.computeIfAbsent(epochDay, _ -> new Long2ObjectOpenHashMap<>());
        long key = ((long) campaignIndex << Integer.SIZE) | changeCount;
        Sums sums = day.get(key);
        if (sums == null) {
            sums = new Sums();
            day.put(key, sums);
            rowCount++;
        }
        return sums;
    }

    private void addSpend(Sums sums, long bidCount, long confirmedMicros, long presumedMicros) {
        sums.bidCount += bidCount;
        sums.confirmedMicros = Math.addExact(sums.confirmedMicros, confirmedMicros);
        sums.presumedMicros = Math.addExact(sums.presumedMicros, presumedMicros);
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

    /** Returns the rows that are not zero, ordered by day, campaign index and change count. */
    public List<DailyRow> listRows() {
        return days.keySet()
                .intStream()
                .mapToObj(this::listRows)
                .flatMap(List::stream)
                .toList();
    }

    public List<DailyRow> listRows(int epochDay) {
        Long2ObjectMap<Sums> day = days.get(epochDay);
        if (day == null) {
            return List.of();
        }
        return Arrays.stream(day.keySet().toLongArray())
                .sorted()
                .mapToObj(key -> {
                    Sums sums = day.get(key);
                    return new DailyRow(
                            epochDay,
                            (int) (key >>> Integer.SIZE),
                            (int) key,
                            sums.bidCount,
                            sums.confirmedMicros,
                            sums.presumedMicros);
                })
                .filter(row -> !row.isZero())
                .toList();
    }
}
