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

    /** Excludes nothing. It stands for every set that is added while all other ids are in use. */
    private static final Filter UNRESTRICTED = new Filter(0, List.of());

    private static final class Filter {
        final int id;
        final List<CreativeClass> classes;
        int referenceCount;

        Filter(int id, List<CreativeClass> classes) {
            this.id = id;
            this.classes = classes;
        }
    }

    private final Map<List<CreativeClass>, Filter> filtersByClasses = new HashMap<>();
    private final List<Filter> filtersById = new ArrayList<>(List.of(UNRESTRICTED));
    private final IntArrayList freeIds = new IntArrayList();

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
            Filter filter = filtersById.get(getFilterId(filterIds, kind));
            if (filter.id != UNRESTRICTED.id && --filter.referenceCount == 0) {
                filtersByClasses.remove(filter.classes);
                filtersById.set(filter.id, UNRESTRICTED);
                freeIds.add(filter.id);
            }
        }
    }

    /** Returns the kind of a filter that excludes the campaign, or {@link #NO_KIND}. */
    int findExcludingKind(long filterIds, Query query, Pricing pricing) {
        long serialNumber = pricing.serialNumber;
        for (int kind = 0; kind < KIND_COUNT; kind++) {
            int id = getFilterId(filterIds, kind);
            if (Math.abs(results[id]) != serialNumber) {
                long cacheKey = kind == MARKUP ? query.getMarkupCacheKey() : query.getRequestCacheKey();
                boolean isAllowed = satisfiesQuery(id, query, cacheKey)
                        && (!pricing.restrictsClasses() || allowsAny(filtersById.get(id).classes, query, pricing));
                results[id] = isAllowed ? serialNumber : -serialNumber;
            }
            if (results[id] < 0) {
                return kind;
            }
        }
        return NO_KIND;
    }

    private int acquireFilter(List<CreativeClass> classes) {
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
        filter.referenceCount++;
        return filter.id;
    }

    private boolean tryAddFreeId() {
        int id = filtersById.size();
        if (id > MAX_ID) {
            return false;
        }
        if (id == results.length) {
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
