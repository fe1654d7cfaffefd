package com.saltmarsh.load;

import com.alibaba.fastjson2.JSON;
import com.saltmarsh.load.record.Bid;
import com.saltmarsh.load.workload.GeneratedRequest;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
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
            @Nullable String dealid) {}

    record IdentifiedBid(String id, Bid bid) {}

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
                        Bid.hashContent(bid.adm(), bid.adomain())));
    }

    private static void requireEqual(String field, Object actual, Object expected) {
        if (!expected.equals(actual)) {
            throw new IllegalArgumentException("%s=%s, expected %s".formatted(field, actual, expected));
        }
    }
}
