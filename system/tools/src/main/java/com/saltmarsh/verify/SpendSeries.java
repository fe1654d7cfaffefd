package com.saltmarsh.verify;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** A campaign's spend over time. */
final class SpendSeries {
    private long[] timesMicros = LongArrays.EMPTY_ARRAY;
    /** Prices until {@link #accumulateBids}, and running totals afterwards. */
    private long[] amountsMicros = LongArrays.EMPTY_ARRAY;

    private int bidCount;
    private long totalMicros;

    void addBid(long timeMicros, long priceMicros) {
        timesMicros = LongArrays.grow(timesMicros, bidCount + 1);
        amountsMicros = LongArrays.grow(amountsMicros, bidCount + 1);
        timesMicros[bidCount] = timeMicros;
        amountsMicros[bidCount++] = priceMicros;
        totalMicros = Math.addExact(totalMicros, priceMicros);
    }

    /** Returns the same bids, each earlier by its element of {@code delaysMicros}. Precedes {@link #accumulateBids}. */
    SpendSeries createEarlierCopy(IntList delaysMicros) {
        var copy = new SpendSeries();
        for (int index = 0; index < bidCount; index++) {
            copy.addBid(timesMicros[index] - delaysMicros.getInt(index), amountsMicros[index]);
        }
        return copy;
    }

    /** Called once, between the last {@link #addBid} and the first query. */
    void accumulateBids() {
        LongArrays.radixSort(timesMicros, amountsMicros, 0, bidCount);
        for (int index = 1; index < bidCount; index++) {
            amountsMicros[index] += amountsMicros[index - 1];
        }
    }

    long getTotalMicros() {
        return totalMicros;
    }

    long getLastBidMicros() {
        return bidCount == 0 ? 0 : timesMicros[bidCount - 1];
    }

    long getSpendAt(long timeMicros) {
        int count = countBidsUntil(timeMicros);
        return count == 0 ? 0 : amountsMicros[count - 1];
    }

    long getTimeMicros(int bidIndex) {
        return timesMicros[bidIndex];
    }

    long getSpendAfterBid(int bidIndex) {
        return amountsMicros[bidIndex];
    }

    int countBidsUntil(long timeMicros) {
        int low = 0;
        int high = bidCount;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (timesMicros[middle] <= timeMicros) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
