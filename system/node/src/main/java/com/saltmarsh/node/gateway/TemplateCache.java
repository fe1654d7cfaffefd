package com.saltmarsh.node.gateway;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.openrtb.CreativeTemplate;
import com.saltmarsh.protocol.cell.Caller.Bid;
import java.util.Arrays;

/**
 * The creatives that have won, encoded once for all workers. Threads race without a lock: every cached object has only
 * final fields, and a lost update costs only a second encoding.
 */
final class TemplateCache {
    /** A template is null until its creative has won. */
    private record CampaignTemplates(long revision, CreativeTemplate[] templates) {}

    private volatile CampaignTemplates[] campaigns = {};

    /** Reads the catalog entry only for a new template, because each object of a campaign is a cache miss. */
    CreativeTemplate getTemplate(Bid bid) {
        int campaignIndex = bid.candidate().campaignIndex();
        int creativeIndex = bid.candidate().creativeIndex();
        CampaignTemplates[] table = campaigns;
        if (campaignIndex >= table.length) {
            table = Arrays.copyOf(table, 2 * campaignIndex + 1);
            campaigns = table;
        }
        CampaignTemplates cached = table[campaignIndex];
        if (cached != null && cached.revision() != bid.candidate().revision()) {
            cached = null;
        }
        CreativeTemplate template = cached == null ? null : cached.templates()[creativeIndex];
        if (template == null) {
            Campaign campaign = bid.campaign().definition().decodeForResponse(creativeIndex);
            if (cached == null) {
                cached = new CampaignTemplates(
                        bid.campaign().revision(),
                        new CreativeTemplate[campaign.creatives().size()]);
                table[campaignIndex] = cached;
            }
            template = CreativeTemplate.of(campaign, creativeIndex);
            cached.templates()[creativeIndex] = template;
        }
        return template;
    }
}
