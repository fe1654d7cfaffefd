package com.saltmarsh.protocol.bidder;

import com.saltmarsh.protocol.EventListener;
import com.saltmarsh.protocol.message.AuctionReply;
import com.saltmarsh.protocol.message.AuctionReply.NoOffer;
import com.saltmarsh.protocol.message.AuctionReply.Offers;
import com.saltmarsh.protocol.message.AuctionReply.Rejection;
import com.saltmarsh.protocol.message.AuctionRequest;
import com.saltmarsh.protocol.message.StreamMessage.StreamUpdate;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.Offer;
import com.saltmarsh.protocol.model.Ranking;
import com.saltmarsh.protocol.model.RefusedPrice;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A bidder's slices for one stream, and the auctions that spend them with no round trip. */
final class LocalWallet {
    private static final long RECALL_PERIOD_MILLIS = 4000;

    private final Matcher matcher;
    private final Ranker ranker;
    private final Ranker.RunnerUpPolicy runnerUpPolicy = this::needsRunnersUp;
    private final RetainedOffers retainedOffers;
    private final EarlyGrantRequester grants;
    /** A balance is negative while a recall has overtaken offers that the gateway has not seen yet. */
    private final LongColumn slices = LongColumn.createWithLargePages();

    /** See {@link RefusedPrice}. */
    private final Int2LongOpenHashMap refusedPrices = new Int2LongOpenHashMap();

    /** The gateway may take these slices back again while an offer is in flight, so funded offers list runners-up too. */
    private final BitSet recalledCampaigns = new BitSet();

    private long recallPeriod;

    LocalWallet(Matcher matcher, RetainedOffers retainedOffers, EarlyGrantRequester grants, EventListener listener) {
        this.ranker = new Ranker(matcher, listener);
        this.matcher = matcher;
        this.retainedOffers = retainedOffers;
        this.grants = grants;
    }

    void applyUpdate(StreamUpdate update) {
        retainedOffers.applyUpdate(update);
        grants.applyChanges(update.emptySliceChanges());
        update.sliceChanges().forEach((campaignIndex, deltaMicros) -> {
            slices.add(campaignIndex, deltaMicros);
            if (deltaMicros < 0) {
                recalledCampaigns.set(campaignIndex);
            }
        });
        update.exhaustionChanges().forEach((campaignIndex, priceMicros) -> {
            if (priceMicros == RefusedPrice.NONE) {
                refusedPrices.remove(campaignIndex);
            } else {
                refusedPrices.put(campaignIndex, priceMicros);
            }
            matcher.setRefusedPrice(campaignIndex, priceMicros);
        });
    }

    /** The matcher outlives the stream, and the next gateway sends its own list of exhausted campaigns. */
    void clearExhaustion() {
        refusedPrices.keySet().forEach(campaignIndex -> matcher.setRefusedPrice(campaignIndex, RefusedPrice.NONE));
    }

    /** Returns false if the cell and the wallet have refused the candidate's price. */
    boolean isPayable(Candidate candidate) {
        return RefusedPrice.canPay(refusedPrices.get(candidate.campaignIndex()), candidate.priceMicros());
    }

    /** Loads the slices of ranked requests' winners into the CPU's cache, in a loop whose cache misses overlap. */
    void prefetchSlices(List<AuctionRequest> auctions) {
        int[] campaignIndexes = new int[auctions.size()];
        for (int index = 0; index < campaignIndexes.length; index++) {
            Ranking ranking = auctions.get(index).ranking();
            if (ranking != null && !ranking.impressions().isEmpty()) {
                campaignIndexes[index] =
                        ranking.impressions().getFirst().candidates().getFirst().campaignIndex();
            }
        }
        slices.gatherValues(campaignIndexes, campaignIndexes.length, 1, 0, new long[campaignIndexes.length]);
    }

    AuctionReply runAuction(AuctionRequest auction, AuctionDeadline deadline, int candidateLimit, long epochMillis) {
        Ranking ranking = auction.ranking();
        if (ranking == null || auction.timeoutNanos() == 0 || lacksRunnersUp(ranking)) {
            deadline.startRequest(auction.timeoutNanos());
            if (deadline.isExpired()) {
                return new NoOffer(NoBidReason.TIMEOUT);
            }
            ranking = ranker.rankRequest(
                    auction.body(),
                    auction.storedBids(),
                    runnerUpPolicy,
                    candidateLimit,
                    epochMillis,
                    deadline::applyTmax);
        }
        return createOffers(ranking, epochMillis);
    }

    /** See {@link Bidder#listCandidates}. */
    List<Candidate> listCandidates(ByteRange body, int candidateLimit, long epochMillis) {
        return ranker
                .rankRequest(body, List.of(), (_, _) -> true, candidateLimit, epochMillis, _ -> {})
                .impressions()
                .stream()
                .flatMap(impression -> impression.candidates().stream())
                .toList();
    }

    private boolean needsRunnersUp(int campaignIndex, long micros) {
        return slices.get(campaignIndex) < micros || recalledCampaigns.get(campaignIndex);
    }

    /** Returns whether a worker expected a slice to fund a winner, and other requests have spent that money since. */
    private boolean lacksRunnersUp(Ranking ranking) {
        List<Ranking.Impression> impressions = ranking.impressions();
        for (int index = 0; index < impressions.size(); index++) {
            Candidate winner = impressions.get(index).candidates().getFirst();
            long micros =
                    index == 0 ? winner.priceMicros() : Ranker.sumWinningPrices(impressions.subList(0, index), winner);
            if (!impressions.get(index).listsRunnersUp() && slices.get(winner.campaignIndex()) < micros) {
                return true;
            }
        }
        return false;
    }

    /** Debits each winner that its slice can fund, and retains the offers. */
    AuctionReply createOffers(Ranking ranking, long epochMillis) {
        if (epochMillis / RECALL_PERIOD_MILLIS != recallPeriod) {
            recallPeriod = epochMillis / RECALL_PERIOD_MILLIS;
            recalledCampaigns.clear();
        }
        List<Ranking.Impression> impressions = ranking.impressions();
        if (impressions.isEmpty()) {
            String error = ranking.error();
            return error == null ? new NoOffer(ranking.noBidReason()) : new Rejection(error);
        }
        List<Offer> offers = new ArrayList<>(impressions.size());
        for (int index = 0; index < impressions.size(); index++) {
            Offer offer = createOffer(impressions.get(index), ranking.tmaxMillis());
            retainedOffers.addOffer(ranking.requestId(), offer, epochMillis);
            offers.add(offer);
        }
        return new Offers(ranking.requestId(), ranking.tmaxMillis(), offers);
    }

    private Offer createOffer(Ranking.Impression impression, int tmaxMillis) {
        List<Candidate> candidates = impression.candidates();
        Candidate winner = candidates.getFirst();
        long sequence = retainedOffers.getNextSequence();
        if (slices.get(winner.campaignIndex()) < winner.priceMicros()) {
            int requestedCount = grants.requestGrant(retainedOffers.getStreamId(), sequence, candidates, tmaxMillis);
            return new Offer(sequence, impression.id(), false, requestedCount, candidates);
        }
        slices.add(winner.campaignIndex(), -winner.priceMicros());
        boolean dropsRunnersUp = candidates.size() > 1 && !recalledCampaigns.get(winner.campaignIndex());
        return new Offer(sequence, impression.id(), true, 0, dropsRunnersUp ? List.of(winner) : candidates);
    }
}
