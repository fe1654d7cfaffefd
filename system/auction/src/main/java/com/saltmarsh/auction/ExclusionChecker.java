package com.saltmarsh.auction;

import com.saltmarsh.campaign.Countries;
import com.saltmarsh.campaign.Domains;
import com.saltmarsh.campaign.ExclusionSet;
import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.Spans;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Tests a query's request against exclusions. It hashes a value only once a candidate excludes by its type. Reused. */
final class ExclusionChecker {
    private static final int TYPE_COUNT = ExclusionSet.Type.values().length;
    /** No excluded domain is longer, in bytes of Punycode or UTF-8. */
    private static final int MAX_DOMAIN_BYTES = 1024;

    private final Query query;
    private final Function<String, @Nullable ExclusionSet> findList;
    /** The request's sorted hashes, by type. */
    private final LongArrayList[] hashesByType = new LongArrayList[TYPE_COUNT];

    private final Map<String, Boolean> resultsByListId = new HashMap<>();
    private long cacheKey;
    private int loadedTypeMask;

    ExclusionChecker(Query query, Function<String, @Nullable ExclusionSet> findList) {
        this.query = query;
        this.findList = findList;
        Arrays.setAll(hashesByType, _ -> new LongArrayList());
    }

    /** A bidder can get a campaign before its list, so a missing list excludes every request. */
    boolean isExcludedByList(String listId) {
        dropOutdatedResults();
        query.work.countSteps(4);
        Boolean result = resultsByListId.get(listId);
        if (result == null) {
            ExclusionSet list = findList.apply(listId);
            result = list == null || isExcluded(list);
            resultsByListId.put(listId, result);
        }
        return result;
    }

    /** A request without a value of the set's type might have an excluded one, so it is excluded too. */
    boolean isExcluded(ExclusionSet set) {
        if (set.size() == 0) {
            return false;
        }
        LongArrayList hashes = getHashes(set.getType());
        boolean iteratesRequest = hashes.size() <= set.size();
        for (int index = 0; index < Math.min(hashes.size(), set.size()); index++) {
            query.work.countSteps(WorkCounter.OBJECT_STEPS);
            if (iteratesRequest
                    ? set.containsHash(hashes.getLong(index))
                    : Arrays.binarySearch(hashes.elements(), 0, hashes.size(), set.getHash(index)) >= 0) {
                return true;
            }
        }
        return hashes.isEmpty();
    }

    private void dropOutdatedResults() {
        if (cacheKey != query.getRequestCacheKey()) {
            cacheKey = query.getRequestCacheKey();
            loadedTypeMask = 0;
            resultsByListId.clear();
        }
    }

    private LongArrayList getHashes(ExclusionSet.Type type) {
        dropOutdatedResults();
        LongArrayList hashes = hashesByType[type.ordinal()];
        if ((loadedTypeMask & (1 << type.ordinal())) == 0) {
            hashes.clear();
            switch (type) {
                case DOMAINS -> addDomains(query.getRequest(), hashes);
                case COUNTRIES ->
                    addValue(
                            Countries.convertToAlpha3(query.getRequest().decodeString(query.getRequest().country)),
                            hashes);
                case SEGMENTS -> addSegments(query.getRequest(), hashes);
            }
            LongArrays.radixSort(hashes.elements(), 0, hashes.size());
            loadedTypeMask |= 1 << type.ordinal();
        }
        return hashes;
    }

    /** An app's bundle is in reverse order, so it has no parent domains. */
    private static void addDomains(BidRequest request, LongArrayList hashes) {
        addHostAndParents(Domains.getHost(request.decodeString(request.siteDomain)), hashes);
        addHostAndParents(Domains.getHost(request.decodeString(request.sitePage)), hashes);
        addValue(Domains.normalizeDomain(request.decodeString(request.appBundle)), hashes);
    }

    private static void addHostAndParents(String host, LongArrayList hashes) {
        byte[] bytes = host.getBytes(StandardCharsets.UTF_8);
        long hash = ExclusionSet.INITIAL_HASH;
        for (int index = bytes.length - 1; index >= Math.max(0, bytes.length - MAX_DOMAIN_BYTES); index--) {
            hash = ExclusionSet.prependByte(hash, bytes[index]);
            if (index == 0 || bytes[index - 1] == '.') {
                hashes.add(hash);
            }
        }
    }

    private static void addSegments(BidRequest request, LongArrayList hashes) {
        long segments = request.allowsSegments ? request.segments : Spans.EMPTY;
        for (int index = Spans.getStart(segments); index < Spans.getEnd(segments); index++) {
            long id = request.getElement(index);
            if (id != Spans.EMPTY) {
                hashes.add(ExclusionSet.hashBytes(request.getText(), Spans.getStart(id), Spans.getEnd(id)));
            }
        }
    }

    private static void addValue(String normalizedValue, LongArrayList hashes) {
        if (!normalizedValue.isEmpty()) {
            hashes.add(ExclusionSet.hashValue(normalizedValue));
        }
    }
}
