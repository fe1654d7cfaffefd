package com.saltmarsh.load.workload;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What {@link WorkloadSpec#featureShare} adds to a placement.
 *
 * @param listIds the shared lists that have its domain
 */
public record PlacementFeatures(
        List<String> listIds, @Nullable NativeSlot nativeSlot) {
    public static final PlacementFeatures NONE = new PlacementFeatures(List.of(), null);

    /**
     * A native request beside the banner. It requires a title and a main image, whose ids follow {@code titleId}, and offers
     * the sponsor's name.
     *
     * @param isString whether {@code native.request} is a string instead of an object
     */
    public record NativeSlot(
            boolean isString, int titleId, int maxTitleLength, int minImageWidth, int maxSponsorLength) {
        public int getImageId() {
            return titleId + 1;
        }

        public int getSponsorId() {
            return titleId + 2;
        }
    }
}
