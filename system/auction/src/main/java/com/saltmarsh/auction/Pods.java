package com.saltmarsh.auction;

import static com.saltmarsh.openrtb.BidRequestParser.MAX_IMPRESSIONS;

import com.saltmarsh.campaign.Creative;
import com.saltmarsh.openrtb.AdCom;
import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.Impression.Video;
import com.saltmarsh.openrtb.Spans;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rules across the impressions that share a {@code podid}. The gateway may fund any candidate of each offer, so
 * every candidate is reserved, and a later one must be compatible with all reservations of the other impressions.
 *
 * <p>{@code poddur} and {@code maxseq} limit the dynamic part of a pod, which is the impressions that state one of
 * them. Where impressions of one pod disagree, the strictest value applies.
 */
final class Pods {
    private static final int NO_POD = -1;

    /** A key is a term that two ads of a pod must not share, with the {@code poddedupe} setting in these low bits. */
    private static final int SETTING_MASK = 7;

    private static final class Pod {
        int impressionCount;
        int settingMask;
        int maxSeconds;
        int maxAdCount;
        long reservedSeconds;
        int reservedAdCount;

        void clear() {
            impressionCount = settingMask = reservedAdCount = 0;
            reservedSeconds = 0;
            maxSeconds = maxAdCount = Integer.MAX_VALUE;
        }

        boolean deduplicates(long key) {
            return (settingMask & (1 << (int) (key & SETTING_MASK))) != 0;
        }
    }

    private final Terms terms;
    private final TermSet podIds = new TermSet();
    private final Pod[] pods = new Pod[MAX_IMPRESSIONS];

    // By impression index.
    private final int[] podIndexes = new int[MAX_IMPRESSIONS];
    private final boolean[] isDynamic = new boolean[MAX_IMPRESSIONS];
    private final int[] longestReservedSeconds = new int[MAX_IMPRESSIONS];

    /** The reserved keys of all pods, and in the same order the impression that reserved each one. */
    private final TermSet reservedKeys;

    private final IntArrayList keyOwners = new IntArrayList();

    /** By campaign index, the {@link #computeMark} of the slot from which all its videos are duplicates. */
    private long[] duplicateMarks = {};

    private long requestCount;
    private int lastReservingIndex;

    Pods(Terms terms, WorkCounter work) {
        this.terms = terms;
        reservedKeys = new TermSet(work);
        Arrays.setAll(pods, _ -> new Pod());
    }

    static void appendKeys(Creative creative, Terms terms, LongArrayList keys) {
        if (!creative.advertiserDomain().isEmpty()) {
            keys.add(createKey(AdCom.DEDUPLICATE_DOMAIN, terms.hashDomain(creative.advertiserDomain())));
        }
        for (String category : creative.listCategoryCodes()) {
            long term = terms.hashIgnoringCase(creative.metadata().categoryTaxonomy() + ":" + category);
            keys.add(createKey(AdCom.DEDUPLICATE_CATEGORY, term));
        }
        // The seller compares crid, so it would drop a second bid with this id even if that is of another campaign.
        keys.add(createKey(AdCom.DEDUPLICATE_CREATIVE_ID, terms.hashId(creative.id())));
        for (long urlHash : creative.facts().mediaUrlHashes()) {
            keys.add(createKey(AdCom.DEDUPLICATE_MEDIA_URL, terms.hashNumber(urlHash)));
        }
    }

    static TermList selectKeys(IndexedCampaign campaign, int creativeIndex, int setting) {
        var keys = new LongArrayList();
        for (int index = 0; index < campaign.getPodKeyCount(creativeIndex); index++) {
            long key = campaign.getPodKey(creativeIndex, index);
            if ((key & SETTING_MASK) == setting) {
                keys.add(key);
            }
        }
        return TermList.wrap(keys.toLongArray());
    }

    private static long createKey(int setting, long term) {
        return (term & ~SETTING_MASK) | setting;
    }

    /** Groups the impressions of {@code request}, and drops all reservations. */
    void loadRequest(BidRequest request) {
        requestCount++;
        lastReservingIndex = -1;
        podIds.clear();
        reservedKeys.clear();
        keyOwners.clear();
        for (int index = 0; index < request.impressions().size(); index++) {
            Video video = request.impressions().get(index).video;
            podIndexes[index] = video.podId == Spans.EMPTY ? NO_POD : addToPod(request, video);
            isDynamic[index] = video.podDurationSeconds > 0 || video.maxPodAdCount > 0;
            longestReservedSeconds[index] = 0;
        }
    }

    /** Returns whether the impression shares its pod with another one. */
    boolean isInPod(int impressionIndex) {
        return podIndexes[impressionIndex] != NO_POD && pods[podIndexes[impressionIndex]].impressionCount > 1;
    }

    /** Returns the rule by which the other impressions' reservations exclude every video of this duration, or null. */
    @Nullable
    Rule findCapacityViolation(int impressionIndex, int durationSeconds) {
        if (!isInPod(impressionIndex) || !isDynamic[impressionIndex]) {
            return null;
        }
        Pod pod = pods[podIndexes[impressionIndex]];
        int ownSeconds = longestReservedSeconds[impressionIndex];
        if (pod.reservedSeconds - ownSeconds + durationSeconds > pod.maxSeconds) {
            return Rule.PODDUR;
        }
        return ownSeconds == 0 && pod.reservedAdCount >= pod.maxAdCount ? Rule.MAXSEQ : null;
    }

    /** Returns the longest duration for which {@link #findCapacityViolation} returns null, or 0 if none. */
    long computeAvailableSeconds(int impressionIndex) {
        if (!isInPod(impressionIndex) || !isDynamic[impressionIndex]) {
            return Integer.MAX_VALUE;
        }
        Pod pod = pods[podIndexes[impressionIndex]];
        return findCapacityViolation(impressionIndex, 1) != null
                ? 0
                : pod.maxSeconds - pod.reservedSeconds + longestReservedSeconds[impressionIndex];
    }

