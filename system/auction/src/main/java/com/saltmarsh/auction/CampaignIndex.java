package com.saltmarsh.auction;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignPart;
import com.saltmarsh.campaign.ExclusionSet;
import com.saltmarsh.openrtb.BidRequest;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the eligible campaigns of an impression in descending price. One thread writes it, and any number of threads
 * read it, each with its own {@link CampaignSearcher}. On one thread it is deterministic for one seed.
 *
 * <p>An active campaign has one posting in each of a few lists of the {@link PostingTable}. An edit replaces those
 * postings, and an exhaustion flips bits in them. A start or end time changes no list. A paused campaign has no
 * postings, but keeps its terms for its resumption.
 */
public final class CampaignIndex {
    public static final int MAX_CAMPAIGN_COUNT = Postings.MAX_CAMPAIGN_INDEX + 1;

    private static final int ALL_DIMENSIONS = (1 << Terms.DIMENSION_COUNT) - 1;

    // Averages of generated catalogs, with the unused capacity of arrays.
    private static final int BYTES_PER_CAMPAIGN = 300;
    private static final int BYTES_PER_POSTING = 48;
    private static final int BYTES_PER_FILTERED_TERM = 12;

    // Searchers read these, and never write them.
    final SequenceLock lock = new SequenceLock();
    final Terms terms;
    final CampaignEncoder encoder;
    final PostingTable postingTable = new PostingTable(this::getCampaign);
    final Signatures signatures = new Signatures();
    final TermFilters termFilters = new TermFilters();
    final CreativeFilters creativeFilters = new CreativeFilters();
    final SlotFilters slotFilters = new SlotFilters();
    final RefusedPrices refusedPrices = new RefusedPrices();

    private final CampaignSearcher writerSearcher;
    private final Int2IntOpenHashMap videoCountsByDurationSeconds = new Int2IntOpenHashMap();
    private final Int2IntOpenHashMap termFilterIdsByPausedIndex = new Int2IntOpenHashMap();
    private final BitSet activeIndexes = new BitSet();

    /** The arrays of {@link IndexedCampaign}. */
    private long[] @Nullable [] campaigns = {};

    private int campaignCount;

    /** Each change replaces the map, so that no searcher reads one that is being written. */
    private volatile Map<String, ExclusionSet> listsById = Map.of();

    public CampaignIndex(long tieSeed) {
        termFilterIdsByPausedIndex.defaultReturnValue(TermFilters.UNRESTRICTED);
        terms = new Terms(tieSeed);
        encoder = new CampaignEncoder(terms);
        writerSearcher = createSearcher(tieSeed);
    }

    /** May be called on any thread. */
    public CampaignSearcher createSearcher(long tieSeed) {
        return new CampaignSearcher(this, tieSeed);
    }

    /** Inserts or replaces a campaign. Its budget is ignored, and its refused price is kept. */
    public void put(int campaignIndex, Campaign campaign) {
        put(campaignIndex, /* revision= */ 0, campaign, Set.of());
    }

    /** Like {@link #put(int, Campaign)}, but keeps the {@code keptParts} of the campaign that it replaces. */
    public void put(int campaignIndex, long revision, Campaign campaign, Set<CampaignPart> keptParts) {
        Objects.checkIndex(campaignIndex, MAX_CAMPAIGN_COUNT);
        checkPrices(campaign);
        IndexedCampaign indexed = encoder.encode(
                campaignIndex, revision, campaign, keptParts, keptParts.isEmpty() ? null : getCampaign(campaignIndex));
        lock.beginWrite();
        try {
            replaceCampaign(indexed, campaign.status() == Campaign.Status.ACTIVE);
        } finally {
            lock.endWrite();
        }
    }

