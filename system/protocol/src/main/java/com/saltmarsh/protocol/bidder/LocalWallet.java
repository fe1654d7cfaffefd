package com.saltmarsh.protocol.bidder;

import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.InvalidRequestException;
import com.saltmarsh.protocol.message.AuctionReply;
import com.saltmarsh.protocol.message.AuctionReply.NoOffer;
import com.saltmarsh.protocol.message.AuctionReply.Offers;
import com.saltmarsh.protocol.message.AuctionReply.Rejection;
import com.saltmarsh.protocol.message.StreamMessage.StreamUpdate;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.Offer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A bidder's slices for one stream, and the auctions that spend them with no round trip. */
final class LocalWallet {
    private static final long RECALL_PERIOD_MILLIS = 4000;

    private final Matcher matcher;
    private final RetainedOffers retainedOffers;
    private final EarlyGrantRequester grants;
    /** A balance is negative while a recall has overtaken offers that the gateway has not seen yet. */
    private final LongColumn slices = new LongColumn();

    private final BitSet exhaustedCampaigns = new BitSet();
    /** The gateway may take these slices back again while an offer is in flight, so funded offers list runners-up too. */
    private final BitSet recalledCampaigns = new BitSet();

    private long recallPeriod;

    LocalWallet(Matcher matcher, RetainedOffers retainedOffers, EarlyGrantRequester grants) {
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
        update.exhaustionChanges().forEach((campaignIndex, flag) -> {
            exhaustedCampaigns.set(campaignIndex, flag != 0);
            matcher.setExhausted(campaignIndex, flag != 0);
        });
    }

    /** The matcher outlives the stream, and the next gateway sends its own list of exhausted campaigns. */
    void clearExhaustion() {
        exhaustedCampaigns.stream().forEach(campaignIndex -> matcher.setExhausted(campaignIndex, false));
    }

    AuctionReply runAuction(ByteRange body, int candidateLimit, long epochMillis) {
        BidRequest request;
        try {
            request = matcher.parseRequest(body);
        } catch (InvalidRequestException exception) {
            return new Rejection(String.valueOf(exception.getMessage()));
        }
        if (request.test()) {
            return new NoOffer(NoBidReason.TEST);
        }
        if (epochMillis / RECALL_PERIOD_MILLIS != recallPeriod) {
            recallPeriod = epochMillis / RECALL_PERIOD_MILLIS;
            recalledCampaigns.clear();
        }
        List<Offer> offers = new ArrayList<>(request.impressions().size());
        boolean exhaustedMatch = false;
        for (int index = 0; index < request.impressions().size(); index++) {
            matcher.startMatch(request, index, epochMillis);
            Candidate winner = matcher.nextCandidate();
            if (winner == null) {
                exhaustedMatch = exhaustedMatch || matcher.hasExhaustedMatch();
                continue;
            }
            boolean funded = tryDebit(winner);
            List<Candidate> candidates = funded && !recalledCampaigns.get(winner.campaignIndex())
                    ? List.of(winner)
                    : listCandidates(winner, candidateLimit);
            long sequence = retainedOffers.getNextSequence();
            int requestedCount = funded ? 0 : grants.requestGrant(retainedOffers.getStreamId(), sequence, candidates);
            var offer = new Offer(sequence, request.impressions().get(index).id(), funded, requestedCount, candidates);
            retainedOffers.addOffer(request.id(), offer, epochMillis);
            offers.add(offer);
        }
        if (offers.isEmpty()) {
            return new NoOffer(exhaustedMatch ? NoBidReason.BUDGET : NoBidReason.NO_MATCH);
        }
        return new Offers(request.id(), request.tmaxMillis(), offers);
    }

    private boolean tryDebit(Candidate candidate) {
        if (slices.get(candidate.campaignIndex()) < candidate.priceMicros()) {
            return false;
        }
        slices.add(candidate.campaignIndex(), -candidate.priceMicros());
        return true;
    }

    private List<Candidate> listCandidates(Candidate winner, int candidateLimit) {
        List<Candidate> candidates = new ArrayList<>(candidateLimit);
        Candidate candidate = winner;
        while (candidate != null) {
            candidates.add(candidate);
            candidate = candidates.size() < candidateLimit ? matcher.nextCandidate() : null;
        }
        return candidates;
    }
}
