package com.saltmarsh.auction;

import com.saltmarsh.campaign.Creative;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Who advertises with a creative. Its rules have one result for all impressions of a request. An undeclared seat or
 * bundle has the term of the empty string, which no list of a request contains.
 *
 * @param domainTerms the advertiser's host and its parent domains
 */
record AdvertiserClass(long seatTerm, TermList domainTerms, long bundleTerm) implements CreativeClass {

    static AdvertiserClass of(String seat, Creative creative, Terms terms) {
        var domainTerms = new LongArrayList();
        String domain = creative.getAdvertiserHost();
        while (!domain.isEmpty()) {
            domainTerms.add(terms.hashId(domain));
            int dotIndex = domain.indexOf('.');
            domain = dotIndex < 0 ? "" : domain.substring(dotIndex + 1);
        }
        long bundleTerm = terms.hashAppId(creative.metadata().appBundle());
        return new AdvertiserClass(terms.hashId(seat), TermList.wrap(domainTerms.toLongArray()), bundleTerm);
    }

    /** {@link #findViolation} returns null if this has no bit in common with {@link #computeBloomFilter}. */
    static long computeRestrictionFilter(Query query) {
        return query.allowedSeats.isEmpty()
                ? query.blockedSeats.getBloomFilter()
                        | query.blockedAdvertisers.getBloomFilter()
                        | query.blockedApps.getBloomFilter()
                : -1;
    }

    long computeBloomFilter() {
        return (1L << seatTerm) | domainTerms.bloomFilter | (1L << bundleTerm);
    }

    @Override
    public long computeFingerprint() {
        return domainTerms.computeFingerprint(Terms.combineHash(seatTerm, bundleTerm));
    }

    @Override
    public @Nullable Rule findViolation(Query query) {
        if (!query.allowedSeats.allows(seatTerm)) {
            return Rule.WSEAT;
        }
        if (query.blockedSeats.contains(seatTerm)) {
            return Rule.BSEAT;
        }
        if (query.blockedAdvertisers.containsAny(domainTerms)) {
            return Rule.BADV;
        }
        return query.blockedApps.contains(bundleTerm) ? Rule.BAPP : null;
    }
}