    private void replaceCampaign(IndexedCampaign indexed, boolean isActive) {
        int campaignIndex = indexed.getCampaignIndex();
        if (campaignIndex >= campaigns.length) {
            campaigns = Arrays.copyOf(campaigns, 2 * campaignIndex + 16);
        }
        // Creating the posting first keeps the filters that the edit does not change.
        long[] posting = isActive ? createPosting(indexed) : null;
        int previousFilterId = deactivateCampaign(campaignIndex);
        if (campaigns[campaignIndex] == null) {
            campaignCount++;
        } else {
            encoder.release(getCampaign(campaignIndex));
        }
        campaigns[campaignIndex] = indexed.getWords();
        activeIndexes.set(campaignIndex, posting != null);
        if (posting == null) {
            termFilterIdsByPausedIndex.put(campaignIndex, previousFilterId);
        } else {
            termFilters.releaseFilter(previousFilterId);
            postingTable.addPostings(indexed, posting);
            slotFilters.addCampaign(indexed);
            countVideos(indexed, 1);
        }
    }

    /** Inserts or replaces a shared exclusion list, or removes it if {@code list} is null. */
    public void putList(String listId, @Nullable ExclusionSet list) {
        Map<String, ExclusionSet> lists = new HashMap<>(listsById);
        lists.compute(listId, (_, _) -> list);
        lock.beginWrite();
        listsById = lists;
        lock.endWrite();
    }

    @Nullable
    ExclusionSet findList(String listId) {
        return listsById.get(listId);
    }

    /** Removes a campaign with all its parts, if the index has it. Its refused price is kept. */
    public void remove(int campaignIndex) {
        if (campaignIndex < campaigns.length && campaigns[campaignIndex] != null) {
            lock.beginWrite();
            try {
                termFilters.releaseFilter(deactivateCampaign(campaignIndex));
                encoder.release(getCampaign(campaignIndex));
                campaigns[campaignIndex] = null;
                campaignCount--;
            } finally {
                lock.endWrite();
            }
        }
    }

    /** Returns the id of the campaign's term filter, which the caller must release. */
    private int deactivateCampaign(int campaignIndex) {
        if (!activeIndexes.get(campaignIndex)) {
            return termFilterIdsByPausedIndex.remove(campaignIndex);
        }
        activeIndexes.clear(campaignIndex);
        return removePostings(getCampaign(campaignIndex));
    }

    /** Returns the approximate size of the index, which tells a growing catalog from garbage. */
    public long estimateHeapBytes() {
        return (long) BYTES_PER_CAMPAIGN * campaignCount
                + BYTES_PER_POSTING * postingTable.getPostingCount()
                + BYTES_PER_FILTERED_TERM * termFilters.getTermCount();
    }

    /** Sets whether the campaign can pay no price at all, or every price. */
    public void setExhausted(int campaignIndex, boolean exhausted) {
        setRefusedPrice(campaignIndex, exhausted ? 1 : RefusedPrices.NONE);
    }

    /**
     * Omits the campaign's bids from {@code priceMicros} up, for lack of budget. The campaign need not be in the index yet.
     *
     * <p>A negated price stands for a lack of released money, which makes no exhausted match. That state changes up to once
     * per bid, so it takes no lock: the change moves no posting, and a concurrent match sees each word before or after it.
     */
    public void setRefusedPrice(int campaignIndex, long priceMicros) {
        long previousMicros = refusedPrices.get(campaignIndex);
        if (priceMicros == previousMicros) {
            return;
        }
        if (!RefusedPrices.isExhausted(priceMicros) && !RefusedPrices.isExhausted(previousMicros)) {
            replaceRefusedPrice(campaignIndex, previousMicros, priceMicros);
            return;
        }
        lock.beginWrite();
        try {
            replaceRefusedPrice(campaignIndex, previousMicros, priceMicros);
        } finally {
            lock.endWrite();
        }
    }

    private void replaceRefusedPrice(int campaignIndex, long previousMicros, long priceMicros) {
        refusedPrices.set(campaignIndex, priceMicros);
        if (activeIndexes.get(campaignIndex)) {
            IndexedCampaign campaign = getCampaign(campaignIndex);
            long changedBits = Signatures.computeBudgetBits(campaign, previousMicros)
                    ^ Signatures.computeBudgetBits(campaign, priceMicros);
            if (changedBits != 0) {
                postingTable.flipSignatureBits(campaign, changedBits);
            }
        }
    }

