package com.saltmarsh.auction;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A reusable set of terms in insertion order. A small set is searched linearly, behind a 64-bit Bloom filter. */
final class TermSet {
    static final int MAX_LINEAR_SIZE = 32;

    private long[] terms = new long[8];
    private int size;
    private long bloomFilter;
    private @Nullable LongOpenHashSet largeSet;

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
        largeSet = null;
    }

    void add(long term) {
        if (contains(term)) {
            return;
        }
        if (size == terms.length) {
            terms = Arrays.copyOf(terms, size * 2);
        }
        terms[size++] = term;
        bloomFilter |= 1L << term;
        if (largeSet != null) {
            largeSet.add(term);
        } else if (size > MAX_LINEAR_SIZE) {
            largeSet = new LongOpenHashSet(terms, 0, size);
        }
    }

    boolean contains(long term) {
        return (bloomFilter & (1L << term)) != 0
                && (largeSet == null ? containsLinear(terms, 0, size, term) : largeSet.contains(term));
    }

    int size() {
        return size;
    }

    long get(int index) {
        return terms[index];
    }
}
