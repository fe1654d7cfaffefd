package com.saltmarsh.auction;

import com.saltmarsh.campaign.Creative;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongImmutableList;
import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;

/**
 * Who advertises with a creative. Its rules have one result for all impressions of a request. An undeclared seat or
 * bundle has the term of the empty string, which no list of a request contains.
 *
 * @param domainTerms the advertiser's host and its parent domains
 */
record AdvertiserClass(long seatTerm, LongList domainTerms, long domainBloomFilter, long bundleTerm)
        implements CreativeClass {

    static AdvertiserClass of(String seat, Creative creative, Terms terms) {
        var domainTerms = new LongArrayList();
        String domain = creative.getAdvertiserHost();
        while (!domain.isEmpty()) {
            domainTerms.add(terms.hashId(domain));
            int dotIndex = domain.indexOf('.');
            domain = dotIndex < 0 ? "" : domain.substring(dotIndex + 1);
        }
        long bundleTerm = terms.hashAppId(creative.metadata().appBundle());
        return new AdvertiserClass(
                terms.hashId(seat),
                new LongImmutableList(domainTerms),
                TermSet.computeBloomFilter(domainTerms),
                bundleTerm);
    }

    @Override
    public @Nullable Rule findViolation(Query query) {
        if (!query.allowedSeats.allows(seatTerm)) {
            return Rule.WSEAT;
        }
        if (query.blockedSeats.contains(seatTerm)) {
            return Rule.BSEAT;
        }
        if (query.blockedAdvertisers.containsAny(domainTerms, domainBloomFilter)) {
            return Rule.BADV;
        }
        return query.blockedApps.contains(bundleTerm) ? Rule.BAPP : null;
    }
}
