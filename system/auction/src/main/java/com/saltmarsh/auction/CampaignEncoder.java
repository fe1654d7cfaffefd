package com.saltmarsh.auction;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignPart;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Exclusions;
import com.saltmarsh.campaign.Targeting;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Converts campaigns to the arrays of {@link IndexedCampaign}, and holds the values that those refer to by id. */
final class CampaignEncoder {
    /** Above the limit on creatives, so the formats are always inline. */
    private static final int MAX_INLINE_TERMS = 128;

    final InternTable<AdvertiserClass> advertisers = new InternTable<>();
    final InternTable<ContentClass> contents = new InternTable<>();
    final InternTable<MarkupClass> markups = new InternTable<>();
    final InternTable<ExclusionClass> exclusions = new InternTable<>();

    /** The sorted terms of long targeting lists, which campaigns often share and edits keep. */
    final InternTable<long[]> sharedLists = new InternTable<>();

    private final Terms terms;

    // The campaign that is being encoded.
    private final LongArrayList words = new LongArrayList();
    private final LongArrayList creativeKeys = new LongArrayList();

    CampaignEncoder(Terms terms) {
        this.terms = terms;
    }

    IndexedCampaign encode(int campaignIndex, Campaign campaign) {
        return encode(campaignIndex, /* revision= */ 0, campaign, Set.of(), /* previous= */ null);
    }

    /** Takes the {@code keptParts} from {@code previous}, without reading their long lists. Acquires the result's ids. */
    IndexedCampaign encode(
            int campaignIndex,
            long revision,
            Campaign campaign,
            Set<CampaignPart> keptParts,
            @Nullable IndexedCampaign previous) {
        words.clear();
        creativeKeys.clear();
        words.size(IndexedCampaign.CREATIVES);
        int creativeCount = keptParts.contains(CampaignPart.CREATIVES)
                ? copyCreatives(Objects.requireNonNull(previous))
                : encodeCreatives(campaign);
        int sharedDimensions = encodeTargeting(
                campaign.targeting(),
                creativeCount,
                keptParts.contains(CampaignPart.TARGETING) ? Objects.requireNonNull(previous) : null);
        words.addElements(words.size(), creativeKeys.elements(), 0, creativeKeys.size());
        boolean hasExclusions = keptParts.contains(CampaignPart.TARGETING)
                ? copyExclusions(Objects.requireNonNull(previous))
                : encodeExclusions(campaign.targeting().exclusions());
        words.add(roundUpToMillis(campaign.startTime(), Long.MIN_VALUE));
        words.add(roundUpToMillis(campaign.endTime(), Long.MAX_VALUE));
        words.set(IndexedCampaign.SORT_KEY, Postings.encodeSortKey(campaign.bidPriceMicros(), campaignIndex));
        words.set(
                IndexedCampaign.LIMITS,
                IndexedCampaign.encodeLimits(campaign.maxBidPriceMicros(), sharedDimensions, creativeCount)
                        | (hasExclusions ? IndexedCampaign.HAS_EXCLUSIONS : 0));
        words.set(IndexedCampaign.REVISION, revision);
        return new IndexedCampaign(this).wrap(words.toLongArray());
    }

    /** Releases the ids of a result of {@link #encode}. */
    void release(IndexedCampaign campaign) {
        addClassReferences(campaign, -1);
        if (campaign.hasExclusions()) {
            exclusions.addReferences(campaign.getExclusionId(), -1);
        }
        for (int dimension = 0; dimension < Terms.DIMENSION_COUNT; dimension++) {
            if (campaign.isShared(dimension)) {
                sharedLists.addReferences(campaign.getSharedListId(dimension), -1);
            }
        }
    }

    private void addClassReferences(IndexedCampaign campaign, int increment) {
        for (int index = 0; index < campaign.getCreativeCount(); index++) {
            advertisers.addReferences(campaign.getAdvertiserId(index), increment);
            contents.addReferences(campaign.getContentId(index), increment);
            markups.addReferences(campaign.getMarkupId(index), increment);
        }
    }

    /** Returns whether there are any, like {@link #encodeExclusions}. */
    private boolean copyExclusions(IndexedCampaign source) {
        if (source.hasExclusions()) {
            exclusions.addReferences(source.getExclusionId(), 1);
            words.add(source.getExclusionId());
        }
        return source.hasExclusions();
    }

    private boolean encodeExclusions(Exclusions source) {
        if (!source.isEmpty()) {
            ExclusionClass exclusionClass = ExclusionClass.of(source);
            words.add(exclusions.acquire(exclusionClass.computeFingerprint(), exclusionClass));
        }
        return !source.isEmpty();
    }

    private int copyCreatives(IndexedCampaign source) {
        addClassReferences(source, 1);
        long[] sourceWords = source.getWords();
        int creativeCount = source.getCreativeCount();
        words.set(IndexedCampaign.ADVERTISER_FILTER, sourceWords[IndexedCampaign.ADVERTISER_FILTER]);
        words.set(IndexedCampaign.CONTENT_FILTER, sourceWords[IndexedCampaign.CONTENT_FILTER]);
        words.addElements(
                words.size(), sourceWords, IndexedCampaign.CREATIVES, creativeCount * IndexedCampaign.CREATIVE_LENGTH);
        int keysOffset = source.getKeysOffset(0);
        creativeKeys.addElements(0, sourceWords, keysOffset, source.getKeysOffset(creativeCount) - keysOffset);
        return creativeCount;
    }

