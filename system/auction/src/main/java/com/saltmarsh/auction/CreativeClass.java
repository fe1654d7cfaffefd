package com.saltmarsh.auction;

import org.jspecify.annotations.Nullable;

/** Properties that many creatives share, with the rules that depend on nothing else. Immutable and interned. */
sealed interface CreativeClass
        permits AdvertiserClass, ContentClass, ExclusionClass, ExclusionClass.WithContent, MarkupClass, SlotClass {
    /** Returns the first rule by which {@code query} excludes the creatives of this class, or null. */
    @Nullable
    Rule findViolation(Query query);

    /** Returns a 64-bit hash of every component. Classes with one fingerprint are interned as one. */
    long computeFingerprint();
}
