package com.saltmarsh.protocol.bidder;

import com.saltmarsh.auction.MatchTimeoutException;
import com.saltmarsh.auction.WorkLimitException;
import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.InvalidRequestException;
import com.saltmarsh.protocol.EventListener;
import com.saltmarsh.protocol.message.AuctionReply;
import com.saltmarsh.protocol.message.AuctionReply.NoOffer;
import com.saltmarsh.protocol.message.AuctionReply.Offers;
import com.saltmarsh.protocol.message.AuctionReply.Rejection;
import com.saltmarsh.protocol.message.AuctionRequest;
import com.saltmarsh.protocol.message.StreamMessage.StreamUpdate;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.Offer;
import com.saltmarsh.protocol.model.RefusedPrice;
import com.saltmarsh.protocol.model.StoredBid;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A bidder's slices for one stream, and the auctions that spend them with no round trip. */
final class LocalWallet {
    private static final long RECALL_PERIOD_MILLIS = 4000;

    /** The result for one impression. It becomes an offer only once the whole request has been matched. */
    private record Match(String impressionId, boolean funded, List<Candidate> candidates) {}

    private final Matcher matcher;
    private final EventListener listener;
    private final RetainedOffers retainedOffers;
    private final EarlyGrantRequester grants;
    /** A balance is negative while a recall has overtaken offers that the gateway has not seen yet. */
    private final LongColumn slices = new LongColumn();

    private final BitSet exhaustedCampaigns = new BitSet();
    /** The gateway may take these slices back again while an offer is in flight, so funded offers list runners-up too. */
    private final BitSet recalledCampaigns = new BitSet();

    private long recallPeriod;

    LocalWallet(Matcher matcher, RetainedOffers retainedOffers, EarlyGrantRequester grants, EventListener listener) {
        this.listener = listener;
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
            exhaustedCampaigns.set(campaignIndex, priceMicros != RefusedPrice.NONE);
            matcher.setRefusedPrice(campaignIndex, priceMicros);
        });
    }

    /** The matcher outlives the stream, and the next gateway sends its own list of exhausted campaigns. */
    void clearExhaustion() {
        exhaustedCampaigns.stream().forEach(campaignIndex -> matcher.setRefusedPrice(campaignIndex, RefusedPrice.NONE));
    }

    AuctionReply runAuction(AuctionRequest auction, AuctionDeadline deadline, int candidateLimit, long epochMillis) {
        deadline.startRequest(auction.timeoutNanos());
        if (deadline.isExpired()) {
            return new NoOffer(NoBidReason.TIMEOUT);
        }
        if (epochMillis / RECALL_PERIOD_MILLIS != recallPeriod) {
            recallPeriod = epochMillis / RECALL_PERIOD_MILLIS;
            recalledCampaigns.clear();
        }
        List<Match> matches = new ArrayList<>();
        BidRequest request;
        boolean exhaustedMatch;
        try {
            request = matcher.parseRequest(auction.body());
            if (request.test()) {
                return new NoOffer(NoBidReason.TEST);
            }
            if (!matcher.tryReserveBids(request, auction.storedBids())) {
                return new NoOffer(NoBidReason.UNAVAILABLE);
            }
            deadline.applyTmax(request.tmaxMillis());
            exhaustedMatch = matchImpressions(request, auction.storedBids(), candidateLimit, epochMillis, matches);
        } catch (MatchTimeoutException _) {
            matches.forEach(this::undoDebit);
            return new NoOffer(NoBidReason.TIMEOUT);
        } catch (InvalidRequestException | WorkLimitException exception) {
            matches.forEach(this::undoDebit);
            return new Rejection(String.valueOf(exception.getMessage()));
        } catch (RuntimeException exception) {
            // The gateway would repeat the request on each bidder that halted.
            matches.forEach(this::undoDebit);
            listener.onFailure("cannot match a request", exception);
            return new NoOffer(NoBidReason.UNAVAILABLE);
        }
        if (matches.isEmpty()) {
            return new NoOffer(exhaustedMatch ? NoBidReason.BUDGET : NoBidReason.NO_MATCH);
        }
        String requestId = request.id();
        List<Offer> offers = new ArrayList<>(matches.size());
        for (Match match : matches) {
            long sequence = retainedOffers.getNextSequence();
            int requestedCount = match.funded()
                    ? 0
                    : grants.requestGrant(
                            retainedOffers.getStreamId(), sequence, match.candidates(), request.tmaxMillis());
            var offer = new Offer(sequence, match.impressionId(), match.funded(), requestedCount, match.candidates());
            retainedOffers.addOffer(requestId, offer, epochMillis);
            offers.add(offer);
        }
        return new Offers(requestId, request.tmaxMillis(), offers);
    }

    /** Adds to {@code matches}, and returns whether an impression lacks a match only for lack of budget. */
    private boolean matchImpressions(
            BidRequest request, List<StoredBid> storedBids, int candidateLimit, long epochMillis, List<Match> matches) {
        boolean exhaustedMatch = false;
        int unfundedCount = 0; // Each unfunded offer can take the last bid of one campaign on the later lists.
        for (int index = 0; index < request.impressions().size(); index++) {
            matcher.startMatch(request, index, epochMillis);
            if (!storedBids.isEmpty()
                    && StoredBid.findCandidate(
                                    storedBids, request.impressions().get(index).id())
                            != null) {
                continue;
            }
            Candidate winner = matcher.nextCandidate();
            if (winner == null) {
                exhaustedMatch = exhaustedMatch || matcher.hasExhaustedMatch();
                continue;
            }
            boolean funded = slices.get(winner.campaignIndex()) >= winner.priceMicros();
            List<Candidate> candidates = funded && !recalledCampaigns.get(winner.campaignIndex())
                    ? List.of(winner)
                    : listCandidates(winner, candidateLimit + unfundedCount);
            matches.add(new Match(request.impressions().get(index).id(), funded, candidates));
            if (funded) {
                slices.add(winner.campaignIndex(), -winner.priceMicros());
            } else {
                unfundedCount++;
            }
        }
        return exhaustedMatch;
    }

    private void undoDebit(Match match) {
        if (match.funded()) {
            Candidate winner = match.candidates().getFirst();
            slices.add(winner.campaignIndex(), winner.priceMicros());
        }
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
