package com.saltmarsh.admin;

import com.saltmarsh.auction.CampaignIndex;
import com.saltmarsh.campaign.CampaignCodec;
import com.saltmarsh.campaign.ListCodec;
import com.saltmarsh.protocol.ledger.CampaignTable;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.protocol.model.RefusedPrice;

/** A bidder's index of all campaigns, which successive replays share, because 400,000 campaigns take seconds to index. */
final class ReplayIndex {
    private final CampaignIndex index = new CampaignIndex(0);
    private final LongColumn revisions = new LongColumn();

    /** Returns the index with the definitions and the released and unspent money of {@code campaigns}. */
    CampaignIndex update(CampaignTable campaigns) {
        for (int campaignIndex = 0; campaignIndex < campaigns.size(); campaignIndex++) {
            CatalogEntry entry = campaigns.getCatalog().getEntry(campaignIndex);
            CampaignDefinition definition = entry.definition();
            if (entry.revision() != revisions.get(campaignIndex)) {
                if (definition.isList()) {
                    index.putList(ListCodec.toListId(definition.id()), ListCodec.decodeSet(definition.matchingBytes()));
                } else {
                    index.put(campaignIndex, CampaignCodec.decode(definition.matchingBytes()));
                }
                revisions.set(campaignIndex, entry.revision());
            }
            updateMoney(campaigns, campaignIndex, 0);
        }
        return index;
    }

    /** Lets a campaign pay only with the money that {@code replayedMicros} leave, until the next {@link #update}. */
    void updateMoney(CampaignTable campaigns, int campaignIndex, long replayedMicros) {
        long unspentMicros = campaigns.getAccounts().getReleasedUnspentMicros(campaignIndex) - replayedMicros;
        long maxPriceMicros = campaigns.getDefinition(campaignIndex).maxPriceMicros();
        index.setRefusedPrice(campaignIndex, RefusedPrice.computeRefusedPrice(unspentMicros, maxPriceMicros));
    }
}
