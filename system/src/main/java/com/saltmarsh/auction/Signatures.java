package com.saltmarsh.auction;

/**
 * A signature is one {@code long} with a 12-bit Bloom filter of the terms of each dimension after the deal. A campaign
 * can match a query only if their filters intersect in every dimension, which rejects most postings without the cache
 * misses of reading the campaign.
 */
final class Signatures {
    private static final int FILTER_BITS = 12;
    private static final long FILTER_MASK = 0xFFF;
    private static final long HIGH_BITS = 0x800_800_800_800_800L;
    private static final long LOW_BITS = 0x7FF_7FF_7FF_7FF_7FFL;

    private Signatures() {}

    static long computeSignature(IndexedCampaign campaign) {
        long signature = 0;
        for (int dimension = Terms.DEAL + 1; dimension < Terms.DIMENSION_COUNT; dimension++) {
            signature = (signature << FILTER_BITS) | (campaign.getTermCount(dimension) == 0 ? FILTER_MASK : 0);
            for (int index = 0; index < campaign.getTermCount(dimension); index++) {
                signature |= selectBit(campaign.getTerm(dimension, index));
            }
        }
        return signature;
    }

    static long computeSignature(Query query) {
        long signature = 0;
        for (int dimension = Terms.DEAL + 1; dimension < Terms.DIMENSION_COUNT; dimension++) {
            TermSet terms = query.getTerms(dimension);
            // Without a term, the filter must still intersect the full filter of a campaign with no targeting list.
            signature = (signature << FILTER_BITS) | (terms.size() == 0 ? 1 : 0);
            for (int index = 0; index < terms.size(); index++) {
                signature |= selectBit(terms.get(index));
            }
        }
        return signature;
    }

    static boolean mayMatch(long campaignSignature, long querySignature) {
        long common = campaignSignature & querySignature;
        // The addition carries into the high bit of each filter that has any lower bit set.
        return ((((common & LOW_BITS) + LOW_BITS) | common) & HIGH_BITS) == HIGH_BITS;
    }

    private static long selectBit(long term) {
        return 1L << (((term >>> Integer.SIZE) * FILTER_BITS) >>> Integer.SIZE);
    }
}
