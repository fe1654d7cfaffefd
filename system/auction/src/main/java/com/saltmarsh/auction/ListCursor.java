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
        moveTo(scanner.findCandidate(list, position, pricing, minPriceMicros));
        isAtCandidate = priceMicros >= minPriceMicros;
    }

    /** Leaves the current candidate. {@link #priceMicros} stays the same only if the next one is tied with it. */
    void skipCandidate() {
        long tiedPriceMicros = priceMicros;
        moveTo(list.getNextPosition(position));
        isAtCandidate = false;
        seekCandidate(tiedPriceMicros);
    }

    /** Leaves the current candidate and returns true, unless the next posting has the same price. */
    boolean trySkipUntiedCandidate() {
        int nextPosition = list.getNextPosition(position);
        long nextPriceMicros = getPriceMicros(nextPosition);
        if (nextPriceMicros == priceMicros) {
            return false;
        }
        position = nextPosition;
        priceMicros = nextPriceMicros;
        isAtCandidate = false;
        return true;
    }

    private void moveTo(int newPosition) {
        position = newPosition;
        priceMicros = getPriceMicros(newPosition);
    }

    private long getPriceMicros(int postingPosition) {
        return postingPosition == PostingScanner.END
                ? NO_PRICE
                : pricing.getPriceMicros(list.getWord(postingPosition, Postings.SORT_KEY));
    }

    /** Returns the number of positions from the current candidate to the last posting with its price. */
    int countTiedPositions() {
        int endPosition = priceMicros == pricing.floorMicros
                ? list.getEndPosition()
                : list.findPosition(Postings.encodeSortKey(priceMicros - 1, 0));
        return endPosition - position;
    }
}
