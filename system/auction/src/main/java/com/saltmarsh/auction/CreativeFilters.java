package com.saltmarsh.auction;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Numbers the sets of {@link CreativeClass} that campaigns have, so that a match evaluates each set once, however many
 * campaigns share it. A campaign has one filter of each kind, and cannot bid if every class of one of them is excluded.
 */
final class CreativeFilters {
    static final int KIND_COUNT = 3;
    static final int MARKUP = 1;

    /** The id of the filter that excludes nothing. It stands for every set that is added while all other ids are in use. */
    static final int UNRESTRICTED = InternTable.NO_ID;

    private static final int CONTENT = 0;
    private static final int ID_BITS = Long.SIZE / KIND_COUNT;
    private static final int MAX_ID = (1 << ID_BITS) - 1;

    /** A filter of fewer campaigns saves less than its evaluation costs. */
    private static final int MIN_SHARED_REFERENCE_COUNT = 8;

    private final InternTable<List<CreativeClass>> filters = new InternTable<>();
    private final IntArrayList classIds = new IntArrayList();

    static int getFilterId(long filterIds, int kind) {
        return (int) (filterIds >>> (kind * ID_BITS)) & MAX_ID;
    }

    /** Returns the packed ids of the campaign's filters, which are valid until {@link #releaseFilters}. */
    long acquireFilters(IndexedCampaign campaign, CampaignEncoder encoder) {
        long filterIds = 0;
        for (int kind = 0; kind < KIND_COUNT; kind++) {
            filterIds |= (long) acquireFilter(campaign, kind, encoder) << (kind * ID_BITS);
        }
        return filterIds;
    }

    /** Must precede the release of the filters' classes, whose ids are in their fingerprints. */
    void releaseFilters(long filterIds) {
        for (int kind = 0; kind < KIND_COUNT; kind++) {
            releaseFilter(getFilterId(filterIds, kind));
        }
    }

    int acquireFilter(long fingerprint, Supplier<List<CreativeClass>> classes) {
        int id = filters.tryAcquire(fingerprint);
        return id != InternTable.NO_ID || filters.getValueCount() == MAX_ID
                ? id
                : filters.acquire(fingerprint, List.copyOf(classes.get()));
    }

    void releaseFilter(int id) {
        if (id != UNRESTRICTED) {
            filters.addReferences(id, -1);
        }
    }

    boolean isShared(int id) {
        return filters.getReferenceCount(id) >= MIN_SHARED_REFERENCE_COUNT;
    }

    int getIdCount() {
        return filters.getIdCount();
    }

    /** Returns an empty list for {@link #UNRESTRICTED} and for an unused id. */
    List<CreativeClass> getClasses(int id) {
        return filters.getOrDefault(id, List.of());
    }

    private int acquireFilter(IndexedCampaign campaign, int kind, CampaignEncoder encoder) {
        classIds.clear();
        long fingerprint = Terms.combineHash(0, kind);
        for (int index = 0; index < campaign.getCreativeCount(); index++) {
            int classId = switch (kind) {
                case CONTENT -> campaign.getContentId(index);
                case MARKUP -> campaign.getMarkupId(index);
                default -> campaign.getAdvertiserId(index);
            };
            if (!classIds.contains(classId)) {
                classIds.add(classId);
                fingerprint = Terms.combineHash(fingerprint, classId);
            }
        }
        if (kind == CONTENT && campaign.hasExclusions()) {
            // No class id is negative.
            return acquireFilter(
                    Terms.combineHash(fingerprint, ~campaign.getExclusionId()),
                    () -> listClassesWithExclusions(campaign.getExclusions(), encoder));
        }
        return acquireFilter(fingerprint, () -> listClasses(kind, encoder));
    }

    private List<CreativeClass> listClassesWithExclusions(ExclusionClass exclusions, CampaignEncoder encoder) {
        return classIds.intStream()
                .<CreativeClass>mapToObj(id -> new ExclusionClass.WithContent(exclusions, encoder.contents.get(id)))
                .toList();
    }

    private List<CreativeClass> listClasses(int kind, CampaignEncoder encoder) {
        InternTable<? extends CreativeClass> table = switch (kind) {
            case CONTENT -> encoder.contents;
            case MARKUP -> encoder.markups;
            default -> encoder.advertisers;
        };
        List<CreativeClass> classes = new ArrayList<>(classIds.size());
        for (int index = 0; index < classIds.size(); index++) {
            classes.add(table.get(classIds.getInt(index)));
        }
        return classes;
    }
}
