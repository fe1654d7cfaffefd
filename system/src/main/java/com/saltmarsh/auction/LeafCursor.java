package com.saltmarsh.auction;

import java.util.function.LongPredicate;

/** Reads one leaf in descending price, one group of tied postings at a time, down to the floor. Reused. */
final class LeafCursor {
    /** The value of {@link #nextPriceMicros} at the end. Every price is above it. */
    static final long END = 0;

    int dealIndex;
    int depth;
    long pathHash;
    long nextPriceMicros;

    private final LongPredicate postingFilter;
    private SortedLongSet leaf = new SortedLongSet();
    private long floorMicros;
    private int bidStartRank;
    private int bidCount;
    private int nextRank;
    private int maxStartRank;

    /** The cursor may skip a posting that {@code postingFilter} rejects. */
    LeafCursor(LongPredicate postingFilter) {
        this.postingFilter = postingFilter;
    }

    void open(SortedLongSet newLeaf, long newFloorMicros) {
        leaf = newLeaf;
        floorMicros = newFloorMicros;
        nextRank = 0;
        findNextPrice();
    }

    /**
     * Moves to the group at {@link #nextPriceMicros}, and returns its size. The group at the floor also holds every
     * maximum posting that reaches the floor.
     */
    int advanceGroup() {
        long priceMicros = nextPriceMicros;
        bidStartRank = nextRank;
        if (getBidPriceMicros(bidStartRank) == priceMicros) {
            boolean isTied = getBidPriceMicros(bidStartRank + 1) == priceMicros;
            nextRank = isTied ? leaf.findRank(Postings.encodeBid(priceMicros - 1, 0)) : bidStartRank + 1;
        }
        bidCount = nextRank - bidStartRank;
        if (priceMicros > floorMicros) {
            findNextPrice();
            return bidCount;
        }
        nextPriceMicros = END;
        maxStartRank = leaf.findRank(Postings.FIRST_MAX_POSTING);
        return bidCount + leaf.findRank(Postings.encodeMax(floorMicros - 1, 0)) - maxStartRank;
    }

    /** Returns the posting at {@code offset} in the current group. */
    long getPosting(int offset) {
        return leaf.get(offset < bidCount ? bidStartRank + offset : maxStartRank + offset - bidCount);
    }

    private void findNextPrice() {
        long firstFloorPosting = Postings.encodeBid(floorMicros, 0);
        nextPriceMicros = floorMicros;
        for (; nextRank < leaf.size(); nextRank++) {
            long posting = leaf.get(nextRank);
            if (posting >= firstFloorPosting) {
                return;
            }
            if (postingFilter.test(posting)) {
                nextPriceMicros = Postings.getPriceMicros(posting);
                return;
            }
        }
    }

    private long getBidPriceMicros(int rank) {
        if (rank >= leaf.size()) {
            return END;
        }
        long posting = leaf.get(rank);
        return Postings.isBid(posting) ? Postings.getPriceMicros(posting) : END;
    }
}
