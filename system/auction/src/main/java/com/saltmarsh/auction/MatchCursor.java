package com.saltmarsh.auction;

import com.saltmarsh.openrtb.BidRequest;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The eligible campaigns of one impression in descending price. It is valid until the next call to its {@link
 * CampaignSearcher}, or the next change to the index.
 *
 * <p>The cursor merges the lists that the query reaches, and draws the candidates of one price in random order. A
 * campaign can be in several of those lists, for example under two of the user's segments. Only its canonical posting
 * is accepted, so each campaign appears once, and each tied campaign is first with the same probability.
 */
public final class MatchCursor {
    /** A tie over more positions than this is sampled, because listing its candidates would take too long. */
    private static final int MAX_LISTED_POSITIONS = 2 * PostingList.CHUNK_CAPACITY;

    /** Sampling ends after one draw for this many positions, and the remaining candidates are then listed. */
    private static final int POSITIONS_PER_DRAW = 16;
    /** The cost of opening a pricing or a list. It also bounds the memory of their pools. */
    private static final int POOL_ENTRY_STEPS = 8;

    private record PodWinner(int campaignIndex, int creativeIndex, int dealIndex, long priceMicros) {}

    private final CampaignIndex index;
    private final Query query;
    private final PostingScanner scanner;
    private final Evaluator evaluator;
    private final SplittableRandom random;
    private final PostingTable.ListVisitor listOpener = this::openList;
    private final TermSet dealFloorsMicros = new TermSet();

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

    // The tie at the current price. Its cursors' positions are numbered consecutively from their offsets.
    private final IntArrayList tiedCursorIndexes = new IntArrayList();
    private final LongArrayList tiedOffsets = new LongArrayList();
    private final TermSet sampledCampaignIndexes = new TermSet();
    private long tiedPositionCount;
    private long remainingDrawCount;

    /** Each has a cursor index in its high half and a position in its low half. */
    private final LongArrayList listedCandidates = new LongArrayList();

    /** The filled impressions, and the slots of pods that have no winner, which stays so because reservations only grow. */
    private final BitSet skippedImpressionIndexes = new BitSet();

    /** By impression index. A second search could find another winner than the one that the pod has reserved. */
    private final Int2ObjectOpenHashMap<PodWinner> podWinners = new Int2ObjectOpenHashMap<>();

    private @Nullable PodWinner podWinner;
    private boolean isAtStart;
    private long remainingRunnerUpSteps;
    private long indexVersion;
    private long epochMillis;
    private int campaignIndex;
    private int creativeIndex;
    private int bidDealIndex;
    private long priceMicros;

    MatchCursor(CampaignIndex index, Query query, long tieSeed) {
        this.index = index;
        this.query = query;
        scanner = new PostingScanner(index, query);
        evaluator = new Evaluator(query);
        random = new SplittableRandom(tieSeed);
    }

    /** Moves to the next eligible campaign that can pay its price, and returns false if there is none. */
    public boolean next() {
        if (!findNext()) {
            return false;
        }
        query.reserveCreative(index.getCampaign(campaignIndex).creatives[creativeIndex]);
        return true;
    }

    /**
     * Like {@link #next}, but with the steps that the request has for runners-up, and returns false once they are used.
     * Whether a request is refused therefore does not depend on how many runners-up its offers list.
     */
    public boolean nextRunnerUp() {
        long remainingWinnerSteps = query.work.getRemainingSteps();
        query.work.setRemainingSteps(remainingRunnerUpSteps);
        try {
            return remainingRunnerUpSteps > 0 && next();
        } catch (WorkLimitException _) {
            closeLists();
            return false;
        } finally {
            remainingRunnerUpSteps = query.work.getRemainingSteps();
            query.work.setRemainingSteps(remainingWinnerSteps);
        }
    }

    public int campaignIndex() {
        return campaignIndex;
    }

    public long revision() {
        return index.getCampaign(campaignIndex).revision;
    }

    /** Returns the index of the campaign's first creative that the impression and the deal allow. */
    public int creativeIndex() {
        return creativeIndex;
    }

    public long priceMicros() {
        return priceMicros;
    }

    /** Returns the first deal on which the campaign has its highest price, or an empty string in the open auction. */
    public String dealId() {
        return query.getDealId(bidDealIndex);
    }

