package com.saltmarsh.protocol.bidder;

import com.saltmarsh.protocol.model.CatalogEntry;

/** The campaigns of one bidder, and a {@link RequestMatcher} for the thread that changes them. */
public interface Matcher extends RequestMatcher {
    /** Inserts or replaces a campaign. It keeps the parts that the entry omits. If it throws, the campaign is absent. */
    void putCampaign(CatalogEntry entry);

    /** Excludes a campaign's bids from {@code priceMicros} up, or none if that is 0. The campaign may not have been put yet. */
    void setRefusedPrice(int campaignIndex, long priceMicros);
}
