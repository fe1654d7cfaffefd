package com.saltmarsh.node.gateway;

import com.saltmarsh.node.gateway.http.BidExchange;
import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.BidRequestParser;
import com.saltmarsh.openrtb.BidResponseWriter;
import com.saltmarsh.openrtb.CreativeTemplate;
import com.saltmarsh.openrtb.Impression;
import com.saltmarsh.openrtb.InvalidRequestException;
import com.saltmarsh.openrtb.NativeRequest;
import com.saltmarsh.protocol.EventListener;
import com.saltmarsh.protocol.cell.Caller.Bid;
import com.saltmarsh.protocol.message.AuctionReply;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.Receipt;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Renders the bid responses of one worker. */
final class BidRenderer {
    /** The limit on the creatives of one response, which is copied while other requests wait. Any one creative fits. */
    static final int MAX_CREATIVE_BYTES = 4 << 20;

    private final EventListener listener;
    private final BidResponseWriter writer = new BidResponseWriter();
    private final BidRequestParser parser = new BidRequestParser();
    private final TemplateCache templates;

    BidRenderer(TemplateCache templates, EventListener listener) {
        this.templates = templates;
        this.listener = listener;
    }

    /** Renders the response for {@link #sendResponse} and returns null, or returns the answer to send instead. */
    @Nullable
    AuctionReply renderResponse(byte[] requestBody, String requestId, List<Bid> bids) {
        try {
            return tryRenderResponse(requestBody, requestId, bids)
                    ? null
                    : new AuctionReply.Rejection("request: the creatives of its bids exceed the limit of "
                            + MAX_CREATIVE_BYTES + " bytes; send fewer imps");
        } catch (RuntimeException exception) {
            List<String> ids = bids.stream()
                    .map(bid -> bid.campaign().definition().id())
                    .distinct()
                    .toList();
            listener.onFailure("cannot render the bids of campaignIds=" + ids, exception);
            return new AuctionReply.NoOffer(NoBidReason.UNAVAILABLE);
        }
    }

    private boolean tryRenderResponse(byte[] requestBody, String requestId, List<Bid> bids) {
        BidRequest request = null;
        int creativeBytes = 0;
        for (Bid bid : bids) {
            CreativeTemplate template = templates.getTemplate(bid);
            creativeBytes += template.getByteCount();
            if (template.isNative()) {
                request = request == null ? parseRequest(requestBody) : request;
                creativeBytes += template.getNativeByteCount(findNativeRequest(request, bid));
            }
            if (creativeBytes > MAX_CREATIVE_BYTES) {
                return false;
            }
        }
        writer.begin(requestId);
        for (Bid bid : bids.size() == 1 ? bids : groupBySeat(bids)) {
            Receipt receipt = bid.receipt();
            writer.addBid(
                    receipt.formatBidId(),
                    receipt.impressionId(),
                    receipt.priceMicros(),
                    bid.candidate().dealId(),
                    templates.getTemplate(bid),
                    request == null ? null : findNativeRequest(request, bid));
        }
        writer.end();
        return true;
    }

    /** Parses the request a second time, which spares every offer and its copies the asset ids. */
    private BidRequest parseRequest(byte[] body) {
        try {
            return parser.parse(body, 0, body.length);
        } catch (InvalidRequestException exception) {
            throw new IllegalStateException("a bidder has accepted an invalid request", exception);
        }
    }

    private static NativeRequest findNativeRequest(BidRequest request, Bid bid) {
        for (Impression impression : request.impressions()) {
            if (impression.id().equals(bid.receipt().impressionId())) {
                return impression.nativeRequest;
            }
        }
        throw new IllegalStateException(
                "the request has no impressionId=" + bid.receipt().impressionId());
    }

    int getResponseBytes() {
        return writer.size();
    }

    void sendResponse(BidExchange exchange) {
        exchange.sendBidResponse(writer.array(), writer.size());
    }

    private List<Bid> groupBySeat(List<Bid> bids) {
        List<Bid> sortedBids = new ArrayList<>(bids);
        sortedBids.sort(Comparator.comparing(bid -> templates.getTemplate(bid).getSeat()));
        return sortedBids;
    }
}
