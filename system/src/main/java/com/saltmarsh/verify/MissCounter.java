package com.saltmarsh.verify;

import com.saltmarsh.verify.Judgement.Entitlement;
import com.saltmarsh.verify.VerificationReport.Misses;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Counts, for each campaign, the impressions that it should have won and those of them that it lost. */
final class MissCounter {
    private static final int MIN_IMPRESSIONS = 100;
    private static final double MAX_CAMPAIGN_MISS_SHARE = 0.01;

    private final List<CampaignHistory> campaigns;
    private final long[] impressionCounts;
    private final long[] missCounts;
    private long budgetNoBidCount;

    MissCounter(List<CampaignHistory> campaigns) {
        this.campaigns = campaigns;
        impressionCounts = new long[campaigns.size()];
        missCounts = new long[campaigns.size()];
    }

    void countImpression(@Nullable Entitlement entitlement, boolean hasBid) {
        if (entitlement != null) {
            impressionCounts[entitlement.campaignIndex()]++;
            missCounts[entitlement.campaignIndex()] += entitlement.isMissed() ? 1 : 0;
            budgetNoBidCount += entitlement.isMissed() && !hasBid ? 1 : 0;
        }
    }

    Misses summarizeMisses() {
        long impressionCount = Arrays.stream(impressionCounts).sum();
        long missCount = Arrays.stream(missCounts).sum();
        List<CampaignHistory> ranked = rankCampaignsWithMisses();
        return new Misses(
                impressionCount,
                missCount,
                budgetNoBidCount,
                (double) missCount / Math.max(1, impressionCount),
                ranked.isEmpty() ? null : ranked.getFirst().campaign.id(),
                ranked.isEmpty() ? 0 : computeMissShare(ranked.getFirst()));
    }

    Check checkNoStall(double maxOverallMissShare) {
        Violations violations = new Violations(Check.Name.P5);
        Misses misses = summarizeMisses();
        boolean isExercised = misses.impressionCount() >= MIN_IMPRESSIONS;
        if (isExercised && misses.missCount() > 0 && misses.missShare() >= maxOverallMissShare) {
            violations.addViolation(
                    String.format(Locale.ROOT, "overall misses must be under %.4f%%", 100 * maxOverallMissShare));
        }
        for (CampaignHistory entry : rankCampaignsWithMisses()) {
            if (computeMissShare(entry) >= MAX_CAMPAIGN_MISS_SHARE) {
                violations.addViolation("%s with budgetMicros=%d and maxBidPriceMicros=%d missed %d of %d impressions"
                        .formatted(
                                entry.campaign.id(),
                                entry.campaign.budgetMicros(),
                                entry.campaign.maxBidPriceMicros(),
                                missCounts[entry.index],
                                impressionCounts[entry.index]));
            }
        }
        return violations.toCheck(isExercised, misses.formatText());
    }

    private List<CampaignHistory> rankCampaignsWithMisses() {
        return campaigns.stream()
                .filter(campaign ->
                        missCounts[campaign.index] > 0 && impressionCounts[campaign.index] >= MIN_IMPRESSIONS)
                .sorted(Comparator.comparingDouble(this::computeMissShare).reversed())
                .toList();
    }

    private double computeMissShare(CampaignHistory campaign) {
        return (double) missCounts[campaign.index] / impressionCounts[campaign.index];
    }
}
