package com.saltmarsh.load.record;

import com.saltmarsh.campaign.NoticeUrls;
import java.util.List;
import java.util.Map;

/**
 * A received bid, without its id.
 *
 * @param dealId empty in an open auction
 * @param contentHash see {@link #hashContent}
 */
public record Bid(String campaignId, String creativeId, String dealId, long priceMicros, int contentHash) {

    /** Returns the markup followed by the notice URLs, if there are any. */
    public static String joinContent(String markup, NoticeUrls urls) {
        return urls.equals(NoticeUrls.NONE)
                ? markup
                : String.join(" ", markup, urls.winUrl(), urls.billingUrl(), urls.lossUrl());
    }

    /** Returns a text of parsed JSON that does not depend on the order of its members. */
    public static String sortMembers(Object json) {
        return switch (json) {
            case Map<?, ?> members ->
                members.entrySet().stream()
                        .map(member -> member.getKey() + ":" + sortMembers(member.getValue()))
                        .sorted()
                        .toList()
                        .toString();
            case List<?> elements ->
                elements.stream().map(Bid::sortMembers).toList().toString();
            default -> json.toString();
        };
    }

    /** Hashes the content and {@code adomain}. The Java specification fixes both hash functions. */
    public static int hashContent(String markup, List<String> advertiserDomains) {
        return 31 * markup.hashCode() + advertiserDomains.hashCode();
    }
}
