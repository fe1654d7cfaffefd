package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.ledger.DailySpend.FormerAdvertiser;
import com.saltmarsh.protocol.model.AdvertiserCutoff;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.protocol.model.Receipt;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells which of a campaign's successive advertisers a receipt or a daily row belongs to. */
public final class AdvertiserHistory {
    private final Int2ObjectMap<List<FormerAdvertiser>> formerByCampaign = new Int2ObjectOpenHashMap<>();
    private final List<AdvertiserCutoff> cutoffs;

    public AdvertiserHistory(List<FormerAdvertiser> formerAdvertisers) {
        formerAdvertisers.forEach(former -> formerByCampaign
                .computeIfAbsent(former.campaignIndex(), _ -> new ArrayList<>())
                .add(former));
        cutoffs = formerAdvertisers.stream()
                .filter(AdvertiserHistory::hasCutoff)
                .map(FormerAdvertiser::cutoff)
                .distinct()
                .sorted(AdvertiserCutoff.ORDER)
                .toList();
    }

    /** Returns the cutoffs of all campaigns, in order. The changes of one import share a cutoff. */
    public List<AdvertiserCutoff> getCutoffs() {
        return cutoffs;
    }

    /** Returns the {@link DailyRow#changeCount} of {@code receipt}. */
    public int countChanges(Receipt receipt) {
        return formerByCampaign.containsKey(receipt.campaignIndex())
                ? countChanges(receipt.campaignIndex(), AdvertiserCutoff.countPassedCutoffs(cutoffs, receipt))
                : 0;
    }

    /** Returns how many changes of the campaign are among the first {@code passedCount} of {@link #getCutoffs}. */
    public int countChanges(int campaignIndex, int passedCount) {
        int changeCount = 0;
        for (FormerAdvertiser former : formerByCampaign.getOrDefault(campaignIndex, List.of())) {
            if (hasCutoff(former)
                    && passedCount > 0
                    && AdvertiserCutoff.ORDER.compare(former.cutoff(), cutoffs.get(passedCount - 1)) <= 0) {
                changeCount++;
            }
        }
        return changeCount;
    }

    /** Returns null if the spend belongs to the campaign's current advertiser. */
    public @Nullable String findFormerAdvertiserId(int campaignIndex, int epochDay, int changeCount) {
        int skippedCount = 0;
        for (FormerAdvertiser former : formerByCampaign.getOrDefault(campaignIndex, List.of())) {
            boolean isOwner = hasCutoff(former)
                    ? skippedCount++ == changeCount
                    : changeCount == 0 && epochDay < former.endEpochDay();
            if (isOwner) {
                return former.advertiserId();
            }
        }
        return null;
    }

    private static boolean hasCutoff(FormerAdvertiser former) {
        return former.cutoff().firstOpenId() != 0;
    }
}
