package com.saltmarsh.auction;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Numbers immutable values by their 64-bit fingerprints, for as long as they are referred to. Ids start at 1.
 *
 * <p>The writer may acquire ids while searchers call {@link #get}, but must release them under the index's lock.
 */
final class InternTable<T> {
    static final int NO_ID = 0;

    private final Long2IntOpenHashMap idsByFingerprint = new Long2IntOpenHashMap();
    private final IntArrayList freeIds = new IntArrayList();
    private volatile @Nullable Object[] values = new Object[1];
    private long[] fingerprints = new long[1];
    private int[] referenceCounts = new int[1];
    private int idCount = 1;

    /** Adds a reference to the value with {@code fingerprint} and returns its id, or returns {@link #NO_ID}. */
    int tryAcquire(long fingerprint) {
        int id = idsByFingerprint.get(fingerprint);
        if (id != NO_ID) {
            referenceCounts[id]++;
        }
        return id;
    }

    /** Adds a reference to the value with {@code fingerprint}, which is {@code value} if there is none yet. */
    int acquire(long fingerprint, T value) {
        int id = tryAcquire(fingerprint);
        if (id != NO_ID) {
            return id;
        }
        id = freeIds.isEmpty() ? idCount++ : freeIds.popInt();
        if (id == fingerprints.length) {
            values = Arrays.copyOf(values, 2 * id);
            fingerprints = Arrays.copyOf(fingerprints, 2 * id);
            referenceCounts = Arrays.copyOf(referenceCounts, 2 * id);
        }
        @Nullable Object[] currentValues = values;
        currentValues[id] = value;
        fingerprints[id] = fingerprint;
        referenceCounts[id] = 1;
        idsByFingerprint.put(fingerprint, id);
        return id;
    }

    /** Adds {@code increment} references to {@code id}, and frees it if none remains. */
    void addReferences(int id, int increment) {
        referenceCounts[id] += increment;
        if (referenceCounts[id] == 0) {
            idsByFingerprint.remove(fingerprints[id]);
            @Nullable Object[] currentValues = values;
            currentValues[id] = null;
            freeIds.add(id);
        }
    }

    @SuppressWarnings("unchecked") // Only acquire stores a value.
    T get(int id) {
        return (T) Objects.requireNonNull(values[id]);
    }

    @SuppressWarnings("unchecked") // Only acquire stores a value.
    T getOrDefault(int id, T defaultValue) {
        return Objects.requireNonNullElse((T) values[id], defaultValue);
    }

    long getFingerprint(int id) {
        return fingerprints[id];
    }

    int getReferenceCount(int id) {
        return referenceCounts[id];
    }

    /** Returns an exclusive upper bound on the ids. */
    int getIdCount() {
        return idCount;
    }

    int getValueCount() {
        return idsByFingerprint.size();
    }
}
