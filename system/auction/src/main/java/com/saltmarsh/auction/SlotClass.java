package com.saltmarsh.auction;

import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;

/**
 * The properties of a video whose rules differ between the pricings of an impression and between the slots of a pod.
 *
 * @param podKeys the video's keys for one {@code poddedupe} setting
 */
record SlotClass(int durationSeconds, int podSeconds, LongList podKeys) implements CreativeClass {
    @Override
    public @Nullable Rule findViolation(Query query) {
        for (int index = 0; index < podKeys.size(); index++) {
            if (query.isDuplicateInPod(podKeys.getLong(index))) {
                return Rule.PODDEDUPE;
            }
        }
        return query.allowsDuration(durationSeconds) ? query.findPodCapacityViolation(podSeconds) : Rule.DURATION;
    }
}
