package com.saltmarsh.auction;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The cursors of all lists that one impression reaches, and their merge by price. Reused.
 *
 * <p>Opening a list takes two dependent cache misses: its slot in the table, and its first postings. Lists are opened in
 * batches, with one loop for each of these, so that the misses of a batch overlap.
 */
final class ListCursors {
    /** The cost of opening a pricing or a list. It also bounds the memory of their pools. */
    static final int POOL_ENTRY_STEPS = 8;

    private static final int BATCH_SIZE = 32;

    private final PostingTable table;
    private final Query query;
    private final PostingScanner scanner;

    // These rarely grow, because the first growth after a warm-up would deoptimize the match.
    private Pricing[] pricings = {};
    private ListCursor[] cursors = {};

    // Copies from each cursor, with which a runner-up is found without reading hundreds of cursors.
    private long[] upperBoundsMicros = {};
    private long[] lowerBoundsMicros = {};
    private int pricingCount;
    private int cursorCount;
    private long pricingSerialNumber;

    // The impressions of a request usually start with the same deal, whose lists are then looked up once.
    private long firstDealTerm;
    private int firstDealCursorCount;

    // The batch of lists to open. An origin has the pricing's index, the audience dimension and the term's index.
    private final long[] keys = new long[BATCH_SIZE];
    private final long[] origins = new long[BATCH_SIZE];
    private final @Nullable Object[] packedLists = new Object[BATCH_SIZE];
    private int keyCount;

    /** Keeps the compiler from dropping the loads that prefetch. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    ListCursors(PostingTable table, Query query, PostingScanner scanner) {
        this.table = table;
        this.query = query;
        this.scanner = scanner;
    }

    ListCursor get(int cursorIndex) {
        return cursors[cursorIndex];
    }

    /** Forgets the lists of the previous impression, because the request or the index has changed. */
    void invalidate() {
        firstDealCursorCount = 0;
    }

    void clear() {
        pricingCount = 0;
        cursorCount = 0;
        keyCount = 0;
    }

    /** Adds the lists of one deal at one floor. {@link #finishOpening} must follow the last call. */
    void addPricing(int dealIndex, long floorMicros) {
        query.work.countSteps(POOL_ENTRY_STEPS);
        if (pricingCount == pricings.length) {
            pricings = growPool(pricings, () -> new Pricing(query));
        }
        pricings[pricingCount].reset(++pricingSerialNumber, dealIndex, floorMicros);
        if (scanner.excludesAllCampaigns(pricings[pricingCount])) {
            return;
        }
        long dealTerm = query.getDealTerm(dealIndex);
        if (pricingCount++ == 0) {
            if (firstDealCursorCount > 0 && firstDealTerm == dealTerm) {
                while (cursorCount < firstDealCursorCount) {
                    cursors[cursorCount].rewind();
                    copyBounds(cursorCount++);
                }
                return;
            }
            firstDealTerm = dealTerm;
            firstDealCursorCount = 0;
        }
        addDealKeys(dealTerm);
        if (table.hasWildcardDeal()) {
            addDealKeys(PostingTable.WILDCARD);
        }
    }

    /** Opens the lists that are still pending. */
    void finishOpening() {
        openBatch();
        if (firstDealCursorCount == 0 && query.getRequest().impressions().size() > 1) {
            while (firstDealCursorCount < cursorCount && cursors[firstDealCursorCount].pricing == pricings[0]) {
                firstDealCursorCount++;
            }
        }
    }

