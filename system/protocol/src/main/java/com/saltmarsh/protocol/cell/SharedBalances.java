package com.saltmarsh.protocol.cell;

import java.util.Arrays;

/** Micros by campaign index, initially zero. The cell's thread writes them, and other threads may read stale values. */
final class SharedBalances {
    private volatile long[] balances = {};

    long get(int campaignIndex) {
        long[] current = balances;
        return campaignIndex < current.length ? current[campaignIndex] : 0;
    }

    void set(int campaignIndex, long micros) {
        long[] current = balances;
        if (campaignIndex >= current.length) {
            current = Arrays.copyOf(current, campaignIndex + campaignIndex / 4 + 16);
            balances = current;
        }
        current[campaignIndex] = micros;
    }

    void add(int campaignIndex, long deltaMicros) {
        set(campaignIndex, Math.addExact(get(campaignIndex), deltaMicros));
    }
}
