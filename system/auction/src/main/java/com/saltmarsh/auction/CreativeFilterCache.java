package com.saltmarsh.auction;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;

/** Evaluates {@link CreativeFilters} for one searcher, each at most once for a pricing. */
final class CreativeFilterCache {
    static final int NO_KIND = -1;

    private static final int MAX_ITERATED_FILTERS = 1024;

    private final CreativeFilters filters;
    private final Query query;

    /** For each id, the serial number of the last {@link Pricing} that evaluated it, negated if it was excluded. */
    private long[] results = {};

    /**
     * For each id, the query's cache key at its last {@link #satisfiesQuery}, complemented if it was excluded. The
     * pricings of an impression share this result, and so do the slots of a pod that have equal restrictions.
     */
    private long[] queryResults = {};

    CreativeFilterCache(CreativeFilters filters, Query query) {
        this.filters = filters;
        this.query = query;
    }

    /** Returns the kind of a filter that excludes the campaign, or {@link #NO_KIND}. */
    int findExcludingKind(long filterIds, Pricing pricing, boolean readsOnlyShared) {
        for (int kind = 0; kind < CreativeFilters.KIND_COUNT; kind++) {
            int id = CreativeFilters.getFilterId(filterIds, kind);
            if (!readsOnlyShared || filters.isShared(id)) {
                long cacheKey = kind == CreativeFilters.MARKUP ? query.getMarkupCacheKey() : query.getRequestCacheKey();
                if (isExcluded(id, pricing, cacheKey)) {
                    return kind;
                }
            }
        }
        return NO_KIND;
    }

    /** Returns false without evaluating a filter that few campaigns share. */
    boolean isSharedAndExcluded(int id, Pricing pricing) {
        return filters.isShared(id) && isExcluded(id, pricing, pricing.serialNumber);
    }

    /** Returns false if a class is allowed, or if there are too many filters to check. */
    boolean excludesAllClasses(Pricing pricing) {
        if (filters.getIdCount() > MAX_ITERATED_FILTERS) {
            return false;
        }
        for (int id = 0; id < filters.getIdCount(); id++) {
            query.work.countSteps(1);
            if (!filters.getClasses(id).isEmpty() && !isExcluded(id, pricing, pricing.serialNumber)) {
                return false;
            }
        }
        return true;
    }

    /** The filter's result for the query is reused for as long as {@code cacheKey} is the same. */
    private boolean isExcluded(int id, Pricing pricing, long cacheKey) {
        if (id >= results.length) {
            results = LongArrays.grow(results, filters.getIdCount());
            queryResults = LongArrays.ensureCapacity(queryResults, results.length);
        }
        long serialNumber = pricing.serialNumber;
        if (Math.abs(results[id]) != serialNumber) {
            boolean isAllowed = satisfiesQuery(id, cacheKey)
                    && (!pricing.restrictsClasses() || allowsAny(filters.getClasses(id), pricing));
            results[id] = isAllowed ? serialNumber : -serialNumber;
        }
        return results[id] < 0;
    }

    private boolean satisfiesQuery(int id, long cacheKey) {
        if (queryResults[id] != cacheKey && queryResults[id] != ~cacheKey) {
            List<CreativeClass> classes = filters.getClasses(id);
            boolean isAllowed = classes.isEmpty();
            for (int index = 0; !isAllowed && index < classes.size(); index++) {
                isAllowed = satisfiesQuery(classes.get(index));
            }
            queryResults[id] = isAllowed ? cacheKey : ~cacheKey;
        }
        return queryResults[id] == cacheKey;
    }

    private boolean satisfiesQuery(CreativeClass creativeClass) {
        query.work.countSteps(2 * WorkCounter.OBJECT_STEPS);
        return creativeClass.findViolation(query) == null;
    }

    /** At least one of {@code classes}, if there are any, must be known to satisfy the query. */
    private boolean allowsAny(List<CreativeClass> classes, Pricing pricing) {
        for (int index = 0; index < classes.size(); index++) {
            CreativeClass creativeClass = classes.get(index);
            if (pricing.allowsClass(creativeClass) && (classes.size() == 1 || satisfiesQuery(creativeClass))) {
                return true;
            }
        }
        return classes.isEmpty();
    }
}