    /** Adds the indexes of the cursors with the highest remaining price to {@code tiedIndexes}, which is empty. */
    void findHighest(IntArrayList tiedIndexes) {
        query.work.countSteps(cursorCount + cursorCount / 2);
        if (cursorCount == 0) {
            return;
        }
        long highestPriceMicros = ListCursor.NO_PRICE + 1;
        long secondUpperBoundMicros = highestPriceMicros;
        long topUpperBoundMicros = upperBoundsMicros[0];
        int topIndex = 0;
        for (int cursorIndex = 0; cursorIndex < cursorCount; cursorIndex++) {
            highestPriceMicros = Math.max(highestPriceMicros, lowerBoundsMicros[cursorIndex]);
        }
        for (int cursorIndex = 1; cursorIndex < cursorCount; cursorIndex++) {
            long upperBoundMicros = upperBoundsMicros[cursorIndex];
            topIndex = upperBoundMicros > topUpperBoundMicros ? cursorIndex : topIndex;
            secondUpperBoundMicros = Math.max(secondUpperBoundMicros, Math.min(upperBoundMicros, topUpperBoundMicros));
            topUpperBoundMicros = Math.max(topUpperBoundMicros, upperBoundMicros);
        }
        // This seek reads only postings that every order of the cursors would read.
        cursors[topIndex].seekCandidate(secondUpperBoundMicros);
        copyBounds(topIndex);
        if (lowerBoundsMicros[topIndex] > secondUpperBoundMicros) {
            tiedIndexes.add(topIndex);
            return;
        }
        for (int cursorIndex = 0; cursorIndex < cursorCount; cursorIndex++) {
            if (upperBoundsMicros[cursorIndex] < highestPriceMicros) {
                continue;
            }
            ListCursor cursor = cursors[cursorIndex];
            cursor.seekCandidate(highestPriceMicros);
            copyBounds(cursorIndex);
            if (cursor.priceMicros > highestPriceMicros) {
                highestPriceMicros = cursor.priceMicros;
                tiedIndexes.clear();
            }
            if (cursor.priceMicros == highestPriceMicros) {
                tiedIndexes.add(cursorIndex);
            }
        }
    }

    /** Must follow each move of a cursor. */
    void copyBounds(int cursorIndex) {
        query.work.countSteps(2);
        ListCursor cursor = cursors[cursorIndex];
        upperBoundsMicros[cursorIndex] = cursor.priceMicros;
        lowerBoundsMicros[cursorIndex] = cursor.getLowerBoundMicros();
    }

    private void addDealKeys(long dealTerm) {
        long dealHash = PostingTable.hashDeal(dealTerm);
        long campaignCounts = table.getAudienceCounts(dealTerm);
        for (int dimension = Terms.DOMAIN; dimension <= Terms.SEGMENT; dimension++) {
            if (PostingTable.hasAudience(campaignCounts, dimension)) {
                TermSet terms = query.getTerms(dimension);
                for (int termIndex = 0; termIndex < terms.size(); termIndex++) {
                    addKey(PostingTable.computeKey(dealHash, dimension, terms.get(termIndex)), dimension, termIndex);
                }
            }
        }
        int dimension = PostingTable.NO_AUDIENCE;
        addKey(PostingTable.computeKey(dealHash, dimension, PostingTable.WILDCARD), dimension, 0);
    }

    private void addKey(long key, int audienceDimension, int termIndex) {
        if (keyCount == BATCH_SIZE) {
            openBatch();
        }
        keys[keyCount] = key;
        origins[keyCount++] = ((long) (pricingCount - 1) << Integer.SIZE) | (termIndex << 8) | audienceDimension;
    }

    private void openBatch() {
        ListMap lists = table.lists;
        int count = keyCount;
        keyCount = 0;
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += lists.prefetch(keys[index]);
        }
        int listCount = 0;
        for (int index = 0; index < count; index++) {
            Object packedList = lists.get(keys[index]);
            if (packedList != null) {
                packedLists[listCount] = packedList;
                origins[listCount++] = origins[index];
                sum += PostingList.prefetch(packedList);
            }
        }
        prefetchSum = sum;
        query.work.countSteps(listCount * POOL_ENTRY_STEPS);
        if (cursorCount + listCount > cursors.length) {
            cursors = growPool(cursors, () -> new ListCursor(scanner, pricings[0]));
            upperBoundsMicros = Arrays.copyOf(upperBoundsMicros, cursors.length);
            lowerBoundsMicros = Arrays.copyOf(lowerBoundsMicros, cursors.length);
        }
        for (int index = 0; index < listCount; index++) {
            long origin = origins[index];
            Pricing pricing = pricings[(int) (origin >>> Integer.SIZE)];
            cursors[cursorCount].open(
                    Objects.requireNonNull(packedLists[index]), pricing, (int) origin & 0xFF, (int) origin >>> 8);
            copyBounds(cursorCount++);
        }
    }

    private static <T> T[] growPool(T[] pool, Supplier<T> factory) {
        T[] grown = Arrays.copyOf(pool, 2 * pool.length + 2 * BATCH_SIZE);
        Arrays.setAll(grown, index -> index < pool.length ? pool[index] : factory.get());
        return grown;
    }
}
