package com.saltmarsh.auction;

/** Reads one leaf in descending price, one group of tied postings at a time, down to the floor. Reused. */
final class LeafCursor {
    /** The value of {@link #nextPriceMicros} at the end. Every price is above it. */
    static final long END = 0;

    int dealIndex;
    int depth;
    long pathHash;
    long nextPriceMicros;

    private SortedLongSet leaf = new SortedLongSet();
    private long floorMicros;
    private int bidStartRank;
    private int bidEndRank;
    private int maxStartRank;

    void open(SortedLongSet newLeaf, long newFloorMicros) {
        leaf = newLeaf;
        floorMicros = newFloorMicros;
        bidEndRank = 0;
        nextPriceMicros = Math.max(floorMicros, getBidPriceMicros(0));
    }

    /**
     * Moves to the group at {@link #nextPriceMicros}, and returns its size. The group at the floor also holds every
     * maximum posting that reaches the floor.
     */
    int advanceGroup() {
        long priceMicros = nextPriceMicros;
        bidStartRank = bidEndRank;
        if (getBidPriceMicros(bidStartRank) == priceMicros) {
            boolean isTied = getBidPriceMicros(bidStartRank + 1) == priceMicros;
            bidEndRank = isTied ? leaf.findRank(Postings.encodeBid(priceMicros - 1, 0)) : bidStartRank + 1;
        }
        int bidCount = bidEndRank - bidStartRank;
        if (priceMicros > floorMicros) {
            nextPriceMicros = Math.max(floorMicros, getBidPriceMicros(bidEndRank));
            return bidCount;
        }
        nextPriceMicros = END;
        maxStartRank = leaf.findRank(Postings.FIRST_MAX_POSTING);
        return bidCount + leaf.findRank(Postings.encodeMax(floorMicros - 1, 0)) - maxStartRank;
    }

    /** Returns the posting at {@code offset} in the current group. */
    long getPosting(int offset) {
        int bidCount = bidEndRank - bidStartRank;
        return leaf.get(offset < bidCount ? bidStartRank + offset : maxStartRank + offset - bidCount);
    }

    private long getBidPriceMicros(int rank) {
        if (rank >= leaf.size()) {
            return END;
        }
        long posting = leaf.get(rank);
        return Postings.isBid(posting) ? Postings.getPriceMicros(posting) : END;
    }
}
