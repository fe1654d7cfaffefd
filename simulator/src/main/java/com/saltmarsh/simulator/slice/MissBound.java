package com.saltmarsh.simulator.slice;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.verify.MissCounter;
import com.saltmarsh.verify.MissCounter.CampaignMisses;
import java.util.Locale;

/**
 * The lowest expected miss share of any slice policy. With {@code r} prices left, at most {@code r} cells hold one, and
 * a request at another cell misses if its grant is late. See docs/slices.md.
 *
 * @param lateShare the share of on-demand grants that are late
 */
record MissBound(int cellCount, double lateShare) {
    double computeMissShare(Campaign campaign) {
        long budgetPrices = campaign.budgetMicros() / campaign.bidPriceMicros();
        long lastPrices = Math.max(1, Math.ceilDiv(budgetPrices, 20));
        double missCount = 0;
        for (long prices = lastPrices; prices <= Math.min(budgetPrices, cellCount); prices++) {
            // Either the cells hold every price, or the wallet keeps one for grants.
            double probability =
                    Math.min((double) (cellCount - prices), lateShare * (cellCount - prices + 1)) / cellCount;
            missCount += probability / (1 - probability);
        }
        return missCount / (missCount + Math.max(1, budgetPrices - lastPrices + 1));
    }

    /** Returns whether no policy keeps P5 for the campaign, and its misses are within twice the bound. */
    boolean allowsMisses(CampaignMisses misses) {
        double boundShare = computeMissShare(misses.campaign());
        return boundShare >= MissCounter.MAX_CAMPAIGN_MISS_SHARE && misses.computeMissShare() <= 2 * boundShare;
    }

    String formatMisses(CampaignMisses misses) {
        double boundShare = computeMissShare(misses.campaign());
        return misses.formatText() + String.format(Locale.ROOT, "; any policy misses %.2f%%", 100 * boundShare);
    }
}
