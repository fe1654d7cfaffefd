package com.saltmarsh.auction;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * The posting lists, keyed by a deal and an audience term, which is a domain or a segment. Either part can be a
 * wildcard. A campaign has few keys whatever the size of its lists, and {@link TermFilters} covers the other lists.
 */
final class PostingTable {
    /** The audience dimension of a campaign whose keys have neither a domain nor a segment. */
    static final int NO_AUDIENCE = Terms.DIMENSION_COUNT;

    static final long WILDCARD = 0;

    /** Bounds the duration of an edit or an exhaustion. */
    private static final int MAX_KEY_COUNT = 128;

    /** Keeps memory linear in the size of a campaign's lists. */
    private static final int MAX_KEYS_PER_TERM = 2;

    final ListMap lists = new ListMap();

    private final ChunkPool chunkPool = new ChunkPool();
    private PostingList chunkView = new PostingList();
    private final LongArrayList editedKeys = new LongArrayList();

    /** By deal, the campaigns that are keyed by a domain in the low half, and by a segment in the high half. */
    private final Long2LongOpenHashMap audienceCountsByDeal = new Long2LongOpenHashMap(64, Hash.FAST_LOAD_FACTOR);

    private int wildcardDealCount;

    /** Keeps the compiler from dropping the loads that prefetch. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    private final IntFunction<IndexedCampaign> campaigns;
    private long postingCount;

    PostingTable(IntFunction<IndexedCampaign> campaigns) {
        this.campaigns = campaigns;
    }

    long getPostingCount() {
        return postingCount;
    }

    /** Returns the mask of the dimensions that the campaign's keys decide. */
    static int findKeyDimensions(IndexedCampaign campaign) {
        int audienceDimension = selectAudienceDimension(campaign);
        return (isKeyedByDeal(campaign) ? 1 << Terms.DEAL : 0)
                | (audienceDimension == NO_AUDIENCE ? 0 : 1 << audienceDimension);
    }

    void addPostings(IndexedCampaign campaign, long[] posting) {
        countPrefixes(campaign, 1);
        editLists(campaign, list -> {
            list.addPosting(posting, chunkPool, campaigns);
            postingCount++;
        });
    }

    void removePostings(IndexedCampaign campaign) {
        countPrefixes(campaign, -1);
        editLists(campaign, list -> {
            list.removePosting(campaign.getSortKey(), chunkPool, campaigns);
            postingCount--;
        });
    }

    void flipSignatureBits(IndexedCampaign campaign, long bits) {
        editLists(campaign, list -> list.flipSignatureBits(campaign.getSortKey(), bits));
    }

    /** Returns a word of the campaign's postings, which are all equal. */
    long getPostingWord(IndexedCampaign campaign, int wordIndex) {
        listKeys(campaign);
        PostingList list = PostingList.unpack(Objects.requireNonNull(lists.get(editedKeys.getLong(0))), chunkView);
        return list.getWord(list.findPosition(campaign.getSortKey()), wordIndex);
    }

    /** Returns whether any campaign has too many deals to be keyed by them. */
    boolean hasWildcardDeal() {
        return wildcardDealCount > 0;
    }

    /** Returns the argument of {@link #hasAudience}, with which a query skips the terms of an unused dimension. */
    long getAudienceCounts(long dealTerm) {
        return audienceCountsByDeal.get(dealTerm);
    }

    static boolean hasAudience(long audienceCounts, int dimension) {
        return (int) (audienceCounts >>> getCountShift(dimension)) != 0;
    }

    static long hashDeal(long dealTerm) {
        return Terms.combineHash(0, dealTerm);
    }

    /** Each dimension has its own odd multiplier, so that a domain and an equal segment have different keys. */
    static long computeKey(long dealHash, int audienceDimension, long audienceTerm) {
        return dealHash * (2 * audienceDimension + 1) + audienceTerm;
    }

    private static int getCountShift(int dimension) {
        return (dimension - Terms.DOMAIN) * Integer.SIZE;
    }

    private void countPrefixes(IndexedCampaign campaign, int increment) {
        wildcardDealCount += isKeyedByDeal(campaign) ? 0 : increment;
        int dimension = selectAudienceDimension(campaign);
        for (int index = 0; dimension != NO_AUDIENCE && index < countKeyDeals(campaign); index++) {
            long dealTerm = getKeyDeal(campaign, index);
            long delta = (long) increment << getCountShift(dimension);
            if (audienceCountsByDeal.addTo(dealTerm, delta) + delta == 0) {
                audienceCountsByDeal.remove(dealTerm);
            }
        }
    }

    private void editLists(IndexedCampaign campaign, Consumer<PostingList> editor) {
        listKeys(campaign);
        long sum = 0;
        for (int index = 0; index < editedKeys.size(); index++) {
            sum += lists.prefetch(editedKeys.getLong(index));
        }
        for (int index = 0; index < editedKeys.size(); index++) {
            Object packedList = lists.get(editedKeys.getLong(index));
            sum += packedList == null ? 0 : PostingList.prefetch(packedList);
        }
        prefetchSum = sum;
        for (int index = 0; index < editedKeys.size(); index++) {
            long key = editedKeys.getLong(index);
            Object packedList = lists.get(key);
            // The view itself is stored if the edit splits its chunk.
            PostingList list = packedList == null ? chunkView.clear() : PostingList.unpack(packedList, chunkView);
            editor.accept(list);
            if (list.isEmpty()) {
                lists.remove(key);
            } else if (!list.pack().equals(packedList)) {
                lists.put(key, list.pack());
            }
            if (chunkView.getChunkCount() > 1) {
                chunkView = new PostingList();
            }
        }
    }

    private void listKeys(IndexedCampaign campaign) {
        editedKeys.clear();
        int dimension = selectAudienceDimension(campaign);
        int termCount = dimension == NO_AUDIENCE ? 1 : campaign.getTermCount(dimension);
        for (int dealIndex = 0; dealIndex < countKeyDeals(campaign); dealIndex++) {
            long dealHash = hashDeal(getKeyDeal(campaign, dealIndex));
            for (int termIndex = 0; termIndex < termCount; termIndex++) {
                long term = dimension == NO_AUDIENCE ? WILDCARD : campaign.getTerm(dimension, termIndex);
                editedKeys.add(computeKey(dealHash, dimension, term));
            }
        }
    }

    private static int selectAudienceDimension(IndexedCampaign campaign) {
        int dealCount = countKeyDeals(campaign);
        for (int dimension = Terms.DOMAIN; dimension <= Terms.SEGMENT; dimension++) {
            int termCount = campaign.getTermCount(dimension);
            int maxKeyCount = Math.min(MAX_KEY_COUNT, MAX_KEYS_PER_TERM * (dealCount + termCount));
            if (termCount > 0 && dealCount * termCount <= maxKeyCount) {
                return dimension;
            }
        }
        return NO_AUDIENCE;
    }

    private static boolean isKeyedByDeal(IndexedCampaign campaign) {
        return campaign.getTermCount(Terms.DEAL) <= MAX_KEY_COUNT;
    }

    private static int countKeyDeals(IndexedCampaign campaign) {
        return isKeyedByDeal(campaign) ? campaign.getTermCount(Terms.DEAL) : 1;
    }

    private static long getKeyDeal(IndexedCampaign campaign, int dealIndex) {
        return isKeyedByDeal(campaign) ? campaign.getTerm(Terms.DEAL, dealIndex) : WILDCARD;
    }
}
