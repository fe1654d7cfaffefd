package com.saltmarsh.auction;

import java.util.Arrays;

/** The sorted terms of a long targeting list. Interned, because campaigns often share such a list and edits keep it. */
final class SharedTermList {
    final long[] sortedTerms;

    SharedTermList(long[] sortedTerms) {
        this.sortedTerms = sortedTerms;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof SharedTermList list && Arrays.equals(sortedTerms, list.sortedTerms);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(sortedTerms);
    }
}
