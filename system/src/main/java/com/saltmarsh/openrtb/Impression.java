package com.saltmarsh.openrtb;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One {@code imp} of a request.
 *
 * @param floorMicros the floor of the open auction, rounded up, or {@link #UNREACHABLE_FLOOR}
 * @param bannerSizes {@code banner.w} by {@code banner.h}, and every {@code banner.format} entry
 */
public record Impression(
        String id,
        long floorMicros,
        List<Size> bannerSizes,
        @Nullable Video video,
        boolean privateAuction,
        List<Deal> deals) {

    /** A floor that no price meets: it is in another currency than USD, or too large for 64 bits. */
    public static final long UNREACHABLE_FLOOR = Long.MAX_VALUE;

    /** A banner size in pixels. */
    public record Size(int width, int height) {}

    /** The constraints on a video creative. An empty list or a bound of 0 allows every value. */
    public record Video(
            int minDurationSeconds,
            int maxDurationSeconds,
            List<Integer> requiredDurationsSeconds,
            List<String> mimeTypes) {

        public boolean allowsDuration(int durationSeconds) {
            return durationSeconds >= minDurationSeconds
                    && (maxDurationSeconds <= 0 || durationSeconds <= maxDurationSeconds)
                    && (requiredDurationsSeconds.isEmpty() || requiredDurationsSeconds.contains(durationSeconds));
        }
    }

    /** A deal. It inherits neither the floor nor the floor's currency from its impression. */
    public record Deal(String id, long floorMicros) {}
}
