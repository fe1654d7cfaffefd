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
    static final int NO_KIND = -1;

    private static final int CONTENT = 0;
    private static final int MARKUP = 1;
    private static final int ID_BITS = Long.SIZE / KIND_COUNT;
    private static final int MAX_ID = (1 << ID_BITS) - 1;

    /** A filter of fewer campaigns saves less than its evaluation costs. */
    private static final int MIN_SHARED_REFERENCE_COUNT = 8;

    private static final int MAX_ITERATED_FILTERS = 1024;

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

    /** For each id, the serial number of the last {@link Pricing} that evaluated it, negated if it was excluded. */
    private long[] results = new long[1];

    /**
     * For each id, the query's cache key at its last {@link #satisfiesQuery}, complemented if it was excluded. The
     * pricings of an impression share this result, and so do the slots of a pod that have equal restrictions.
     */
    private long[] queryResults = new long[1];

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

    /** Returns the kind of a filter that excludes the campaign, or {@link #NO_KIND}. */
    int findExcludingKind(long filterIds, Query query, Pricing pricing, boolean readsOnlyShared) {
        for (int kind = 0; kind < KIND_COUNT; kind++) {
            int id = getFilterId(filterIds, kind);
            if (!readsOnlyShared || isShared(id)) {
                long cacheKey = kind == MARKUP ? query.getMarkupCacheKey() : query.getRequestCacheKey();
                if (isExcluded(id, query, pricing, cacheKey)) {
                    return kind;
                }
            }
        }
        return NO_KIND;
    }

    /** The filter's result for {@code query} is reused for as long as {@code cacheKey} is the same. */
    boolean isExcluded(int id, Query query, Pricing pricing, long cacheKey) {
        long serialNumber = pricing.serialNumber;
        if (Math.abs(results[id]) != serialNumber) {
            boolean isAllowed = satisfiesQuery(id, query, cacheKey)
                    && (!pricing.restrictsClasses() || allowsAny(filtersById.get(id).classes, query, pricing));
            results[id] = isAllowed ? serialNumber : -serialNumber;
        }
        return results[id] < 0;
    }

    /** Returns false if a class is allowed, or if there are too many filters to check. */
    boolean excludesAllClasses(Query query, Pricing pricing) {
        if (filtersById.size() > MAX_ITERATED_FILTERS) {
            return false;
        }
        for (int id = 0; id < filtersById.size(); id++) {
            query.work.countSteps(1);
            if (!filtersById.get(id).classes.isEmpty() && !isExcluded(id, query, pricing, pricing.serialNumber)) {
                return false;
            }
        }
        return true;
    }

    int acquireFilter(List<CreativeClass> classes) {
        Filter filter = filtersByClasses.get(classes);
        if (filter == null) {
            if (freeIds.isEmpty() && !tryAddFreeId()) {
                return UNRESTRICTED.id;
            }
            filter = new Filter(freeIds.popInt(), List.copyOf(classes));
            filtersById.set(filter.id, filter);
            queryResults[filter.id] = 0;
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
        if (id == results.length) {
            referenceCounts = Arrays.copyOf(referenceCounts, 2 * id);
            results = Arrays.copyOf(results, 2 * id);
            queryResults = Arrays.copyOf(queryResults, 2 * id);
        }
        filtersById.add(UNRESTRICTED);
        freeIds.add(id);
        return true;
    }

    private boolean satisfiesQuery(int id, Query query, long cacheKey) {
        if (queryResults[id] != cacheKey && queryResults[id] != ~cacheKey) {
            List<CreativeClass> classes = filtersById.get(id).classes;
            boolean isAllowed = classes.isEmpty();
            for (int index = 0; !isAllowed && index < classes.size(); index++) {
                isAllowed = satisfiesQuery(classes.get(index), query);
            }
            queryResults[id] = isAllowed ? cacheKey : ~cacheKey;
        }
        return queryResults[id] == cacheKey;
    }

    private static boolean satisfiesQuery(CreativeClass creativeClass, Query query) {
        query.work.countSteps(2 * WorkCounter.OBJECT_STEPS);
        return creativeClass.findViolation(query) == null;
    }

    /** At least one of {@code classes}, if there are any, must be known to satisfy {@code query}. */
    private static boolean allowsAny(List<CreativeClass> classes, Query query, Pricing pricing) {
        for (int index = 0; index < classes.size(); index++) {
            CreativeClass creativeClass = classes.get(index);
            if (pricing.allowsClass(creativeClass) && (classes.size() == 1 || satisfiesQuery(creativeClass, query))) {
                return true;
            }
        }
        return classes.isEmpty();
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
