package com.saltmarsh.verify;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.verify.VerificationReport.Misses;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Counts, for each campaign, the impressions that it should have won and those of them that it lost. */
public final class MissCounter {
    /** P5's limit for each campaign. */
    public static final double MAX_CAMPAIGN_MISS_SHARE = 0.01;

    private static final int MIN_IMPRESSIONS = 100;

    /** The counts of one campaign. */
    public record CampaignMisses(Campaign campaign, long missCount, long impressionCount) {
        public double computeMissShare() {
            return (double) missCount / impressionCount;
        }

        public String formatText() {
            return "%s with budgetMicros=%d and maxBidPriceMicros=%d missed %d of %d impressions"
                    .formatted(
                            campaign.id(),
                            campaign.budgetMicros(),
                            campaign.maxBidPriceMicros(),
                            missCount,
                            impressionCount);
        }
    }

    private final List<Campaign> campaigns;
    private final long[] impressionCounts;
    private final long[] missCounts;
    private long budgetNoBidCount;

    public MissCounter(List<Campaign> campaigns) {
        this.campaigns = campaigns;
        impressionCounts = new long[campaigns.size()];
        missCounts = new long[campaigns.size()];
    }

    public void countImpression(@Nullable Entitlement entitlement, boolean hasBid) {
        if (entitlement != null) {
            impressionCounts[entitlement.campaignIndex()]++;
            missCounts[entitlement.campaignIndex()] += entitlement.isMissed() ? 1 : 0;
            budgetNoBidCount += entitlement.isMissed() && !hasBid ? 1 : 0;
        }
    }

    public Misses summarizeMisses() {
        long impressionCount = Arrays.stream(impressionCounts).sum();
        long missCount = Arrays.stream(missCounts).sum();
        CampaignMisses worst = rankCampaigns().stream().findFirst().orElse(null);
        return new Misses(
                impressionCount,
                missCount,
                budgetNoBidCount,
                (double) missCount / Math.max(1, impressionCount),
                worst == null ? null : worst.campaign().id(),
                worst == null ? 0 : worst.computeMissShare());
    }

    /** Returns the campaigns with at least 100 impressions that reach P5's limit, the worst first. */
    public List<CampaignMisses> listViolatingCampaigns() {
        return rankCampaigns().stream()
                .filter(misses -> misses.computeMissShare() >= MAX_CAMPAIGN_MISS_SHARE)
                .toList();
    }

    Check checkNoStall(double maxOverallMissShare) {
        Violations violations = new Violations(Check.Name.P5);
        Misses misses = summarizeMisses();
        boolean isExercised = misses.impressionCount() >= MIN_IMPRESSIONS;
        if (isExercised && misses.missCount() > 0 && misses.missShare() >= maxOverallMissShare) {
            violations.addViolation(
                    String.format(Locale.ROOT, "overall misses must be under %.4f%%", 100 * maxOverallMissShare));
        }
        listViolatingCampaigns().forEach(campaign -> violations.addViolation(campaign.formatText()));
        return violations.toCheck(isExercised, misses.formatText());
    }

    private List<CampaignMisses> rankCampaigns() {
        return IntStream.range(0, campaigns.size())
                .filter(index -> missCounts[index] > 0 && impressionCounts[index] >= MIN_IMPRESSIONS)
                .mapToObj(index -> new CampaignMisses(campaigns.get(index), missCounts[index], impressionCounts[index]))
                .sorted(Comparator.comparingDouble(CampaignMisses::computeMissShare)
                        .reversed())
                .toList();
    }
}
