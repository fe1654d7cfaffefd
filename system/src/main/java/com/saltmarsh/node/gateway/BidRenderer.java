package com.saltmarsh.node.gateway;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.openrtb.BidResponseWriter;
import com.saltmarsh.openrtb.CreativeTemplate;
import com.saltmarsh.protocol.cell.Caller.Bid;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.Receipt;
import java.util.Arrays;
import java.util.List;

/** Renders bid responses from creatives that are encoded at their first bid. Confined to the event loop. */
final class BidRenderer {
    /** The templates of one campaign revision. An element is null until its creative has won. */
    private record CampaignTemplates(int revision, CreativeTemplate[] creatives) {}

    private final BidResponseWriter writer = new BidResponseWriter();
    private CampaignTemplates[] templatesByCampaign = new CampaignTemplates[0];

    void sendBids(String requestId, List<Bid> bids, BidExchange exchange) {
        writer.begin(requestId);
        for (Bid bid : bids) {
            Receipt receipt = bid.receipt();
            writer.addBid(
                    receipt.formatBidId(),
                    receipt.impressionId(),
                    receipt.priceMicros(),
                    bid.candidate().dealId(),
                    getTemplate(bid.campaign(), bid.candidate().creativeIndex()));
        }
        writer.end();
        exchange.sendBidResponse(writer.array(), writer.size());
    }

    private CreativeTemplate getTemplate(CatalogEntry entry, int creativeIndex) {
        int campaignIndex = entry.campaignIndex();
        if (campaignIndex >= templatesByCampaign.length) {
            templatesByCampaign = Arrays.copyOf(templatesByCampaign, 2 * campaignIndex + 1);
        }
        CampaignTemplates templates = templatesByCampaign[campaignIndex];
        if (templates == null
                || templates.revision() != entry.revision()
                || templates.creatives()[creativeIndex] == null) {
            Campaign campaign = entry.definition().toCampaign(0);
            if (templates == null || templates.revision() != entry.revision()) {
                templates = new CampaignTemplates(
                        entry.revision(),
                        new CreativeTemplate[campaign.creatives().size()]);
                templatesByCampaign[campaignIndex] = templates;
            }
            templates.creatives()[creativeIndex] = CreativeTemplate.of(campaign, creativeIndex);
        }
        return templates.creatives()[creativeIndex];
    }
}