    /** Returns whether an exhausted campaign is eligible. This ends the iteration. */
    public boolean hasExhaustedMatch() {
        openLists(/* isExhausted= */ true);
        boolean hasMatch = findNext();
        closeLists();
        return hasMatch;
    }

    void loadRequest(
            BidRequest request, long newEpochMillis, long stepLimit, List<FilledImpression> filledImpressions) {
        epochMillis = newEpochMillis;
        firstDealCursorCount = 0;
        remainingRunnerUpSteps = stepLimit / 4;
        skippedImpressionIndexes.clear();
        podWinners.clear();
        query.loadRequest(request, stepLimit);
        for (FilledImpression filled : filledImpressions) {
            query.selectImpression(filled.impressionIndex());
            query.reserveCreative(index.getCampaign(filled.campaignIndex()).creatives[filled.creativeIndex()]);
            skippedImpressionIndexes.set(filled.impressionIndex());
        }
        // The winners of a pod are reserved before any runner-up.
        for (int impressionIndex = 0; impressionIndex < request.impressions().size(); impressionIndex++) {
            if (query.isInPod(impressionIndex)) {
                open(impressionIndex);
                if (next()) {
                    podWinners.put(
                            impressionIndex, new PodWinner(campaignIndex, creativeIndex, bidDealIndex, priceMicros));
                } else {
                    skippedImpressionIndexes.set(impressionIndex);
                }
            }
        }
    }

    void open(int impressionIndex) {
        if (indexVersion != index.lock.getVersion()) {
            indexVersion = index.lock.getVersion();
            podWinners.clear();
            firstDealCursorCount = 0;
            query.renewCacheKey();
        }
        query.selectImpression(impressionIndex);
        if (skippedImpressionIndexes.get(impressionIndex)) {
            closeLists();
        } else {
            openLists(/* isExhausted= */ false);
            podWinner = podWinners.get(impressionIndex);
            isAtStart = true;
        }
    }

    private void closeLists() {
        podWinner = null;
        pricingCount = 0;
        cursorCount = 0;
        remainingDrawCount = 0;
        tiedCursorIndexes.clear();
        listedCandidates.clear();
    }

    private void openLists(boolean isExhausted) {
        closeLists();
        if (query.acceptsOnlyVideos() && query.computeAvailablePodSeconds() == 0) {
            return;
        }
        scanner.startSearch(epochMillis, isExhausted);
        for (int dealIndex = 0; dealIndex < query.getDealCount(); dealIndex++) {
            if (query.hasDurationFloors(dealIndex) && !query.isFixedPrice(dealIndex)) {
                openDurationPricings(dealIndex);
            } else {
                openPricing(dealIndex, query.getFloorMicros(dealIndex));
            }
        }
    }

    private void openDurationPricings(int dealIndex) {
        dealFloorsMicros.clear();
        if (!query.acceptsOnlyVideos()) {
            dealFloorsMicros.add(query.getFloorMicros(dealIndex));
            openPricing(dealIndex, query.getFloorMicros(dealIndex));
        }
        for (IntIterator durations = index.getVideoDurationsSeconds().iterator(); durations.hasNext(); ) {
            int durationSeconds = durations.nextInt();
            long floorMicros = query.getFloorMicros(dealIndex, durationSeconds);
            if (query.allowsDuration(durationSeconds) && dealFloorsMicros.add(floorMicros)) {
                openPricing(dealIndex, floorMicros);
            }
        }
    }

    private void openPricing(int dealIndex, long floorMicros) {
        query.work.countSteps(POOL_ENTRY_STEPS);
        if (pricingCount == pricings.length) {
            pricings = growPool(pricings, () -> new Pricing(query));
        }
        pricings[pricingCount].reset(++pricingSerialNumber, dealIndex, floorMicros);
        if (scanner.excludesAllCampaigns(pricings[pricingCount])) {
            return;
        }
        pricingCount++;
        if (pricingCount == 1 && firstDealCursorCount > 0 && firstDealTerm == query.getDealTerm(dealIndex)) {
            while (cursorCount < firstDealCursorCount) {
                cursors[cursorCount].rewind();
                copyBounds(cursorCount++);
            }
            return;
        }
        index.postingTable.findLists(query, dealIndex, listOpener);
        if (pricingCount == 1) {
            firstDealTerm = query.getDealTerm(dealIndex);
            firstDealCursorCount = cursorCount;
        }
    }

