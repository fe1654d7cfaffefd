package com.saltmarsh.auction;

import org.jspecify.annotations.Nullable;

/**
 * The properties of a video whose rules differ between the pricings of an impression and between the slots of a pod.
 *
 * @param podKeys the video's keys for one {@code poddedupe} setting
 */
record SlotClass(int durationSeconds, int podSeconds, TermList podKeys) implements CreativeClass {
    @Override
    public long computeFingerprint() {
        return podKeys.computeFingerprint(Terms.combineHash(Terms.combineHash(0, durationSeconds), podSeconds));
    }

    @Override
    public @Nullable Rule findViolation(Query query) {
        for (long podKey : podKeys.terms) {
            if (query.isDuplicateInPod(podKey)) {
                return Rule.PODDEDUPE;
            }
        }
        return query.allowsDuration(durationSeconds) ? query.findPodCapacityViolation(podSeconds) : Rule.DURATION;
    }
}
