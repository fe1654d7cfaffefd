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

    private record PodWinner(int campaignIndex, int creativeIndex, int dealIndex, long priceMicros) {}

    private final CampaignIndex index;
    private final Query query;
    private final PostingScanner scanner;
    private final Evaluator evaluator;
    private final SplittableRandom random;
    private final ListCursors cursors;
    private final IndexedCampaign campaign;
    private final TermSet dealFloorsMicros = new TermSet();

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

    /** Set while the request's candidates are reserved by the caller, after the match. */
    private @Nullable PodSelection podSelection;

    private int openImpressionIndex;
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
        cursors = new ListCursors(index.postingTable, query, scanner);
        campaign = new IndexedCampaign(index.encoder);
        evaluator = new Evaluator(query);
        random = new SplittableRandom(tieSeed);
    }

    /** Moves to the next eligible campaign that can pay its price, and returns false if there is none. */
    public boolean next() {
        if (!findNext()) {
            return false;
        }
        if (podSelection == null) {
            query.reserveCreative(campaign, creativeIndex);
        } else {
            String impressionId =
                    query.getRequest().impressions().get(openImpressionIndex).id();
            podSelection.addCandidate(openImpressionIndex, impressionId, campaign, creativeIndex);
        }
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
        return campaign.getRevision();
    }

    /** Returns the index of the campaign's first creative that the impression and the deal allow. */
    public int creativeIndex() {
        return creativeIndex;
    }

    public long priceMicros() {
        return priceMicros;
    }

    /** Returns the floor of the bid's deal, for the duration of its creative. */
    public long findFloorMicros() {
        return query.getFloorMicros(bidDealIndex, campaign.getDurationSeconds(creativeIndex));
    }

    /** Returns the highest price that the campaign and the bid's deal allow. */
    public long findMaxPriceMicros() {
        return query.isFixedPrice(bidDealIndex) ? priceMicros : campaign.getMaxPriceMicros();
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
        remainingRunnerUpSteps = stepLimit / 4;
        podWinners.clear();
        podSelection = null;
        loadQuery(request, stepLimit, filledImpressions);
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

    /** See {@link CampaignSearcher#deferPodReservations}. */
    @Nullable
    PodSelection deferPodReservations(List<FilledImpression> filledImpressions) {
        if (podWinners.isEmpty()) {
            return null;
        }
        BidRequest request = query.getRequest();
        podSelection = new PodSelection(index.terms, request);
        loadQuery(request, query.work.getRemainingSteps(), filledImpressions);
        return podSelection;
    }

    /** Drops all reservations except those of {@code filledImpressions}. */
    private void loadQuery(BidRequest request, long stepLimit, List<FilledImpression> filledImpressions) {
        cursors.invalidate();
        skippedImpressionIndexes.clear();
        query.loadRequest(request, stepLimit);
        for (FilledImpression filled : filledImpressions) {
            campaign.wrap(index.getWords(filled.campaignIndex()));
            query.selectImpression(filled.impressionIndex());
            query.reserveCreative(campaign, filled.creativeIndex());
            if (podSelection != null) {
                podSelection.reserveCreative(filled.impressionIndex(), campaign, filled.creativeIndex());
            }
            skippedImpressionIndexes.set(filled.impressionIndex());
        }
    }

    void open(int impressionIndex) {
        openImpressionIndex = impressionIndex;
        if (indexVersion != index.lock.getVersion()) {
            indexVersion = index.lock.getVersion();
            podWinners.clear();
            cursors.invalidate();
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
        cursors.clear();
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
                cursors.addPricing(dealIndex, query.getFloorMicros(dealIndex));
            }
        }
        cursors.finishOpening();
    }

    private void openDurationPricings(int dealIndex) {
        dealFloorsMicros.clear();
        if (!query.acceptsOnlyVideos()) {
            dealFloorsMicros.add(query.getFloorMicros(dealIndex));
            cursors.addPricing(dealIndex, query.getFloorMicros(dealIndex));
        }
        for (IntIterator durations = index.getVideoDurationsSeconds().iterator(); durations.hasNext(); ) {
            int durationSeconds = durations.nextInt();
            long floorMicros = query.getFloorMicros(dealIndex, durationSeconds);
            if (query.allowsDuration(durationSeconds) && dealFloorsMicros.add(floorMicros)) {
                cursors.addPricing(dealIndex, floorMicros);
            }
        }
    }

    private boolean findNext() {
        if (indexVersion != index.lock.getVersion()) {
            throw new IllegalStateException("put or setExhausted changed the index after this cursor's match");
        }
        if (podWinner != null && isAtStart) {
            isAtStart = false;
            if (podSelection == null) {
                seekPodWinner(podWinner);
            }
            selectPodWinner(podWinner);
            return true;
        }
        while (!(isInTie() && drawFromTie())) {
            cursors.findHighest(tiedCursorIndexes);
            if (tiedCursorIndexes.isEmpty()) {
                return false;
            }
            ListCursor cursor = cursors.get(tiedCursorIndexes.getInt(0));
            int position = cursor.position;
            if (tiedCursorIndexes.size() > 1 || !cursor.trySkipUntiedCandidate()) {
                startTie();
            } else {
                cursors.copyBounds(tiedCursorIndexes.popInt());
                if (acceptCandidate(cursor, position)) {
                    return true;
                }
            }
        }
        return true;
    }

    private boolean isInTie() {
        return !tiedCursorIndexes.isEmpty() || !listedCandidates.isEmpty();
    }

    private boolean drawFromTie() {
        if (sampleTie()) {
            return true;
        }
        listTie();
        return drawListedCandidate();
    }

    /**
     * Skips the higher prices. A campaign has one only if another slot's reservation has since excluded its first
     * creative, and its next one has a higher duration floor.
     */
    private void seekPodWinner(PodWinner winner) {
        cursors.findHighest(tiedCursorIndexes);
        while (isInTie() && cursors.get(tiedCursorIndexes.getInt(0)).priceMicros > winner.priceMicros()) {
            listTie();
            listedCandidates.clear();
            cursors.findHighest(tiedCursorIndexes);
        }
        startTie();
    }

    private void selectPodWinner(PodWinner winner) {
        campaign.wrap(index.getWords(winner.campaignIndex()));
        campaignIndex = winner.campaignIndex();
        creativeIndex = winner.creativeIndex();
        bidDealIndex = winner.dealIndex();
        priceMicros = winner.priceMicros();
    }

    /** Prepares the draws among {@link #tiedCursorIndexes}. */
    private void startTie() {
        tiedOffsets.clear();
        tiedPositionCount = 0;
        for (int tieIndex = 0; tieIndex < tiedCursorIndexes.size(); tieIndex++) {
            tiedOffsets.add(tiedPositionCount);
            tiedPositionCount += cursors.get(tiedCursorIndexes.getInt(tieIndex)).countTiedPositions();
        }
        sampledCampaignIndexes.clear();
        remainingDrawCount = tiedPositionCount > MAX_LISTED_POSITIONS ? tiedPositionCount / POSITIONS_PER_DRAW : 0;
    }

    /** Rejection sampling: every campaign that has not been returned has the same probability in each draw. */
    private boolean sampleTie() {
        while (remainingDrawCount > 0) {
            query.work.countSteps(WorkCounter.OBJECT_STEPS);
            remainingDrawCount--;
            long offset = random.nextLong(tiedPositionCount);
            int searchResult = Arrays.binarySearch(tiedOffsets.elements(), 0, tiedOffsets.size(), offset);
            int tieIndex = searchResult >= 0 ? searchResult : ~searchResult - 1;
            ListCursor cursor = cursors.get(tiedCursorIndexes.getInt(tieIndex));
            int position = cursor.position + (int) (offset - tiedOffsets.getLong(tieIndex));
            if (scanner.isCandidate(cursor.list, position, cursor.pricing) && acceptTiedCandidate(cursor, position)) {
                sampledCampaignIndexes.add(campaignIndex);
                return true;
            }
        }
        return false;
    }

    private void listTie() {
        while (!tiedCursorIndexes.isEmpty()) {
            int cursorIndex = tiedCursorIndexes.popInt();
            ListCursor cursor = cursors.get(cursorIndex);
            long tiedPriceMicros = cursor.priceMicros;
            while (cursor.priceMicros == tiedPriceMicros) {
                listedCandidates.add(((long) cursorIndex << Integer.SIZE) | cursor.position);
                cursor.skipCandidate();
            }
            cursors.copyBounds(cursorIndex);
        }
    }

    private boolean drawListedCandidate() {
        while (!listedCandidates.isEmpty()) {
            int lastIndex = listedCandidates.size() - 1;
            long candidate = listedCandidates.set(random.nextInt(lastIndex + 1), listedCandidates.getLong(lastIndex));
            listedCandidates.size(lastIndex);
            if (acceptTiedCandidate(cursors.get((int) (candidate >>> Integer.SIZE)), (int) candidate)) {
                return true;
            }
        }
        return false;
    }

    private boolean acceptTiedCandidate(ListCursor cursor, int position) {
        int tiedIndex = Postings.getCampaignIndex(cursor.list.getWord(position, Postings.SORT_KEY));
        return !sampledCampaignIndexes.contains(tiedIndex) && acceptCandidate(cursor, position);
    }

    private boolean acceptCandidate(ListCursor cursor, int position) {
        campaignIndex = Postings.getCampaignIndex(cursor.list.getWord(position, Postings.SORT_KEY));
        if (podWinner != null && podWinner.campaignIndex() == campaignIndex) {
            return false;
        }
        // Without a term filter, the list's key and the signature have decided every dimension exactly.
        boolean isTargetingMatched =
                Postings.getTermFilterId(cursor.list.getWord(position, Postings.LIMITS)) == TermFilters.UNRESTRICTED;
        Rule violation = evaluator.evaluateCandidate(
                campaign.wrap(index.getWords(campaignIndex)),
                scanner.getRefusedPriceMicros(campaignIndex, cursor.list.getWord(position, Postings.SIGNATURE)),
                isTargetingMatched ? cursor.pricing.dealIndex : Evaluator.UNKNOWN_DEAL);
        if (violation == Rule.PODDEDUPE) {
            query.markIfDuplicate(campaign);
        }
        creativeIndex = evaluator.creativeIndex();
        bidDealIndex = evaluator.dealIndex();
        priceMicros = evaluator.priceMicros();
        if (violation != null || !isCanonical(cursor)) {
            return false;
        }
        scanner.onCandidateAccepted();
        return true;
    }

    /** Returns whether {@code cursor} has the pricing of the evaluated bid, and the campaign's first matching term. */
    private boolean isCanonical(ListCursor cursor) {
        int dimension = cursor.audienceDimension;
        return bidDealIndex == cursor.pricing.dealIndex
                && cursor.pricing.appliesTo(campaign, creativeIndex)
                && (cursor.termIndex == 0
                        || campaign.getTermCount(dimension) == 1
                        || cursor.termIndex == campaign.findFirstTerm(dimension, query.getTerms(dimension)));
    }
}