    /** Returns whether the index has the campaign in {@code revision}. */
    public boolean hasRevision(int campaignIndex, long revision) {
        return campaignIndex < campaigns.length
                && campaigns[campaignIndex] != null
                && getCampaign(campaignIndex).getRevision() == revision;
    }

    /** Returns the searcher of the thread that writes the index, which needs no snapshot. */
    public CampaignSearcher getWriterSearcher() {
        return writerSearcher;
    }

    /** Calls {@link CampaignSearcher#loadRequest} on the writer's searcher. */
    public void loadRequest(BidRequest request, long epochMillis) {
        writerSearcher.loadRequest(request, epochMillis, List.of());
    }

    /** Calls {@link CampaignSearcher#match} on the writer's searcher. */
    public MatchCursor match(int impressionIndex) {
        return writerSearcher.match(impressionIndex);
    }

    int getCampaignCount() {
        return campaignCount;
    }

    private IndexedCampaign getCampaign(int campaignIndex) {
        return new IndexedCampaign(encoder).wrap(getWords(campaignIndex));
    }

    long[] getWords(int campaignIndex) {
        return Objects.requireNonNull(campaigns[campaignIndex]);
    }

    IntSet getVideoDurationsSeconds() {
        return videoCountsByDurationSeconds.keySet();
    }

    private long[] createPosting(IndexedCampaign campaign) {
        long signature = signatures.computeSignature(campaign, refusedPrices.get(campaign.getCampaignIndex()));
        int decidedDimensions = PostingTable.findKeyDimensions(campaign) | signatures.findExactDimensions(signature);
        int termFilterId = termFilters.acquireFilter(campaign, ALL_DIMENSIONS & ~decidedDimensions);
        long[] posting = new long[Postings.WORD_COUNT];
        posting[Postings.SORT_KEY] = campaign.getSortKey();
        posting[Postings.SIGNATURE] = signature;
        posting[Postings.CREATIVE_FILTERS] = creativeFilters.acquireFilters(campaign, encoder);
        posting[Postings.LIMITS] = Postings.encodeLimits(campaign.getMaxPriceMicros(), termFilterId);
        return posting;
    }

    /** Returns the id of their term filter, which the caller must release. */
    private int removePostings(IndexedCampaign campaign) {
        int termFilterId = Postings.getTermFilterId(postingTable.getPostingWord(campaign, Postings.LIMITS));
        creativeFilters.releaseFilters(postingTable.getPostingWord(campaign, Postings.CREATIVE_FILTERS));
        postingTable.removePostings(campaign);
        slotFilters.removeCampaign(campaign.getCampaignIndex());
        countVideos(campaign, -1);
        return termFilterId;
    }

    private void countVideos(IndexedCampaign campaign, int increment) {
        for (int index = 0; index < campaign.getCreativeCount(); index++) {
            int seconds = campaign.getDurationSeconds(index);
            if (seconds > 0 && videoCountsByDurationSeconds.addTo(seconds, increment) + increment == 0) {
                videoCountsByDurationSeconds.remove(seconds);
            }
        }
    }

    private static void checkPrices(Campaign campaign) {
        long bidPriceMicros = campaign.bidPriceMicros();
        long maxPriceMicros = campaign.maxBidPriceMicros();
        if (bidPriceMicros < 1 || maxPriceMicros < bidPriceMicros || maxPriceMicros > Postings.MAX_PRICE_MICROS) {
            throw new IllegalArgumentException(
                    "campaign id=%s must have 1 <= bidPriceMicros=%d <= maxBidPriceMicros=%d <= %d"
                            .formatted(campaign.id(), bidPriceMicros, maxPriceMicros, Postings.MAX_PRICE_MICROS));
        }
    }
}
