package com.saltmarsh.auction;

/**
 * Packs a price and a campaign index into one {@code long}, a posting. In ascending numeric order, a leaf of the index
 * holds one bid posting per campaign by descending bid price, and then one maximum posting, by descending maximum
 * price, for each campaign that can raise its price to a floor.
 */
final class Postings {
    private static final int INDEX_BITS = 23;

    static final int MAX_CAMPAIGN_INDEX = (1 << INDEX_BITS) - 1;
    static final long MAX_PRICE_MICROS = Long.MAX_VALUE >> INDEX_BITS;

    /** Sorts after every bid posting, and not after any maximum posting. */
    static final long FIRST_MAX_POSTING = 0;

    private Postings() {}

    static long encodeBid(long bidPriceMicros, int campaignIndex) {
        return Long.MIN_VALUE | encodeMax(bidPriceMicros, campaignIndex);
    }

    static long encodeMax(long maxPriceMicros, int campaignIndex) {
        return ((MAX_PRICE_MICROS - maxPriceMicros) << INDEX_BITS) | campaignIndex;
    }

    static boolean isBid(long posting) {
        return posting < FIRST_MAX_POSTING;
    }

    static long getPriceMicros(long posting) {
        return MAX_PRICE_MICROS - ((posting & Long.MAX_VALUE) >> INDEX_BITS);
    }

    static int getCampaignIndex(long posting) {
        return (int) posting & MAX_CAMPAIGN_INDEX;
    }
}
