package com.saltmarsh.benchmarks.micro;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.load.workload.Workload;
import com.saltmarsh.load.workload.WorkloadSpec;
import com.saltmarsh.load.workload.WorkloadSpec.Traffic;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The generated workloads, and variations that are hard for an index. In a broad shape no campaign has targeting, and
 * its top campaigns are the quarter with the highest prices.
 */
public enum CatalogShape {
    OPEN(false),
    DEALS(false),
    /** Every campaign and request has the same domain. */
    ONE_DOMAIN(false),
    /** The floor is a CPM of 20, which few campaigns reach. */
    HIGH_FLOORS(false),
    /** Every 20th campaign lists 500 domains, and keeps its segments. */
    LONG_LISTS(false),
    /** A request blocks 300 advertisers and 12 categories. */
    BLOCK_LISTS(false),
    /** A request has 100 more segments. */
    MANY_SEGMENTS(false),
    /** A request has 20 more deals and 30 more segments. */
    MANY_DEALS(false),
    BROAD(true),
    ONE_PRICE(true),
    /** Every bid price is below the floor, so that the floor causes ties. */
    FLOOR_TIES(true),
    /** Only the cheapest campaigns have a maximum price that reaches the floor. */
    TOP_BELOW_FLOOR(true),
    TOP_EXHAUSTED(true),
    TOP_ENDED(true),
    TOP_IN_OTHER_COUNTRY(true),
    /** The top campaigns are in four subcategories of a blocked category. */
    TOP_IN_BCAT(true),
    /** The top campaigns belong to 20 blocked advertisers. */
    TOP_IN_BADV(true),
    /** Every request is for a video, and the top campaigns' videos are too long. */
    TOP_TOO_LONG(true);

    static final Instant END_TIME = Instant.parse("2027-01-01T00:00:00Z");

    private static final String SHARED_DOMAIN = "shared.example";
    private static final long TOP_PRICE_MICROS = 4150;
    private static final List<String> BLOCKED_ADVERTISERS = formatRange("blocked%d.example", 300);

    private final boolean isBroad;

    CatalogShape(boolean isBroad) {
        this.isBroad = isBroad;
    }

    Workload createWorkload(int campaignCount) {
        return new Workload(WorkloadSpec.createZipf(1, campaignCount, 100_000, 10)
                .withTraffic(this == DEALS || this == MANY_DEALS ? Traffic.DEALS : Traffic.OPEN));
    }

    /** The campaigns and requests of one shape. */
    final class Input {
        private final SplittableRandom random = new SplittableRandom(1);
        private final CatalogShape shape = CatalogShape.this;
        private final Workload workload;
        private final List<String> dealIds;
        private final List<String> domains;
        private final List<String> segments;

        Input(int campaignCount) {
            workload = createWorkload(campaignCount);
            dealIds = listTargets(Targeting::dealIds);
            domains = listTargets(Targeting::domains);
            segments = listTargets(Targeting::segments);
        }

        boolean isExhausted(int campaignIndex) {
            return shape == TOP_EXHAUSTED && isTop(campaignIndex);
        }

        byte[] createRequest(int requestIndex) {
            String json = new String(workload.createRequestJson(0, requestIndex), StandardCharsets.UTF_8);
            String adapted = switch (shape) {
                case ONE_DOMAIN -> json.replaceAll("\"(domain|bundle)\":\"[^\"]*", "\"$1\":\"" + SHARED_DOMAIN);
                case HIGH_FLOORS, FLOOR_TIES -> setFloor(json, 20);
                case TOP_BELOW_FLOOR -> setFloor(json, 100);
                case BLOCK_LISTS ->
                    setList(setList(json, "badv", BLOCKED_ADVERTISERS), "bcat", formatRange("IAB%d", 12));
                case MANY_SEGMENTS -> addIds(json, "segment", drawValues(segments, 100));
                case MANY_DEALS ->
                    addIds(addIds(json, "deals", drawValues(dealIds, 20)), "segment", drawValues(segments, 30));
                case TOP_IN_BCAT -> setList(json, "bcat", List.of("IAB26"));
                case TOP_IN_BADV -> setList(json, "badv", BLOCKED_ADVERTISERS.subList(0, 20));
                case TOP_TOO_LONG ->
                    json.replace("\"banner\":", "\"video\":{\"mimes\":[\"video/mp4\"],\"maxduration\":30},\"unused\":");
                default -> json;
            };
            return adapted.getBytes(StandardCharsets.UTF_8);
        }

