package com.saltmarsh.auction;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * A reusable set of terms in insertion order. A small set is searched linearly, behind a 64-bit Bloom filter. The cost
 * of using a set follows its current size, whatever it held before.
 */
final class TermSet {
    static final int MAX_LINEAR_SIZE = 32;
    static final int ABSENT = -1;

    private static final int LOOKUP_STEPS = 4;

    /** Includes the caller's search for the term in a campaign's list, a filter or the posting table. */
    private static final int ITERATION_STEPS = 10;

    private long[] terms = new long[MAX_LINEAR_SIZE];
    private int size;
    private long bloomFilter;

    /** A hash table of indexes into {@link #terms}, up to {@link #slotMask}. Unused while the set is small. */
    private int[] slots = {};

    private int slotMask;

    private final WorkCounter work;

    /** Creates a set whose reads count toward no request's limit. */
    TermSet() {
        this(new WorkCounter());
    }

    TermSet(WorkCounter work) {
        this.work = work;
    }

    /** Searches without a data-dependent branch, which for a short range is faster than a binary search. */
    static boolean containsLinear(long[] values, int startIndex, int endIndex, long term) {
        boolean isFound = false;
        for (int index = startIndex; index < endIndex; index++) {
            isFound |= values[index] == term;
        }
        return isFound;
    }

    void clear() {
        size = 0;
        bloomFilter = 0;
        slotMask = 0;
    }

    /** Returns false if the set already has {@code term}. */
    boolean add(long term) {
        if (contains(term)) {
            return false;
        }
        if (size == terms.length) {
            terms = Arrays.copyOf(terms, size * 2);
        }
        terms[size++] = term;
        bloomFilter |= 1L << term;
        if (size > MAX_LINEAR_SIZE) {
            if (2 * size > slotMask) {
                rebuildTable();
            } else {
                slots[findSlot(term)] = size - 1;
            }
        }
        return true;
    }

    boolean contains(long term) {
        return indexOf(term) != ABSENT;
    }

    /** Reads the terms of {@code values} only if their Bloom filter overlaps that of this set. */
    boolean containsAny(TermList values) {
        if ((bloomFilter & values.bloomFilter) == 0) {
            return false;
        }
        for (long term : values.terms) {
            if (contains(term)) {
                return true;
            }
        }
        return false;
    }

    boolean containsAll(TermList values) {
        if (values.isEmpty()) {
            return true;
        }
        for (long term : values.terms) {
            if (!contains(term)) {
                return false;
            }
        }
        return true;
    }

    /** Returns a word that has the bit {@code 1L << term} of each term. */
    long getBloomFilter() {
        return bloomFilter;
    }

    /** Reads the set as an allow list, which restricts nothing while it is empty. */
    boolean allows(long term) {
        return size == 0 || contains(term);
    }

    boolean allowsAny(TermList values) {
        return size == 0 || containsAny(values);
    }

    /** Returns the insertion index of {@code term}, or {@link #ABSENT}. */
    int indexOf(long term) {
        work.countSteps(LOOKUP_STEPS);
        if ((bloomFilter & (1L << term)) == 0) {
            return ABSENT;
        }
        if (size > MAX_LINEAR_SIZE) {
            return slots[findSlot(term)];
        }
        for (int index = 0; index < size; index++) {
            if (terms[index] == term) {
                return index;
            }
        }
        return ABSENT;
    }

    boolean isEmpty() {
        return size == 0;
    }

    int size() {
        return size;
    }

    long get(int index) {
        work.countSteps(ITERATION_STEPS);
        return terms[index];
    }

    /** Returns a hash of {@code seed} and the terms in their order. */
    long computeFingerprint(long seed) {
        long fingerprint = HashCommon.murmurHash3(seed + size);
        for (int index = 0; index < size; index++) {
            fingerprint = HashCommon.murmurHash3(fingerprint + get(index));
        }
        return fingerprint;
    }

    private void rebuildTable() {
        int slotCount = 8 * Integer.highestOneBit(size);
        if (slots.length < slotCount) {
            slots = new int[slotCount];
        }
        Arrays.fill(slots, 0, slotCount, ABSENT);
        slotMask = slotCount - 1;
        for (int index = 0; index < size; index++) {
            slots[findSlot(terms[index])] = index;
        }
    }

    private int findSlot(long term) {
        int slot = (int) HashCommon.mix(term) & slotMask;
        while (slots[slot] != ABSENT && terms[slots[slot]] != term) {
            slot = (slot + 1) & slotMask;
        }
        return slot;
    }
}
