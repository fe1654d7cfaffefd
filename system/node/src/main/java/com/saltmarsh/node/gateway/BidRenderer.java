package com.saltmarsh.node.gateway;

import com.saltmarsh.node.gateway.http.BidExchange;
import com.saltmarsh.openrtb.BidResponseWriter;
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
    private final TemplateCache templates;

    BidRenderer(TemplateCache templates, EventListener listener) {
        this.templates = templates;
        this.listener = listener;
    }

    /** Renders the response for {@link #sendResponse} and returns null, or returns the answer to send instead. */
    @Nullable
    AuctionReply renderResponse(String requestId, List<Bid> bids) {
        try {
            return tryRenderResponse(requestId, bids)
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

    private boolean tryRenderResponse(String requestId, List<Bid> bids) {
        int creativeBytes = 0;
        for (Bid bid : bids) {
            creativeBytes += templates.getTemplate(bid).getByteCount();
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
                    templates.getTemplate(bid));
        }
        writer.end();
        return true;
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