        Campaign createCampaign(int campaignIndex) {
            Campaign campaign = workload.getCampaigns().get(campaignIndex);
            long bidMicros = switch (shape) {
                case ONE_PRICE -> 5000;
                case FLOOR_TIES -> campaign.bidPriceMicros() / 10;
                default -> campaign.bidPriceMicros();
            };
            long maxMicros = switch (shape) {
                case ONE_PRICE -> bidMicros;
                case FLOOR_TIES -> campaign.maxBidPriceMicros() * 10;
                case TOP_BELOW_FLOOR -> bidMicros < 500 ? 100_000 : bidMicros;
                default -> campaign.maxBidPriceMicros();
            };
            return new Campaign(
                    campaign.id(),
                    campaign.advertiserId(),
                    campaign.status(),
                    campaign.budgetMicros(),
                    bidMicros,
                    maxMicros,
                    null,
                    shape == TOP_ENDED && isTop(campaignIndex) ? END_TIME : null,
                    adaptTargeting(campaign.targeting(), campaignIndex),
                    campaign.creatives().stream()
                            .map(creative ->
                                    isTop(campaignIndex) ? adaptTopCreative(creative, campaignIndex) : creative)
                            .toList());
        }

        private Targeting adaptTargeting(Targeting targeting, int campaignIndex) {
            if (shape == TOP_IN_OTHER_COUNTRY && isTop(campaignIndex)) {
                return new Targeting(List.of(), List.of("ISL"), List.of(), List.of(), List.of());
            }
            if (isBroad) {
                return Targeting.ANY;
            }
            List<String> targetedDomains = switch (shape) {
                case ONE_DOMAIN -> List.of(SHARED_DOMAIN);
                case LONG_LISTS -> campaignIndex % 20 == 1 ? drawValues(domains, 500) : targeting.domains();
                default -> targeting.domains();
            };
            return new Targeting(
                    targeting.dealIds(),
                    targeting.countries(),
                    targetedDomains,
                    targeting.deviceTypes(),
                    targeting.segments());
        }

        private Creative adaptTopCreative(Creative creative, int campaignIndex) {
            return new Creative(
                    creative.id(),
                    creative.format(),
                    creative.width(),
                    creative.height(),
                    creative.durationSeconds() * (shape == TOP_TOO_LONG ? 100 : 1),
                    creative.mimeType(),
                    creative.markup(),
                    shape == TOP_IN_BADV ? BLOCKED_ADVERTISERS.get(campaignIndex % 20) : creative.advertiserDomain(),
                    shape == TOP_IN_BCAT ? List.of("IAB26-" + (1 + campaignIndex % 4)) : creative.categories());
        }

        private boolean isTop(int campaignIndex) {
            return workload.getCampaigns().get(campaignIndex).bidPriceMicros() > TOP_PRICE_MICROS;
        }

        private List<String> listTargets(Function<Targeting, List<String>> dimension) {
            return workload.getCampaigns().stream()
                    .flatMap(campaign -> dimension.apply(campaign.targeting()).stream())
                    .distinct()
                    .toList();
        }

        private List<String> drawValues(List<String> values, int count) {
            return random.ints(count, 0, values.size()).mapToObj(values::get).toList();
        }
    }

    private static String setFloor(String json, int cpm) {
        return json.replaceAll("\"bidfloor\":[0-9.]+,", "")
                .replace("\"imp\":[{", "\"imp\":[{\"bidfloor\":" + cpm + ",");
    }

    private static String setList(String json, String name, List<String> values) {
        return "{\"%s\":[\"%s\"],%s"
                .formatted(
                        name,
                        String.join("\",\"", values),
                        json.substring(1).replace('"' + name + '"', "\"old_" + name + '"'));
    }

    private static String addIds(String json, String name, List<String> ids) {
        String start = '"' + name + "\":[";
        String objects = ids.stream().map(id -> "{\"id\":\"" + id + "\"},").collect(Collectors.joining());
        return json.replace(start + '{', start + objects + '{');
    }

    private static List<String> formatRange(String format, int count) {
        return IntStream.rangeClosed(1, count).mapToObj(format::formatted).toList();
    }
}
