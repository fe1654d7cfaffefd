package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.Catalog;
import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.protocol.model.Pricing;

/** Each campaign's {@link Pricing} in one cache line. The catalog reaches a definition through four. It is filled on demand. */
final class PricingCache {
    private record CachedPricing(long bidPriceMicros, long maxPriceMicros, long activeUntilMillis) implements Pricing {}

    private static final int IS_CACHED = 0;
    private static final int BID_PRICE = 1;
    private static final int MAX_PRICE = 2;
    private static final int ACTIVE_UNTIL = 3;
    private static final int FIELD_COUNT = 4;

    private final Catalog catalog;
    private final LongColumn values = LongColumn.createWithLargePages();

    PricingCache(Catalog catalog) {
        this.catalog = catalog;
    }

    Pricing getPricing(int campaignIndex) {
        int offset = campaignIndex * FIELD_COUNT;
        if (values.get(offset + IS_CACHED) == 0) {
            updatePricing(campaignIndex);
        }
        return new CachedPricing(
                values.get(offset + BID_PRICE), values.get(offset + MAX_PRICE), values.get(offset + ACTIVE_UNTIL));
    }

    /** Overwrites {@code scratch}. */
    void prefetchPricings(int[] campaignIndexes, int count, long[] scratch) {
        values.gatherValues(campaignIndexes, count, FIELD_COUNT, MAX_PRICE, scratch);
    }

    /** Must follow each change of the campaign's definition. */
    void updatePricing(int campaignIndex) {
        CampaignDefinition definition = catalog.getEntry(campaignIndex).definition();
        int offset = campaignIndex * FIELD_COUNT;
        values.set(offset + IS_CACHED, 1);
        values.set(offset + BID_PRICE, definition.bidPriceMicros());
        values.set(offset + MAX_PRICE, definition.maxPriceMicros());
        values.set(offset + ACTIVE_UNTIL, definition.activeUntilMillis());
    }
}
