package com.saltmarsh.auction;

/**
 * The layout of a posting, which is one campaign in one {@link PostingList}. Its four words reject nearly every campaign
 * that cannot bid, without the cache misses of reading the campaign.
 */
final class Postings {
    static final int WORD_COUNT = 4;

    /** The bid price and the campaign index. Ascending keys have descending prices. */
    static final int SORT_KEY = 0;

    /** See {@link Signatures}. */
    static final int SIGNATURE = 1;

    /** One id of {@link CreativeFilters} for each of its kinds. */
    static final int CREATIVE_FILTERS = 2;

    /** The maximum price, and an id of {@link TermFilters}. */
    static final int LIMITS = 3;

    private static final int INDEX_BITS = 23;

    static final int MAX_CAMPAIGN_INDEX = (1 << INDEX_BITS) - 1;
    static final long MAX_PRICE_MICROS = Long.MAX_VALUE >> INDEX_BITS;

    private static final int TERM_FILTER_BITS = INDEX_BITS + 1;

    private Postings() {}

    static long encodeSortKey(long bidPriceMicros, int campaignIndex) {
        return ((MAX_PRICE_MICROS - bidPriceMicros) << INDEX_BITS) | campaignIndex;
    }

    static long getBidPriceMicros(long sortKey) {
        return MAX_PRICE_MICROS - (sortKey >> INDEX_BITS);
    }

    static int getCampaignIndex(long sortKey) {
        return (int) sortKey & MAX_CAMPAIGN_INDEX;
    }

    static long encodeLimits(long maxPriceMicros, int termFilterId) {
        return (maxPriceMicros << TERM_FILTER_BITS) | termFilterId;
    }

    static long getMaxPriceMicros(long limits) {
        return limits >>> TERM_FILTER_BITS;
    }

    static int getTermFilterId(long limits) {
        return (int) limits & ((1 << TERM_FILTER_BITS) - 1);
    }
}
