package com.saltmarsh.auction;

/** Reads the candidates of one {@link PostingList} in descending price under one {@link Pricing}. Reused. */
final class ListCursor {
    /** The value of {@link #priceMicros} at the end. Every price is above it. */
    static final long NO_PRICE = 0;

    private final PostingList chunkView = new PostingList();

    PostingList list = chunkView;
    Pricing pricing;
    int audienceDimension;
    int termIndex;
    int position;

    /** An upper bound on the price of the next candidate. It is exact once {@link #position} is at a candidate. */
    long priceMicros;

    private final PostingScanner scanner;
    private long firstSortKey;
    private boolean isAtCandidate;

    ListCursor(PostingScanner scanner, Pricing pricing) {
        this.scanner = scanner;
        this.pricing = pricing;
    }

    void open(Object packedList, Pricing newPricing, int newAudienceDimension, int newTermIndex) {
        list = PostingList.unpack(packedList, chunkView);
        pricing = newPricing;
        audienceDimension = newAudienceDimension;
        termIndex = newTermIndex;
        firstSortKey = list.getWord(0, Postings.SORT_KEY);
        rewind();
    }

    /** Returns to the start of the list, which must not have changed since {@link #open}. */
    void rewind() {
        position = 0;
        priceMicros = pricing.getPriceMicros(firstSortKey);
        isAtCandidate = false;
    }

    /** Returns a lower bound on the price of the next candidate. */
    long getLowerBoundMicros() {
        return isAtCandidate ? priceMicros : NO_PRICE;
    }

    /** Moves to the next candidate, unless its price is below {@code minPriceMicros}, which is positive. */
    void seekCandidate(long minPriceMicros) {
        if (isAtCandidate || priceMicros < minPriceMicros) {
            return;
        }
        position = scanner.findCandidate(list, position, pricing, minPriceMicros);
        priceMicros = position == PostingScanner.END
                ? NO_PRICE
                : pricing.getPriceMicros(list.getWord(position, Postings.SORT_KEY));
        isAtCandidate = priceMicros >= minPriceMicros;
    }

    /** Leaves the current candidate. {@link #priceMicros} stays the same only if the next one is tied with it. */
    void skipCandidate() {
        position++;
        isAtCandidate = false;
        seekCandidate(priceMicros);
    }

    /** Returns the number of positions from the current candidate to the last posting with its price. */
    int countTiedPositions() {
        int endPosition = priceMicros == pricing.floorMicros
                ? list.getEndPosition()
                : list.findPosition(Postings.encodeSortKey(priceMicros - 1, 0));
        return endPosition - position;
    }
}
