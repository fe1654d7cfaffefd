package com.saltmarsh.load.workload;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A publisher's ad slot: the part of a request that does not depend on the user.
 *
 * @param index dense over a workload's placements
 * @param domain {@code app.bundle} if {@code inApp}, otherwise {@code site.domain}
 * @param bannerSizes empty for a video placement
 */
public record AdPlacement(
        int index,
        String domain,
        boolean inApp,
        List<Size> bannerSizes,
        @Nullable Video video,
        long floorMicros,
        List<Deal> deals,
        boolean privateAuction,
        List<String> blockedCategories,
        List<String> blockedAdvertiserDomains,
        Restrictions restrictions,
        PlacementFeatures features) {

    /** A banner size in pixels. */
    public record Size(int width, int height) {}

    /** The video creatives that a placement accepts. */
    public record Video(int minDurationSeconds, int maxDurationSeconds, List<String> mimeTypes) {}

    /** An entry of {@code pmp.deals}. A floor of 0 and an empty list are absent from the request. */
    public record Deal(
            String id,
            long floorMicros,
            boolean isFixedPrice,
            List<String> allowedSeats,
            List<String> allowedAdvertiserDomains) {
        Deal(String id, long floorMicros) {
            this(id, floorMicros, false, List.of(), List.of());
        }
    }
}