    boolean isDuplicate(int impressionIndex, IndexedCampaign campaign, int creativeIndex) {
        if (!isInPod(impressionIndex)) {
            return false;
        }
        for (int index = campaign.getPodKeyCount(creativeIndex) - 1; index >= 0; index--) {
            long key = campaign.getPodKey(creativeIndex, index);
            if (isDuplicate(impressionIndex, key)) {
                return true;
            }
        }
        return false;
    }

    /** The impression must be in a pod. */
    boolean isDuplicate(int impressionIndex, long key) {
        int keyIndex = reservedKeys.indexOf(qualifyKey(podIndexes[impressionIndex], key));
        return keyIndex != TermSet.ABSENT && keyOwners.getInt(keyIndex) != impressionIndex;
    }

    /** Returns a bit for each {@code poddedupe} setting of the impression's pod. */
    int getSettingMask(int impressionIndex) {
        return isInPod(impressionIndex) ? pods[podIndexes[impressionIndex]].settingMask : 0;
    }

    /** Saves the later slots of the pod from evaluating a campaign whose videos all duplicate those of earlier slots. */
    void markIfDuplicate(int impressionIndex, IndexedCampaign campaign) {
        if (lastReservingIndex >= impressionIndex) {
            return; // A reservation does not exclude a campaign from the slot that holds it.
        }
        for (int index = 0; index < campaign.getCreativeCount(); index++) {
            if (campaign.getFormatTerm(index) == Terms.VIDEO && !isDuplicate(impressionIndex, campaign, index)) {
                return;
            }
        }
        duplicateMarks = LongArrays.grow(duplicateMarks, campaign.getCampaignIndex() + 1);
        duplicateMarks[campaign.getCampaignIndex()] = computeMark(podIndexes[impressionIndex], impressionIndex);
    }

    boolean isMarkedAsDuplicate(int impressionIndex, int campaignIndex) {
        int podIndex = podIndexes[impressionIndex];
        return podIndex != NO_POD
                && campaignIndex < duplicateMarks.length
                && duplicateMarks[campaignIndex] >= computeMark(podIndex, 0)
                && duplicateMarks[campaignIndex] <= computeMark(podIndex, impressionIndex);
    }

    private long computeMark(int podIndex, int impressionIndex) {
        return (requestCount * MAX_IMPRESSIONS + podIndex) * MAX_IMPRESSIONS + impressionIndex;
    }

    void reserveCreative(int impressionIndex, IndexedCampaign campaign, int creativeIndex) {
        if (!isInPod(impressionIndex) || !(campaign.getMarkup(creativeIndex) instanceof VideoClass video)) {
            return;
        }
        reserveDuration(impressionIndex, video.getPodSeconds());
        for (int index = campaign.getPodKeyCount(creativeIndex) - 1; index >= 0; index--) {
            reserveKey(impressionIndex, campaign.getPodKey(creativeIndex, index));
        }
    }

    /** Returns false, and reserves nothing, if the video conflicts with another slot. The impression must be in a pod. */
    boolean tryReserveVideo(int impressionIndex, int podSeconds, long[] keys) {
        if (findCapacityViolation(impressionIndex, podSeconds) != null
                || Arrays.stream(keys).anyMatch(key -> isDuplicate(impressionIndex, key))) {
            return false;
        }
        reserveDuration(impressionIndex, podSeconds);
        Arrays.stream(keys).forEach(key -> reserveKey(impressionIndex, key));
        return true;
    }

    private void reserveDuration(int impressionIndex, int podSeconds) {
        lastReservingIndex = Math.max(lastReservingIndex, impressionIndex);
        Pod pod = pods[podIndexes[impressionIndex]];
        int ownSeconds = longestReservedSeconds[impressionIndex];
        if (isDynamic[impressionIndex] && podSeconds > ownSeconds) {
            pod.reservedAdCount += ownSeconds == 0 ? 1 : 0;
            pod.reservedSeconds += podSeconds - ownSeconds;
            longestReservedSeconds[impressionIndex] = podSeconds;
        }
    }

    private void reserveKey(int impressionIndex, long key) {
        int podIndex = podIndexes[impressionIndex];
        if (pods[podIndex].deduplicates(key) && reservedKeys.add(qualifyKey(podIndex, key))) {
            keyOwners.add(impressionIndex);
        }
    }

    private int addToPod(BidRequest request, Video video) {
        long idTerm = terms.hashSpan(request.getText(), video.podId, Terms.Normalization.NONE);
        if (podIds.add(idTerm)) {
            pods[podIds.size() - 1].clear();
        }
        int podIndex = podIds.indexOf(idTerm);
        Pod pod = pods[podIndex];
        pod.impressionCount++;
        if (video.podDurationSeconds > 0) {
            pod.maxSeconds = Math.min(pod.maxSeconds, video.podDurationSeconds);
        }
        if (video.maxPodAdCount > 0) {
            pod.maxAdCount = Math.min(pod.maxAdCount, video.maxPodAdCount);
        }
        long settings = video.podDeduplicationSettings;
        for (int index = Spans.getStart(settings); index < Spans.getEnd(settings); index++) {
            long setting = request.getElement(index);
            if (setting > 0 && setting < Integer.SIZE) {
                pod.settingMask |= 1 << setting;
            }
        }
        return podIndex;
    }

    /** Returns a term that differs for each pod and setting. */
    private static long qualifyKey(int podIndex, long key) {
        return key + (SETTING_MASK + 1L) * podIndex;
    }
}