    private void openList(Object packedList, int audienceDimension, int termIndex) {
        query.work.countSteps(POOL_ENTRY_STEPS);
        Pricing pricing = pricings[pricingCount - 1];
        if (cursorCount == cursors.length) {
            cursors = growPool(cursors, () -> new ListCursor(scanner, pricing));
            upperBoundsMicros = Arrays.copyOf(upperBoundsMicros, cursors.length);
            lowerBoundsMicros = Arrays.copyOf(lowerBoundsMicros, cursors.length);
        }
        cursors[cursorCount].open(packedList, pricing, audienceDimension, termIndex);
        copyBounds(cursorCount++);
    }

    private void copyBounds(int cursorIndex) {
        query.work.countSteps(2);
        upperBoundsMicros[cursorIndex] = cursors[cursorIndex].priceMicros;
        lowerBoundsMicros[cursorIndex] = cursors[cursorIndex].getLowerBoundMicros();
    }

    private static <T> T[] growPool(T[] pool, Supplier<T> factory) {
        T[] grown = Arrays.copyOf(pool, 2 * pool.length + 64);
        Arrays.setAll(grown, index -> index < pool.length ? pool[index] : factory.get());
        return grown;
    }

    private boolean findNext() {
        if (indexVersion != index.lock.getVersion()) {
            throw new IllegalStateException("put or setExhausted changed the index after this cursor's match");
        }
        if (podWinner != null && isAtStart) {
            isAtStart = false;
            seekPodWinner(podWinner);
            return true;
        }
        do {
            if (sampleTie()) {
                return true;
            }
            listTie();
            if (drawListedCandidate()) {
                return true;
            }
        } while (startTie());
        return false;
    }

    /**
     * Skips the higher prices. A campaign has one only if another slot's reservation has since excluded its first
     * creative, and its next one has a higher duration floor.
     */
    private void seekPodWinner(PodWinner winner) {
        while (startTie() && cursors[tiedCursorIndexes.getInt(0)].priceMicros > winner.priceMicros()) {
            listTie();
            listedCandidates.clear();
        }
        campaignIndex = winner.campaignIndex();
        creativeIndex = winner.creativeIndex();
        bidDealIndex = winner.dealIndex();
        priceMicros = winner.priceMicros();
    }

    /** Finds the cursors with the highest remaining price, and returns false if no candidate remains. */
    private boolean startTie() {
        query.work.countSteps(cursorCount + cursorCount / 2);
        long highestPriceMicros = findLowerBoundMicros();
        for (int cursorIndex = 0; cursorIndex < cursorCount; cursorIndex++) {
            if (upperBoundsMicros[cursorIndex] < highestPriceMicros) {
                continue;
            }
            ListCursor cursor = cursors[cursorIndex];
            cursor.seekCandidate(highestPriceMicros);
            copyBounds(cursorIndex);
            if (cursor.priceMicros > highestPriceMicros) {
                highestPriceMicros = cursor.priceMicros;
                tiedCursorIndexes.clear();
            }
            if (cursor.priceMicros == highestPriceMicros) {
                tiedCursorIndexes.add(cursorIndex);
            }
        }
        tiedOffsets.clear();
        tiedPositionCount = 0;
        for (int tieIndex = 0; tieIndex < tiedCursorIndexes.size(); tieIndex++) {
            tiedOffsets.add(tiedPositionCount);
            tiedPositionCount += cursors[tiedCursorIndexes.getInt(tieIndex)].countTiedPositions();
        }
        sampledCampaignIndexes.clear();
        remainingDrawCount = tiedPositionCount > MAX_LISTED_POSITIONS ? tiedPositionCount / POSITIONS_PER_DRAW : 0;
        return !tiedCursorIndexes.isEmpty();
    }

