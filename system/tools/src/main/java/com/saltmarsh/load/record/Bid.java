package com.saltmarsh.load.record;

import java.util.List;

/**
 * A received bid, without its id.
 *
 * @param dealId empty in an open auction
 * @param contentHash see {@link #hashContent}
 */
public record Bid(String campaignId, String creativeId, String dealId, long priceMicros, int contentHash) {

    /** Hashes {@code adm} and {@code adomain}. The Java specification fixes both hash functions. */
    public static int hashContent(String markup, List<String> advertiserDomains) {
        return 31 * markup.hashCode() + advertiserDomains.hashCode();
    }
}
