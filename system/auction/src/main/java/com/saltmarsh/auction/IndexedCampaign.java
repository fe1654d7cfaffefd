package com.saltmarsh.auction;

import java.util.Arrays;

/**
 * A reusable view of the part of a campaign that decides its eligibility and price. That part is one immutable array,
 * so a match reads a few adjacent cache lines, and a collector has one object without references. The array has:
 *
 * <ol>
 *   <li>the header, up to {@link #CREATIVES};
 *   <li>for each creative: its format, the ids of its advertiser and content classes, and the id of its markup class
 *       with the end of its keys;
 *   <li>for each dimension: its sorted terms, or the id of a shared list;
 *   <li>for each creative its keys: the term of its id, followed by a video's pod keys;
 *   <li>the id of its exclusion class, if it has one;
 *   <li>the start time and the end time.
 * </ol>
 */
final class IndexedCampaign {
    static final int NO_MATCH = -1;

    /** See {@link Postings#SORT_KEY}. */
    static final int SORT_KEY = 0;

    /** See {@link #encodeLimits}. */
    static final int LIMITS = 1;

    static final int REVISION = 2;

    /** The end of each dimension relative to the first term, in {@link #OFFSET_BITS} each. */
    static final int END_OFFSETS = 3;

    // The unions of the Bloom filters of the creatives' classes.
    static final int ADVERTISER_FILTER = 4;
    static final int CONTENT_FILTER = 5;

    static final int CREATIVES = 6;
    static final int CREATIVE_LENGTH = 3;
    static final int OFFSET_BITS = Long.SIZE / Terms.DIMENSION_COUNT;

    /** A flag in {@link #LIMITS}. */
    static final long HAS_EXCLUSIONS = 1L << 18;

    private static final int CREATIVE_COUNT_BITS = 12;
    private static final int MAX_PRICE_SHIFT = 24;
    private static final long[] NO_WORDS = {};

    private final CampaignEncoder encoder;
    private long[] words = NO_WORDS;

    IndexedCampaign(CampaignEncoder encoder) {
        this.encoder = encoder;
    }

    static long encodeLimits(long maxPriceMicros, int sharedDimensions, int creativeCount) {
        return (maxPriceMicros << MAX_PRICE_SHIFT) | ((long) sharedDimensions << CREATIVE_COUNT_BITS) | creativeCount;
    }

    static int getCreativeOffset(int creativeIndex) {
        return CREATIVES + creativeIndex * CREATIVE_LENGTH;
    }

    IndexedCampaign wrap(long[] newWords) {
        words = newWords;
        return this;
    }

    long[] getWords() {
        return words;
    }

    long getSortKey() {
        return words[SORT_KEY];
    }

    int getCampaignIndex() {
        return Postings.getCampaignIndex(getSortKey());
    }

    long getRevision() {
        return words[REVISION];
    }

    long getBidPriceMicros() {
        return Postings.getBidPriceMicros(getSortKey());
    }

    long getMaxPriceMicros() {
        return words[LIMITS] >>> MAX_PRICE_SHIFT;
    }

    long getStartMillis() {
        return words[words.length - 2];
    }

    long getEndMillis() {
        return words[words.length - 1];
    }

    boolean hasExclusions() {
        return (words[LIMITS] & HAS_EXCLUSIONS) != 0;
    }

    int getExclusionId() {
        return (int) words[words.length - 3];
    }

    ExclusionClass getExclusions() {
        return encoder.exclusions.get(getExclusionId());
    }

    boolean hasSchedule() {
        return getStartMillis() != Long.MIN_VALUE || getEndMillis() != Long.MAX_VALUE;
    }

    boolean isScheduledAt(long epochMillis) {
        return epochMillis >= getStartMillis() && epochMillis < getEndMillis();
    }

    /** See {@link AdvertiserClass#computeBloomFilter}. */
    long getAdvertiserFilter() {
        return words[ADVERTISER_FILTER];
    }

    /** See {@link ContentClass#computeBloomFilter}. */
    long getContentFilter() {
        return words[CONTENT_FILTER];
    }

    int getCreativeCount() {
        return (int) words[LIMITS] & ((1 << CREATIVE_COUNT_BITS) - 1);
    }

    long getFormatTerm(int creativeIndex) {
        return words[getCreativeOffset(creativeIndex)];
    }

    int getAdvertiserId(int creativeIndex) {
        return (int) (words[getCreativeOffset(creativeIndex) + 1] >>> Integer.SIZE);
    }

    int getContentId(int creativeIndex) {
        return (int) words[getCreativeOffset(creativeIndex) + 1];
    }

