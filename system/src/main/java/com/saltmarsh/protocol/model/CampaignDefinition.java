package com.saltmarsh.protocol.model;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignCodec;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * A campaign without its budget, in the form that nodes store and forward.
 *
 * @param activeUntilMillis the time after which the campaign cannot bid; 0 while it is paused
 * @param matchingBytes the encoded campaign, with no budget and no markup
 * @param markupBytes the markup of each creative; empty on a bidder
 */
public record CampaignDefinition(
        String id,
        long bidPriceMicros,
        long maxPriceMicros,
        long activeUntilMillis,
        byte[] matchingBytes,
        byte[] markupBytes) {
    public static CampaignDefinition of(Campaign campaign) {
        var markup = new WireWriter();
        campaign.creatives().forEach(creative -> markup.writeString(creative.markup()));
        Instant endTime = campaign.endTime();
        long endMillis = endTime == null ? Long.MAX_VALUE : endTime.toEpochMilli();
        return new CampaignDefinition(
                campaign.id(),
                campaign.bidPriceMicros(),
                campaign.maxBidPriceMicros(),
                campaign.status() == Campaign.Status.PAUSED ? 0 : endMillis,
                CampaignCodec.encode(replaceBudgetAndMarkup(campaign, 0, () -> "")),
                markup.toByteArray());
    }

    /** Decodes the whole campaign, markup included. */
    public Campaign toCampaign(long budgetMicros) {
        return replaceBudgetAndMarkup(
                CampaignCodec.decode(matchingBytes), budgetMicros, new WireReader(markupBytes)::readString);
    }

    public CampaignDefinition withoutMarkup() {
        return new CampaignDefinition(
                id, bidPriceMicros, maxPriceMicros, activeUntilMillis, matchingBytes, new byte[0]);
    }

    public boolean isPaused() {
        return activeUntilMillis == 0;
    }

    public boolean hasSameContent(CampaignDefinition other) {
        return Arrays.equals(matchingBytes, other.matchingBytes) && Arrays.equals(markupBytes, other.markupBytes);
    }

    private static Campaign replaceBudgetAndMarkup(Campaign campaign, long budgetMicros, Supplier<String> markups) {
        List<Creative> creatives = new ArrayList<>();
        for (Creative creative : campaign.creatives()) {
            creatives.add(new Creative(
                    creative.id(),
                    creative.format(),
                    creative.width(),
                    creative.height(),
                    creative.durationSeconds(),
                    creative.mimeType(),
                    markups.get(),
                    creative.advertiserDomain(),
                    creative.categories()));
        }
        return new Campaign(
                campaign.id(),
                campaign.advertiserId(),
                campaign.status(),
                budgetMicros,
                campaign.bidPriceMicros(),
                campaign.maxBidPriceMicros(),
                campaign.startTime(),
                campaign.endTime(),
                campaign.targeting(),
                List.copyOf(creatives));
    }
}
