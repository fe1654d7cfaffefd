package com.saltmarsh.auction;

import java.util.Arrays;

/** A reusable sorted array of distinct terms. */
final class TermSet {
    private long[] terms = new long[8];
    private int size;

    void clear() {
        size = 0;
    }

    void add(long term) {
        int index = ~Arrays.binarySearch(terms, 0, size, term);
        if (index < 0) {
            return;
        }
        if (size == terms.length) {
            terms = Arrays.copyOf(terms, size * 2);
        }
        System.arraycopy(terms, index, terms, index + 1, size - index);
        terms[index] = term;
        size++;
    }

    boolean contains(long term) {
        return Arrays.binarySearch(terms, 0, size, term) >= 0;
    }

    int size() {
        return size;
    }

    long get(int index) {
        return terms[index];
    }
}
