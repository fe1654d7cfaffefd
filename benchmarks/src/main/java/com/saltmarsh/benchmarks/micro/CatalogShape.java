package com.saltmarsh.benchmarks.micro;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.load.workload.Workload;
import com.saltmarsh.load.workload.WorkloadSpec;
import com.saltmarsh.load.workload.WorkloadSpec.Traffic;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The generated workloads, and variations of the open auction that are hard for an index. */
public enum CatalogShape {
    OPEN,
    DEALS,
    /** No campaign has targeting, and all have the same price. */
    ONE_PRICE,
    /** Every campaign and request has the same domain. */
    ONE_DOMAIN,
    /** The floor is a CPM of 20, which few campaigns reach. */
    HIGH_FLOORS,
    /** No campaign has targeting, and every bid price is below the floor, so that the floor causes ties. */
    FLOOR_TIES,
    /** No campaign has targeting, and the higher-priced half has ended. */
    TOP_ENDED;

    private static final String SHARED_DOMAIN = "shared.example";

    Workload createWorkload(int campaignCount) {
        return new Workload(WorkloadSpec.createZipf(1, campaignCount, 100_000, 10)
                .withTraffic(this == DEALS ? Traffic.DEALS : Traffic.OPEN));
    }

    byte[] createRequest(Workload workload, int requestIndex) {
        String json = new String(workload.createRequestJson(0, requestIndex), StandardCharsets.UTF_8);
        String adapted = switch (this) {
            case ONE_DOMAIN -> json.replaceAll("\"(domain|bundle)\":\"[^\"]*", "\"$1\":\"" + SHARED_DOMAIN);
            case HIGH_FLOORS, FLOOR_TIES ->
                json.replaceAll("\"bidfloor\":[0-9.]+,", "").replace("\"imp\":[{", "\"imp\":[{\"bidfloor\":20,");
            default -> json;
        };
        return adapted.getBytes(StandardCharsets.UTF_8);
    }

    Campaign adaptCampaign(Campaign campaign) {
        Targeting targeting = campaign.targeting();
        long bidMicros = campaign.bidPriceMicros();
        long maxMicros = campaign.maxBidPriceMicros();
        return switch (this) {
            case OPEN, DEALS, HIGH_FLOORS -> campaign;
            case ONE_PRICE -> copyCampaign(campaign, 5000, 5000, null, Targeting.ANY);
            case ONE_DOMAIN ->
                copyCampaign(
                        campaign,
                        bidMicros,
                        maxMicros,
                        null,
                        new Targeting(
                                List.of(),
                                targeting.countries(),
                                List.of(SHARED_DOMAIN),
                                targeting.deviceTypes(),
                                targeting.segments()));
            case FLOOR_TIES -> copyCampaign(campaign, bidMicros / 10, maxMicros * 10, null, Targeting.ANY);
            case TOP_ENDED ->
                copyCampaign(campaign, bidMicros, maxMicros, bidMicros > 2500 ? Instant.EPOCH : null, Targeting.ANY);
        };
    }

    private static Campaign copyCampaign(
            Campaign campaign, long bidMicros, long maxMicros, @Nullable Instant endTime, Targeting targeting) {
        return new Campaign(
                campaign.id(),
                campaign.advertiserId(),
                campaign.status(),
                campaign.budgetMicros(),
                bidMicros,
                maxMicros,
                null,
                endTime,
                targeting,
                campaign.creatives());
    }
}
