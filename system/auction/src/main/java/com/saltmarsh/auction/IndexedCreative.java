package com.saltmarsh.auction;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import org.jspecify.annotations.Nullable;

/** The part of a creative that decides its eligibility. */
record IndexedCreative(
        long idTerm,
        long formatTerm,
        AdvertiserClass advertiser,
        ContentClass content,
        MarkupClass markup,
        long[] podKeys) {
    private static final long[] NO_POD_KEYS = {};

    static IndexedCreative of(Campaign campaign, int creativeIndex, Terms terms) {
        Creative creative = campaign.creatives().get(creativeIndex);
        boolean isVideo = creative.format() == Creative.Format.VIDEO;
        return new IndexedCreative(
                terms.hashId(creative.id()),
                isVideo ? Terms.VIDEO : terms.hashBannerSize(creative.width(), creative.height()),
                terms.internValue(AdvertiserClass.of(campaign.seat(), creative, terms)),
                terms.internValue(ContentClass.of(creative, terms)),
                terms.internValue(MarkupClass.of(creative, terms)),
                isVideo ? Pods.listKeys(creative, terms) : NO_POD_KEYS);
    }

    /** Returns the duration of a video, or 0 for a banner. */
    int getDurationSeconds() {
        return markup instanceof VideoClass video ? video.durationSeconds() : 0;
    }

    /** Returns the first rule that excludes the creative from the selected impression on every deal, or null. */
    @Nullable
    Rule findViolation(Query query) {
        query.work.countSteps(WorkCounter.OBJECT_STEPS);
        if (!query.getTerms(Terms.FORMAT).contains(formatTerm)) {
            return Rule.FORMAT;
        }
        query.work.countSteps(CreativeFilters.KIND_COUNT * WorkCounter.OBJECT_STEPS);
        Rule violation = advertiser.findViolation(query);
        if (violation == null) {
            violation = content.findViolation(query);
        }
        if (violation == null) {
            violation = markup.findViolation(query);
        }
        if (violation != null) {
            return violation;
        }
        if (query.isDuplicateInPod(this)) {
            return Rule.PODDEDUPE;
        }
        return query.excludedCreativeIds.contains(idTerm) ? Rule.EXCLUDED_CREATIVES : null;
    }
}
