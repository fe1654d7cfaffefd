package com.saltmarsh.admin;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignCodec;
import com.saltmarsh.protocol.model.CatalogEntry;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a campaign's definition by which the list filters and sorts.
 *
 * @param searchText the name, if any, the id and the advertiser's id, in lower case
 * @param isList whether the entry is a shared list, which no filter matches
 * @param startMillis {@link Long#MIN_VALUE} without a start time
 * @param endMillis {@link Long#MAX_VALUE} without an end time
 */
record CampaignSummary(
        long revision,
        String advertiserId,
        String searchText,
        boolean isPaused,
        boolean hasDeals,
        boolean hasDailyBudget,
        boolean isList,
        List<String> excludedListIds,
        long bidPriceMicros,
        long startMillis,
        long endMillis) {

    private static CampaignSummary of(CatalogEntry entry) {
        Campaign campaign = CampaignCodec.decode(entry.definition().matchingBytes());
        return new CampaignSummary(
                entry.revision(),
                campaign.advertiserId().intern(),
                String.join(" ", campaign.name(), campaign.id(), campaign.advertiserId())
                        .strip()
                        .toLowerCase(Locale.ROOT),
                campaign.status() == Campaign.Status.PAUSED,
                !campaign.targeting().dealIds().isEmpty(),
                campaign.pacing().hasDailyBudget(),
                entry.definition().isList(),
                campaign.targeting().exclusions().listIds(),
                campaign.bidPriceMicros(),
                campaign.startTime() == null
                        ? Long.MIN_VALUE
                        : campaign.startTime().toEpochMilli(),
                campaign.endTime() == null ? Long.MAX_VALUE : campaign.endTime().toEpochMilli());
    }

    /** Decodes each revision of a campaign once. Thread-safe: summaries are immutable, and a lost store only repeats a decoding. */
    static final class Cache {
        private volatile @Nullable CampaignSummary[] summaries = {};

        CampaignSummary getSummary(CatalogEntry entry) {
            int index = entry.campaignIndex();
            @Nullable CampaignSummary[] current = summaries;
            if (index >= current.length) {
                current = Arrays.copyOf(current, index + index / 4 + 64);
                summaries = current;
            }
            CampaignSummary summary = current[index];
            if (summary == null || summary.revision() != entry.revision()) {
                summary = of(entry);
                current[index] = summary;
            }
            return summary;
        }
    }
}
