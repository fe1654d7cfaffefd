package com.saltmarsh.auction;

import com.saltmarsh.openrtb.AdCom;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Excludes campaigns by the sets of {@link SlotClass} that they share. Real videos all differ in their {@link
 * VideoClass}, so each pricing of each slot would otherwise read all videos whose duration or key cannot bid.
 */
final class SlotFilters {
    /** A campaign has a filter for each lower {@code poddedupe} setting. Setting 0 has no keys, and always applies. */
    private static final int SETTING_COUNT = AdCom.DEDUPLICATE_CREATIVE_ID + 1;

    private final CreativeFilters[] filtersBySetting = new CreativeFilters[SETTING_COUNT];
    /** By campaign index and setting. */
    private int[] filterIds = {};

    SlotFilters() {
        Arrays.setAll(filtersBySetting, _ -> new CreativeFilters());
    }

    void addCampaign(IndexedCampaign campaign) {
        int offset = campaign.getCampaignIndex() * SETTING_COUNT;
        filterIds = IntArrays.grow(filterIds, offset + SETTING_COUNT);
        for (int setting = 0; setting < SETTING_COUNT; setting++) {
            filterIds[offset + setting] = campaign.hasTerm(Terms.FORMAT, Terms.VIDEO)
                    ? acquireFilter(campaign, setting)
                    : CreativeFilters.UNRESTRICTED;
        }
    }

    void removeCampaign(int campaignIndex) {
        for (int setting = 0; setting < SETTING_COUNT; setting++) {
            filtersBySetting[setting].releaseFilter(filterIds[campaignIndex * SETTING_COUNT + setting]);
        }
    }

    /** Returns a bit for each filter that applies to the selected impression. No filter covers banners. */
    static int computeSettingMask(Query query) {
        return query.acceptsOnlyVideos() ? (query.getPodSettingMask() | 1) & ((1 << SETTING_COUNT) - 1) : 0;
    }

    /** Evaluates the filters for one searcher. */
    final class Cache {
        private final Query query;
        private final CreativeFilterCache[] cachesBySetting = new CreativeFilterCache[SETTING_COUNT];

        Cache(Query query) {
            this.query = query;
            Arrays.setAll(cachesBySetting, setting -> new CreativeFilterCache(filtersBySetting[setting], query));
        }

        boolean excludesCampaign(int campaignIndex, int settingMask, Pricing pricing) {
            for (int bits = settingMask; bits != 0; bits &= bits - 1) {
                int setting = Integer.numberOfTrailingZeros(bits);
                int id = filterIds[campaignIndex * SETTING_COUNT + setting];
                if (cachesBySetting[setting].isSharedAndExcluded(id, pricing)) {
                    return true;
                }
            }
            return false;
        }

        /** Returns true only if no campaign can bid under {@code pricing}, as when all videos of its duration are duplicates. */
        boolean excludesAllCampaigns(Pricing pricing) {
            for (int bits = computeSettingMask(query) & ~1; bits != 0; bits &= bits - 1) {
                if (cachesBySetting[Integer.numberOfTrailingZeros(bits)].excludesAllClasses(pricing)) {
                    return true;
                }
            }
            return false;
        }
    }

    private int acquireFilter(IndexedCampaign campaign, int setting) {
        List<CreativeClass> classes = new ArrayList<>();
        var classFingerprints = new LongArrayList();
        for (int index = 0; index < campaign.getCreativeCount(); index++) {
            if (campaign.getMarkup(index) instanceof VideoClass video) {
                var slotClass = new SlotClass(
                        video.durationSeconds(), video.getPodSeconds(), Pods.selectKeys(campaign, index, setting));
                long fingerprint = slotClass.computeFingerprint();
                if (!classFingerprints.contains(fingerprint)) {
                    classFingerprints.add(fingerprint);
                    classes.add(slotClass);
                }
            }
        }
        long fingerprint = TermList.wrap(classFingerprints.toLongArray()).computeFingerprint(0);
        return filtersBySetting[setting].acquireFilter(fingerprint, () -> classes);
    }
}