    private int encodeCreatives(Campaign campaign) {
        long advertiserFilter = 0;
        long contentFilter = 0;
        int advertiserId = InternTable.NO_ID;
        int contentId = InternTable.NO_ID;
        Creative previous = null;
        for (Creative creative : campaign.creatives()) {
            if (previous != null && hasSameDeclarations(creative, previous)) {
                advertisers.addReferences(advertiserId, 1);
                contents.addReferences(contentId, 1);
            } else {
                AdvertiserClass advertiser = AdvertiserClass.of(campaign.seat(), creative, terms);
                ContentClass content = ContentClass.of(creative, terms);
                advertiserId = advertisers.acquire(advertiser.computeFingerprint(), advertiser);
                contentId = contents.acquire(content.computeFingerprint(), content);
                advertiserFilter |= advertiser.computeBloomFilter();
                contentFilter |= content.computeBloomFilter();
            }
            previous = creative;
            MarkupClass markup = MarkupClass.of(creative, terms);
            boolean isVideo = creative.format() == Creative.Format.VIDEO;
            creativeKeys.add(terms.hashId(creative.id()));
            if (isVideo) {
                Pods.appendKeys(creative, terms, creativeKeys);
            }
            words.add(
                    switch (creative.format()) {
                        case BANNER -> terms.hashBannerSize(creative.width(), creative.height());
                        case VIDEO -> Terms.VIDEO;
                        case NATIVE -> Terms.NATIVE;
                    });
            words.add(packInts(advertiserId, contentId));
            words.add(packInts(markups.acquire(markup.computeFingerprint(), markup), creativeKeys.size()));
        }
        words.set(IndexedCampaign.ADVERTISER_FILTER, advertiserFilter);
        words.set(IndexedCampaign.CONTENT_FILTER, contentFilter);
        return campaign.creatives().size();
    }

    /** Returns true only if two creatives of a campaign have the same advertiser class and content class. */
    private static boolean hasSameDeclarations(Creative first, Creative second) {
        return first.advertiserDomain().equals(second.advertiserDomain())
                && first.categories().equals(second.categories())
                && first.metadata().equals(second.metadata());
    }

    /** Returns the mask of the dimensions that have a shared list. */
    private int encodeTargeting(Targeting targeting, int creativeCount, @Nullable IndexedCampaign source) {
        int termsOffset = words.size();
        int sharedDimensions = 0;
        long endOffsets = 0;
        for (int dimension = 0; dimension < Terms.DIMENSION_COUNT; dimension++) {
            boolean isShared;
            if (source != null && dimension != Terms.FORMAT) {
                isShared = copyDimension(source, dimension);
            } else {
                int startOffset = words.size();
                appendTerms(dimension, targeting, creativeCount);
                isShared = sortAndShareTerms(startOffset);
            }
            sharedDimensions |= isShared ? 1 << dimension : 0;
            endOffsets |= (long) (words.size() - termsOffset) << (dimension * IndexedCampaign.OFFSET_BITS);
        }
        words.set(IndexedCampaign.END_OFFSETS, endOffsets);
        return sharedDimensions;
    }

    private boolean copyDimension(IndexedCampaign source, int dimension) {
        int startOffset = source.getTermsOffset(dimension);
        words.addElements(
                words.size(), source.getWords(), startOffset, source.getTermsOffset(dimension + 1) - startOffset);
        if (source.isShared(dimension)) {
            sharedLists.addReferences(source.getSharedListId(dimension), 1);
        }
        return source.isShared(dimension);
    }

    private void appendTerms(int dimension, Targeting targeting, int creativeCount) {
        switch (dimension) {
            case Terms.DEAL -> {
                appendHashes(targeting.dealIds(), terms::hashId);
                if (targeting.dealIds().isEmpty()) {
                    words.add(Terms.OPEN_AUCTION);
                }
            }
            case Terms.DOMAIN -> appendHashes(targeting.domains(), terms::hashTargetedDomain);
            case Terms.SEGMENT -> appendHashes(targeting.segments(), terms::hashId);
            case Terms.FORMAT -> {
                for (int index = 0; index < creativeCount; index++) {
                    words.add(words.getLong(IndexedCampaign.getCreativeOffset(index)));
                }
            }
            case Terms.COUNTRY -> appendHashes(targeting.countries(), terms::hashCountry);
            case Terms.DEVICE_TYPE -> appendHashes(targeting.deviceTypes(), type -> terms.hashNumber(type));
            default -> throw new IllegalArgumentException("dimension=%d does not exist".formatted(dimension));
        }
    }

    private <T> void appendHashes(List<T> values, ToLongFunction<T> hasher) {
        for (int index = 0; index < values.size(); index++) {
            words.add(hasher.applyAsLong(values.get(index)));
        }
    }

    /** Sorts and deduplicates the last words. Returns true if they are so many that a shared list's id replaced them. */
    private boolean sortAndShareTerms(int startOffset) {
        long[] elements = words.elements();
        LongArrays.radixSort(elements, startOffset, words.size());
        int endOffset = startOffset;
        long fingerprint = 0;
        for (int offset = startOffset; offset < words.size(); offset++) {
            if (endOffset == startOffset || elements[offset] != elements[endOffset - 1]) {
                fingerprint += elements[offset];
                elements[endOffset++] = elements[offset];
            }
        }
        boolean isShared = endOffset - startOffset > MAX_INLINE_TERMS;
        if (isShared) {
            elements[startOffset] =
                    sharedLists.acquire(fingerprint, Arrays.copyOfRange(elements, startOffset, endOffset));
        }
        words.size(isShared ? startOffset + 1 : endOffset);
        return isShared;
    }

    private static long packInts(int high, int low) {
        return ((long) high << Integer.SIZE) | low;
    }

    private static long roundUpToMillis(@Nullable Instant time, long defaultMillis) {
        return time == null ? defaultMillis : time.plusNanos(999_999).toEpochMilli();
    }
}
