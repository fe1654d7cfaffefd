package com.saltmarsh.auction;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * The posting lists, keyed by a deal and an audience term, which is a domain or a segment. Either part can be a
 * wildcard. A campaign has few keys whatever the size of its lists, and {@link TermFilters} covers the other lists.
 */
final class PostingTable {
    /** The audience dimension of a campaign whose keys have neither a domain nor a segment. */
    static final int NO_AUDIENCE = Terms.DIMENSION_COUNT;

    /** Bounds the duration of an edit or an exhaustion. */
    private static final int MAX_KEY_COUNT = 128;

    /** Keeps memory linear in the size of a campaign's lists. */
    private static final int MAX_KEYS_PER_TERM = 2;

    private static final long WILDCARD = 0;

    /** The table grows one shard at a time, because rehashing all keys at once would delay requests. */
    private static final int SHARD_BITS = 6;

    /** Receives the lists that a query reaches, each with the index of its audience term in the query. */
    interface ListVisitor {
        void visitList(Object packedList, int audienceDimension, int termIndex);
    }

    /** The values are results of {@link PostingList#pack}. */
    private final List<Long2ObjectOpenHashMap<Object>> shards = Stream.generate(
                    () -> new Long2ObjectOpenHashMap<Object>())
            .limit(1 << SHARD_BITS)
            .toList();

    private final ChunkPool chunkPool = new ChunkPool();

    /** A prefix is a deal with an audience dimension. A query skips the terms of a prefix that no campaign has. */
    private final Long2IntOpenHashMap campaignCountsByPrefix = new Long2IntOpenHashMap();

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
            list.removePosting(getSortKey(campaign), chunkPool, campaigns);
            postingCount--;
        });
    }

    void flipSignatureBits(IndexedCampaign campaign, long bits) {
        editLists(campaign, list -> list.flipSignatureBits(getSortKey(campaign), bits));
    }

    /** Returns a word of the campaign's postings, which are all equal. */
    long getPostingWord(IndexedCampaign campaign, int wordIndex) {
        PostingList list = getList(computeKey(campaign, 0, selectAudienceDimension(campaign), 0));
        return list.getWord(list.findPosition(getSortKey(campaign)), wordIndex);
    }

    void findLists(Query query, int dealIndex, ListVisitor visitor) {
        findDealLists(query, query.getDealTerm(dealIndex), visitor);
        findDealLists(query, WILDCARD, visitor);
    }

    private void findDealLists(Query query, long dealTerm, ListVisitor visitor) {
        for (int dimension = Terms.DOMAIN; dimension <= Terms.SEGMENT; dimension++) {
            long prefix = computePrefix(dealTerm, dimension);
            if (campaignCountsByPrefix.containsKey(prefix)) {
                TermSet terms = query.getTerms(dimension);
                for (int termIndex = 0; termIndex < terms.size(); termIndex++) {
                    visitList(prefix + terms.get(termIndex), dimension, termIndex, visitor);
                }
            }
        }
        visitList(computePrefix(dealTerm, NO_AUDIENCE) + WILDCARD, NO_AUDIENCE, 0, visitor);
    }

    private void visitList(long key, int audienceDimension, int termIndex, ListVisitor visitor) {
        Object packedList = getShard(key).get(key);
        if (packedList != null) {
            visitor.visitList(packedList, audienceDimension, termIndex);
        }
    }

    private void countPrefixes(IndexedCampaign campaign, int increment) {
        int dimension = selectAudienceDimension(campaign);
        for (int index = 0; dimension != NO_AUDIENCE && index < countKeyDeals(campaign); index++) {
            long prefix = computePrefix(getKeyDeal(campaign, index), dimension);
            if (campaignCountsByPrefix.addTo(prefix, increment) + increment == 0) {
                campaignCountsByPrefix.remove(prefix);
            }
        }
    }

    private void editLists(IndexedCampaign campaign, Consumer<PostingList> editor) {
        visitKeys(campaign, key -> {
            Object packedList = getShard(key).get(key);
            PostingList list =
                    packedList == null ? new PostingList() : PostingList.unpack(packedList, new PostingList());
            editor.accept(list);
            if (list.isEmpty()) {
                getShard(key).remove(key);
            } else if (!list.pack().equals(packedList)) {
                getShard(key).put(key, list.pack());
            }
        });
    }

    private PostingList getList(long key) {
        return PostingList.unpack(Objects.requireNonNull(getShard(key).get(key)), new PostingList());
    }

    private Long2ObjectOpenHashMap<Object> getShard(long key) {
        return shards.get((int) (key >>> (Long.SIZE - SHARD_BITS)));
    }

    private static void visitKeys(IndexedCampaign campaign, LongConsumer visitor) {
        int dimension = selectAudienceDimension(campaign);
        int termCount = dimension == NO_AUDIENCE ? 1 : campaign.getTermCount(dimension);
        for (int dealIndex = 0; dealIndex < countKeyDeals(campaign); dealIndex++) {
            for (int termIndex = 0; termIndex < termCount; termIndex++) {
                visitor.accept(computeKey(campaign, dealIndex, dimension, termIndex));
            }
        }
    }

    private static long computeKey(IndexedCampaign campaign, int dealIndex, int dimension, int termIndex) {
        return computePrefix(getKeyDeal(campaign, dealIndex), dimension)
                + (dimension == NO_AUDIENCE ? WILDCARD : campaign.getTerm(dimension, termIndex));
    }

    private static long computePrefix(long dealTerm, int audienceDimension) {
        return HashCommon.murmurHash3(dealTerm + ((long) audienceDimension << Integer.SIZE));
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

    private static long getSortKey(IndexedCampaign campaign) {
        return Postings.encodeSortKey(campaign.bidPriceMicros, campaign.campaignIndex);
    }
}