    int getMarkupId(int creativeIndex) {
        return (int) (words[getCreativeOffset(creativeIndex) + 2] >>> Integer.SIZE);
    }

    AdvertiserClass getAdvertiser(int creativeIndex) {
        return encoder.advertisers.get(getAdvertiserId(creativeIndex));
    }

    ContentClass getContent(int creativeIndex) {
        return encoder.contents.get(getContentId(creativeIndex));
    }

    MarkupClass getMarkup(int creativeIndex) {
        return encoder.markups.get(getMarkupId(creativeIndex));
    }

    /** Returns the duration of a video, or 0 for another format. */
    int getDurationSeconds(int creativeIndex) {
        return getFormatTerm(creativeIndex) == Terms.VIDEO
                ? ((VideoClass) getMarkup(creativeIndex)).durationSeconds()
                : 0;
    }

    long getIdTerm(int creativeIndex) {
        return words[getKeysOffset(creativeIndex)];
    }

    int getPodKeyCount(int creativeIndex) {
        return getKeysOffset(creativeIndex + 1) - getKeysOffset(creativeIndex) - 1;
    }

    long getPodKey(int creativeIndex, int keyIndex) {
        return words[getKeysOffset(creativeIndex) + 1 + keyIndex];
    }

    /** For the creative count, returns the end of the last creative's keys. */
    int getKeysOffset(int creativeIndex) {
        return getTermsOffset(Terms.DIMENSION_COUNT)
                + (creativeIndex == 0 ? 0 : (int) words[getCreativeOffset(creativeIndex) - 1]);
    }

    boolean isShared(int dimension) {
        return (words[LIMITS] & (1L << (CREATIVE_COUNT_BITS + dimension))) != 0;
    }

    int getSharedListId(int dimension) {
        return (int) words[getTermsOffset(dimension)];
    }

    /** For the dimension count, returns the end of the last dimension. */
    int getTermsOffset(int dimension) {
        long startOffsets = dimension == 0 ? 0 : words[END_OFFSETS] >>> ((dimension - 1) * OFFSET_BITS);
        return getCreativeOffset(getCreativeCount()) + ((int) startOffsets & ((1 << OFFSET_BITS) - 1));
    }

    int getTermCount(int dimension) {
        return isShared(dimension)
                ? getSharedList(dimension).length
                : getTermsOffset(dimension + 1) - getTermsOffset(dimension);
    }

    long getTerm(int dimension, int termIndex) {
        return isShared(dimension) ? getSharedList(dimension)[termIndex] : words[getTermsOffset(dimension) + termIndex];
    }

    boolean hasTerm(int dimension, long term) {
        if (isShared(dimension)) {
            return Arrays.binarySearch(getSharedList(dimension), term) >= 0;
        }
        int startOffset = getTermsOffset(dimension);
        int endOffset = getTermsOffset(dimension + 1);
        return endOffset - startOffset <= TermSet.MAX_LINEAR_SIZE
                ? TermSet.containsLinear(words, startOffset, endOffset, term)
                : Arrays.binarySearch(words, startOffset, endOffset, term) >= 0;
    }

    /** Returns a 64-bit hash of a dimension's terms. Their sum is one, because each term is a seeded hash. */
    long computeFingerprint(int dimension) {
        if (isShared(dimension)) {
            return encoder.sharedLists.getFingerprint(getSharedListId(dimension));
        }
        long fingerprint = 0;
        for (int offset = getTermsOffset(dimension); offset < getTermsOffset(dimension + 1); offset++) {
            fingerprint += words[offset];
        }
        return fingerprint;
    }

    /** Returns the index of the first of {@code queryTerms} that the campaign targets, or {@link #NO_MATCH}. */
    int findFirstTerm(int dimension, TermSet queryTerms) {
        for (int index = 0; index < queryTerms.size(); index++) {
            if (hasTerm(dimension, queryTerms.get(index))) {
                return index;
            }
        }
        return NO_MATCH;
    }

    /** Returns whether the campaign targets everything in {@code dimension}, or one of {@code queryTerms}. */
    boolean matchesDimension(int dimension, TermSet queryTerms) {
        int termCount = getTermCount(dimension);
        if (termCount > queryTerms.size()) {
            return findFirstTerm(dimension, queryTerms) != NO_MATCH;
        }
        for (int index = 0; index < termCount; index++) {
            if (queryTerms.contains(getTerm(dimension, index))) {
                return true;
            }
        }
        return termCount == 0;
    }

    private long[] getSharedList(int dimension) {
        return encoder.sharedLists.get(getSharedListId(dimension));
    }
}
