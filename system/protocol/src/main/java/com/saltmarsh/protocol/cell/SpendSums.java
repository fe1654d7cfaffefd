package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.model.Amounts;
import java.util.Arrays;

/**
 * The slice spend of one stream's next report. A busy cell has thousands of bids in each report, most of them for few
 * campaigns, and every entry costs the replicas and then the cell's thread a cache miss.
 */
final class SpendSums {
    private Amounts amounts = new Amounts();

    /** By campaign, the index of its entry. It counts only if that entry has the campaign, so it is never cleared. */
    private int[] entryIndexes = {};

    /** Adds to the last entry if that has the campaign. It needs no table, so a cell's many streams stay small. */
    void appendSpend(int campaignIndex, long micros) {
        amounts.addMerged(campaignIndex, micros);
    }

    /** Adds to the entry that an earlier call made for the campaign. */
    void mergeSpend(int campaignIndex, long micros) {
        if (campaignIndex >= entryIndexes.length) {
            entryIndexes = Arrays.copyOf(entryIndexes, campaignIndex + campaignIndex / 4 + 1);
        }
        int entryIndex = entryIndexes[campaignIndex];
        if (entryIndex < amounts.size() && amounts.getCampaignIndex(entryIndex) == campaignIndex) {
            amounts.addMicros(entryIndex, micros);
        } else {
            entryIndexes[campaignIndex] = amounts.size();
            amounts.add(campaignIndex, micros);
        }
    }

    Amounts takeAmounts() {
        Amounts taken = amounts;
        amounts = new Amounts(taken.size());
        return taken;
    }
}
