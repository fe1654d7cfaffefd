package com.saltmarsh.auction;

import java.util.List;
import java.util.function.ToLongFunction;

/** An immutable list of terms, with a 64-bit Bloom filter that spares most comparisons from reading them. */
final class TermList {
    static final TermList EMPTY = new TermList(new long[0]);

    /** Has the bit {@code 1L << term} of each term, like the filter of a {@link TermSet}. */
    final long bloomFilter;

    final long[] terms;

    private TermList(long[] terms) {
        this.terms = terms;
        long filter = 0;
        for (long term : terms) {
            filter |= 1L << term;
        }
        bloomFilter = filter;
    }

    static TermList wrap(long[] terms) {
        return terms.length == 0 ? EMPTY : new TermList(terms);
    }

    static <T> TermList of(List<T> values, ToLongFunction<T> hasher) {
        if (values.isEmpty()) {
            return EMPTY;
        }
        long[] terms = new long[values.size()];
        for (int index = 0; index < terms.length; index++) {
            terms[index] = hasher.applyAsLong(values.get(index));
        }
        return new TermList(terms);
    }

    boolean isEmpty() {
        return bloomFilter == 0;
    }

    /** Returns a hash of {@code seed} and the terms in their order. */
    long computeFingerprint(long seed) {
        long fingerprint = Terms.combineHash(seed, terms.length);
        for (long term : terms) {
            fingerprint = Terms.combineHash(fingerprint, term);
        }
        return fingerprint;
    }
}
