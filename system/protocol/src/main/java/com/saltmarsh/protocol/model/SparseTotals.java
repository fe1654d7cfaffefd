package com.saltmarsh.protocol.model;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/** An amount for each campaign, most of which are 0 at any time. Unlike a {@link LongColumn}, it stays in the CPU's cache. */
public final class SparseTotals {
    private static final float LOAD_FACTOR = 0.5f;

    private final Int2LongOpenHashMap values = new Int2LongOpenHashMap(64, LOAD_FACTOR);

    public long get(int campaignIndex) {
        return values.get(campaignIndex);
    }

    public void add(int campaignIndex, long delta) {
        if (delta != 0 && Math.addExact(values.addTo(campaignIndex, delta), delta) == 0) {
            values.remove(campaignIndex);
        }
    }

    /** Subtracts all of {@code other}. */
    public void subtractAll(SparseTotals other) {
        other.values.int2LongEntrySet().fastForEach(entry -> add(entry.getIntKey(), -entry.getLongValue()));
    }

    public void clear() {
        values.clear();
    }
}
