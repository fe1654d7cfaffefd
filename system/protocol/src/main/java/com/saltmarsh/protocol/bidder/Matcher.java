package com.saltmarsh.protocol.bidder;

import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.InvalidRequestException;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.CatalogEntry;
import org.jspecify.annotations.Nullable;

/** Parses requests and ranks campaigns for one bidder. */
public interface Matcher {
    /** Inserts or replaces a campaign. It keeps the parts that the entry omits. If it throws, the campaign is absent. */
    void putCampaign(CatalogEntry entry);

    /** Excludes a campaign's bids from {@code priceMicros} up, or none if that is 0. The campaign may not have been put yet. */
    void setRefusedPrice(int campaignIndex, long priceMicros);

    /** The result is valid until the next call. */
    BidRequest parseRequest(ByteRange body) throws InvalidRequestException;

    /** Starts the iteration of {@link #nextCandidate} for one impression. Impressions are matched in order, from 0. */
    void startMatch(BidRequest request, int impressionIndex, long epochMillis);

    /** Returns the next eligible campaign that can pay its price, in descending price. */
    @Nullable
    Candidate nextCandidate();

    /** Returns whether a campaign that lacks the money is eligible for an impression that has no candidate. */
    boolean hasExhaustedMatch();
}
