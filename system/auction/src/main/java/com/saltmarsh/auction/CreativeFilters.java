package com.saltmarsh.auction;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Numbers the sets of {@link CreativeClass} that campaigns have, so that a match evaluates each set once, however many
 * campaigns share it. A campaign has one filter of each kind, and cannot bid if every class of one of them is excluded.
 */
final class CreativeFilters {
    static final int KIND_COUNT = 3;
    static final int MARKUP = 1;

    private static final int CONTENT = 0;
    private static final int ID_BITS = Long.SIZE / KIND_COUNT;
    private static final int MAX_ID = (1 << ID_BITS) - 1;

    /** A filter of fewer campaigns saves less than its evaluation costs. */
    private static final int MIN_SHARED_REFERENCE_COUNT = 8;

    /** Excludes nothing. It stands for every set that is added while all other ids are in use. */
    private static final Filter UNRESTRICTED = new Filter(0, List.of());

    private static final class Filter {
        final int id;
        final List<CreativeClass> classes;

        Filter(int id, List<CreativeClass> classes) {
            this.id = id;
            this.classes = classes;
        }
    }

    private final Map<List<CreativeClass>, Filter> filtersByClasses = new HashMap<>();
    private final List<Filter> filtersById = new ArrayList<>(List.of(UNRESTRICTED));
    private final IntArrayList freeIds = new IntArrayList();

    private int[] referenceCounts = new int[1];

    static int getFilterId(long filterIds, int kind) {
        return (int) (filterIds >>> (kind * ID_BITS)) & MAX_ID;
    }

    /** Returns the packed ids of the campaign's filters, which are valid until {@link #releaseFilters}. */
    long acquireFilters(IndexedCampaign campaign) {
        long filterIds = 0;
        for (int kind = 0; kind < KIND_COUNT; kind++) {
            filterIds |= (long) acquireFilter(listClasses(campaign, kind)) << (kind * ID_BITS);
        }
        return filterIds;
    }

    void releaseFilters(long filterIds) {
        for (int kind = 0; kind < KIND_COUNT; kind++) {
            releaseFilter(getFilterId(filterIds, kind));
        }
    }

    void releaseFilter(int id) {
        if (id != UNRESTRICTED.id && --referenceCounts[id] == 0) {
            filtersByClasses.remove(filtersById.set(id, UNRESTRICTED).classes);
            freeIds.add(id);
        }
    }

    boolean isShared(int id) {
        return referenceCounts[id] >= MIN_SHARED_REFERENCE_COUNT;
    }

    int getIdCount() {
        return filtersById.size();
    }

    List<CreativeClass> getClasses(int id) {
        return filtersById.get(id).classes;
    }

    int acquireFilter(List<CreativeClass> classes) {
        Filter filter = filtersByClasses.get(classes);
        if (filter == null) {
            if (freeIds.isEmpty() && !tryAddFreeId()) {
                return UNRESTRICTED.id;
            }
            filter = new Filter(freeIds.popInt(), List.copyOf(classes));
            filtersById.set(filter.id, filter);
            filtersByClasses.put(filter.classes, filter);
        }
        referenceCounts[filter.id]++;
        return filter.id;
    }

    private boolean tryAddFreeId() {
        int id = filtersById.size();
        if (id > MAX_ID) {
            return false;
        }
        if (id == referenceCounts.length) {
            referenceCounts = Arrays.copyOf(referenceCounts, 2 * id);
        }
        filtersById.add(UNRESTRICTED);
        freeIds.add(id);
        return true;
    }

    private static List<CreativeClass> listClasses(IndexedCampaign campaign, int kind) {
        List<CreativeClass> classes = new ArrayList<>(campaign.creatives.length);
        for (IndexedCreative creative : campaign.creatives) {
            CreativeClass creativeClass = switch (kind) {
                case CONTENT -> creative.content();
                case MARKUP -> creative.markup();
                default -> creative.advertiser();
            };
            if (!classes.contains(creativeClass)) {
                classes.add(creativeClass);
            }
        }
        return classes;
    }
}