    /** Returns a lower bound on the highest remaining price. It reads only postings that every order would read. */
    private long findLowerBoundMicros() {
        long lowerBoundMicros = ListCursor.NO_PRICE + 1;
        long secondUpperBoundMicros = lowerBoundMicros;
        int topIndex = 0;
        for (int cursorIndex = 1; cursorIndex < cursorCount; cursorIndex++) {
            boolean isHigher = upperBoundsMicros[cursorIndex] > upperBoundsMicros[topIndex];
            int otherIndex = isHigher ? topIndex : cursorIndex;
            topIndex = isHigher ? cursorIndex : topIndex;
            lowerBoundMicros = Math.max(lowerBoundMicros, lowerBoundsMicros[otherIndex]);
            secondUpperBoundMicros = Math.max(secondUpperBoundMicros, upperBoundsMicros[otherIndex]);
        }
        if (cursorCount == 0) {
            return lowerBoundMicros;
        }
        cursors[topIndex].seekCandidate(secondUpperBoundMicros);
        return Math.max(lowerBoundMicros, cursors[topIndex].getLowerBoundMicros());
    }

    /** Rejection sampling: every campaign that has not been returned has the same probability in each draw. */
    private boolean sampleTie() {
        while (remainingDrawCount > 0) {
            query.work.countSteps(WorkCounter.OBJECT_STEPS);
            remainingDrawCount--;
            long offset = random.nextLong(tiedPositionCount);
            int searchResult = Arrays.binarySearch(tiedOffsets.elements(), 0, tiedOffsets.size(), offset);
            int tieIndex = searchResult >= 0 ? searchResult : ~searchResult - 1;
            ListCursor cursor = cursors[tiedCursorIndexes.getInt(tieIndex)];
            int position = cursor.position + (int) (offset - tiedOffsets.getLong(tieIndex));
            if (scanner.isCandidate(cursor.list, position, cursor.pricing) && acceptCandidate(cursor, position)) {
                sampledCampaignIndexes.add(campaignIndex);
                return true;
            }
        }
        return false;
    }

    private void listTie() {
        while (!tiedCursorIndexes.isEmpty()) {
            int cursorIndex = tiedCursorIndexes.popInt();
            ListCursor cursor = cursors[cursorIndex];
            long tiedPriceMicros = cursor.priceMicros;
            while (cursor.priceMicros == tiedPriceMicros) {
                listedCandidates.add(((long) cursorIndex << Integer.SIZE) | cursor.position);
                cursor.skipCandidate();
            }
            copyBounds(cursorIndex);
        }
    }

    private boolean drawListedCandidate() {
        while (!listedCandidates.isEmpty()) {
            int lastIndex = listedCandidates.size() - 1;
            long candidate = listedCandidates.set(random.nextInt(lastIndex + 1), listedCandidates.getLong(lastIndex));
            listedCandidates.size(lastIndex);
            if (acceptCandidate(cursors[(int) (candidate >>> Integer.SIZE)], (int) candidate)) {
                return true;
            }
        }
        return false;
    }

    private boolean acceptCandidate(ListCursor cursor, int position) {
        campaignIndex = Postings.getCampaignIndex(cursor.list.getWord(position, Postings.SORT_KEY));
        IndexedCampaign campaign = index.getCampaign(campaignIndex);
        if (sampledCampaignIndexes.contains(campaignIndex)
                || (podWinner != null && podWinner.campaignIndex() == campaignIndex)) {
            return false;
        }
        Rule violation = evaluator.evaluate(campaign, scanner.getRefusedPriceMicros(campaignIndex));
        if (violation == Rule.PODDEDUPE) {
            query.markIfDuplicate(campaign);
        }
        creativeIndex = evaluator.creativeIndex();
        bidDealIndex = evaluator.dealIndex();
        priceMicros = evaluator.priceMicros();
        return violation == null && isCanonical(cursor, campaign);
    }

    /** Returns whether {@code cursor} has the pricing of the evaluated bid, and the campaign's first matching term. */
    private boolean isCanonical(ListCursor cursor, IndexedCampaign campaign) {
        int dimension = cursor.audienceDimension;
        return bidDealIndex == cursor.pricing.dealIndex
                && cursor.pricing.appliesTo(campaign.creatives[creativeIndex].markup())
                && (cursor.termIndex == 0
                        || cursor.termIndex == campaign.findFirstTerm(dimension, query.getTerms(dimension)));
    }
}
