package com.saltmarsh.node.gateway;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.node.gateway.http.BidExchange;
import com.saltmarsh.openrtb.BidResponseWriter;
import com.saltmarsh.openrtb.CreativeTemplate;
import com.saltmarsh.protocol.cell.Caller.Bid;
import com.saltmarsh.protocol.model.Receipt;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Renders bid responses from creatives that are encoded at their first bid. Confined to the event loop. */
final class BidRenderer {
    private final BidResponseWriter writer = new BidResponseWriter();
    private final Comparator<Bid> seatOrder =
            Comparator.comparing(bid -> getTemplate(bid).getSeat());
    private int[] revisions = {};

    /** By campaign and creative, for the revision in {@link #revisions}. Null until that creative has won. */
    private CreativeTemplate[][] templates = {};

    void sendBids(String requestId, List<Bid> bids, BidExchange exchange) {
        writer.begin(requestId);
        for (Bid bid : bids.size() == 1 ? bids : groupBySeat(bids)) {
            Receipt receipt = bid.receipt();
            writer.addBid(
                    receipt.formatBidId(),
                    receipt.impressionId(),
                    receipt.priceMicros(),
                    bid.candidate().dealId(),
                    getTemplate(bid));
        }
        writer.end();
        exchange.sendBidResponse(writer.array(), writer.size());
    }

    private List<Bid> groupBySeat(List<Bid> bids) {
        List<Bid> sortedBids = new ArrayList<>(bids);
        sortedBids.sort(seatOrder);
        return sortedBids;
    }

    /** Reads the catalog entry only for a new template, because each object of a campaign is a cache miss. */
    private CreativeTemplate getTemplate(Bid bid) {
        int campaignIndex = bid.candidate().campaignIndex();
        int creativeIndex = bid.candidate().creativeIndex();
        if (campaignIndex >= revisions.length) {
            revisions = Arrays.copyOf(revisions, 2 * campaignIndex + 1);
            templates = Arrays.copyOf(templates, revisions.length);
        }
        boolean isCurrent = revisions[campaignIndex] == bid.candidate().revision();
        if (!isCurrent || templates[campaignIndex][creativeIndex] == null) {
            Campaign campaign = bid.campaign().definition().decodeForResponse(creativeIndex);
            if (!isCurrent) {
                revisions[campaignIndex] = bid.campaign().revision();
                templates[campaignIndex] =
                        new CreativeTemplate[campaign.creatives().size()];
            }
            templates[campaignIndex][creativeIndex] = CreativeTemplate.of(campaign, creativeIndex);
        }
        return templates[campaignIndex][creativeIndex];
    }
}
