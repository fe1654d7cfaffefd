package com.saltmarsh.auction;

import org.jspecify.annotations.Nullable;

/**
 * A hash table from keys, which are random, to results of {@link PostingList#pack}. It is not a library's, because a
 * match must {@link #prefetch} all its keys before it waits for the first.
 */
final class ListMap {
    /** The table grows one shard at a time, because rehashing all keys at once would delay requests. */
    private static final int SHARD_BITS = 6;

    private static final int MIN_SLOT_COUNT = 16;

    /** Marks a free slot. A key has this value with a probability of 2^-64. */
    private static final long NO_KEY = 0;

    // By shard. Collisions are resolved by linear probing.
    private final long[][] keysByShard = new long[1 << SHARD_BITS][MIN_SLOT_COUNT];
    private final @Nullable Object[][] valuesByShard = new Object[1 << SHARD_BITS][MIN_SLOT_COUNT];
    private final int[] sizesByShard = new int[1 << SHARD_BITS];

    /**
     * Loads the key's first slot, and has no branch that depends on it, so the cache misses of consecutive calls overlap.
     * The caller must store the result, or the compiler would drop the loads.
     */
    @SuppressWarnings("ReferenceEquality") // It uses the value without reading its object.
    long prefetch(long key) {
        long[] keys = keysByShard[getShard(key)];
        int slot = (int) key & (keys.length - 1);
        return keys[slot] + (valuesByShard[getShard(key)][slot] == keys ? 1 : 0);
    }

    @Nullable
    Object get(long key) {
        return valuesByShard[getShard(key)][findSlot(keysByShard[getShard(key)], key)];
    }

    void put(long key, Object packedList) {
        int shard = getShard(key);
        long[] keys = keysByShard[shard];
        int slot = findSlot(keys, key);
        valuesByShard[shard][slot] = packedList;
        if (keys[slot] == NO_KEY) {
            keys[slot] = key;
            if (++sizesByShard[shard] > keys.length / 8 * 5) {
                resizeShard(shard, 2 * keys.length);
            }
        }
    }

    /** The table must have {@code key}. */
    void remove(long key) {
        int shard = getShard(key);
        long[] keys = keysByShard[shard];
        @Nullable Object[] values = valuesByShard[shard];
        int mask = keys.length - 1;
        int freeSlot = findSlot(keys, key);
        for (int slot = (freeSlot + 1) & mask; keys[slot] != NO_KEY; slot = (slot + 1) & mask) {
            // An entry moves back unless that would put it before its first slot.
            if (((slot - (int) keys[slot]) & mask) >= ((slot - freeSlot) & mask)) {
                keys[freeSlot] = keys[slot];
                values[freeSlot] = values[slot];
                freeSlot = slot;
            }
        }
        keys[freeSlot] = NO_KEY;
        values[freeSlot] = null;
        if (--sizesByShard[shard] < keys.length / 8 && keys.length > MIN_SLOT_COUNT) {
            resizeShard(shard, keys.length / 2);
        }
    }

    private void resizeShard(int shard, int slotCount) {
        long[] oldKeys = keysByShard[shard];
        long[] keys = new long[slotCount];
        @Nullable Object[] values = new Object[slotCount];
        for (int oldSlot = 0; oldSlot < oldKeys.length; oldSlot++) {
            if (oldKeys[oldSlot] != NO_KEY) {
                int slot = findSlot(keys, oldKeys[oldSlot]);
                keys[slot] = oldKeys[oldSlot];
                values[slot] = valuesByShard[shard][oldSlot];
            }
        }
        keysByShard[shard] = keys;
        valuesByShard[shard] = values;
    }

    /** Returns the slot of {@code key}, or the free slot that ends its probe sequence. Even during a write there is one. */
    private static int findSlot(long[] keys, long key) {
        int slot = (int) key & (keys.length - 1);
        while (keys[slot] != key && keys[slot] != NO_KEY) {
            slot = (slot + 1) & (keys.length - 1);
        }
        return slot;
    }

    private static int getShard(long key) {
        return (int) (key >>> (Long.SIZE - SHARD_BITS));
    }
}
