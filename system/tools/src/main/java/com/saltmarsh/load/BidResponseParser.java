package com.saltmarsh.load;

import com.alibaba.fastjson2.JSON;
import com.saltmarsh.campaign.Macro;
import com.saltmarsh.campaign.NoticeUrls;
import com.saltmarsh.load.record.Bid;
import com.saltmarsh.load.workload.FeatureSampler;
import com.saltmarsh.load.workload.GeneratedRequest;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the response to a generated request. The JSON types are public so that fastjson2 can compile their readers. */
public final class BidResponseParser {
    /** An OpenRTB {@code BidResponse}. */
    public record ResponseJson(String id, @Nullable String cur, List<SeatJson> seatbid) {}

    /** An OpenRTB {@code SeatBid}. */
    public record SeatJson(List<BidJson> bid) {}

    /** An OpenRTB {@code Bid}. */
    public record BidJson(
            String id,
            String impid,
            BigDecimal price,
            String cid,
            String crid,
            String adm,
            List<String> adomain,
            @Nullable String dealid,
            @Nullable String nurl,
            @Nullable String burl,
            @Nullable String lurl) {}

    record IdentifiedBid(String id, Bid bid) {}

    private static final Pattern CACHEBUSTER = Pattern.compile(FeatureSampler.CACHEBUSTER_PREFIX + "\\d+");

    private BidResponseParser() {}

    /** Throws a {@link RuntimeException} unless {@code body} holds exactly one complete bid on {@code request}. */
    static IdentifiedBid parseResponse(byte[] body, GeneratedRequest request) {
        ResponseJson response = JSON.parseObject(body, ResponseJson.class);
        requireEqual("id", response.id(), request.formatId());
        requireEqual("cur", Objects.requireNonNullElse(response.cur(), "USD"), "USD");
        requireEqual("seatbid.length", response.seatbid().size(), 1);
        List<BidJson> bids = response.seatbid().getFirst().bid();
        requireEqual("bid.length", bids.size(), 1);
        BidJson bid = bids.getFirst();
        requireEqual("impid", bid.impid(), GeneratedRequest.IMPRESSION_ID);
        return new IdentifiedBid(
                Objects.requireNonNull(bid.id(), "bid.id"),
                new Bid(
                        Objects.requireNonNull(bid.cid(), "cid"),
                        Objects.requireNonNull(bid.crid(), "crid"),
                        Objects.requireNonNullElse(bid.dealid(), ""),
                        bid.price().movePointRight(3).longValueExact(),
                        Bid.hashContent(normalizeContent(bid), bid.adomain())));
    }

    /** Returns the content in the form of {@link Bid#joinContent}, in which all bids of a creative are equal. */
    private static String normalizeContent(BidJson bid) {
        String markup = bid.adm().startsWith("{") ? Bid.sortMembers(JSON.parseObject(bid.adm())) : bid.adm();
        if (bid.nurl() == null && bid.burl() == null && bid.lurl() == null) {
            return markup;
        }
        String content = Bid.joinContent(
                markup,
                new NoticeUrls(String.valueOf(bid.nurl()), String.valueOf(bid.burl()), String.valueOf(bid.lurl())));
        if (content.contains("${SALTMARSH_")) {
            throw new IllegalArgumentException("bid id=%s has an unexpanded macro".formatted(bid.id()));
        }
        return CACHEBUSTER
                .matcher(content.replace("=" + bid.id() + "&", "=" + Macro.BID_ID + "&"))
                .replaceAll(Matcher.quoteReplacement(FeatureSampler.CACHEBUSTER_PREFIX + Macro.CACHEBUSTER));
    }

    private static void requireEqual(String field, Object actual, Object expected) {
        if (!expected.equals(actual)) {
            throw new IllegalArgumentException("%s=%s, expected %s".formatted(field, actual, expected));
        }
    }
}
