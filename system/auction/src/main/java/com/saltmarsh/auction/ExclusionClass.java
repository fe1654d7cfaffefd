package com.saltmarsh.auction;

import com.saltmarsh.campaign.ExclusionSet;
import com.saltmarsh.campaign.Exclusions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A campaign's exclusions. Its rules have one result for all impressions of a request. */
record ExclusionClass(ExclusionSet domains, ExclusionSet countries, ExclusionSet segments, List<String> listIds)
        implements CreativeClass {

    /** A content class of a campaign with exclusions, so that the content filter of its postings decides both. */
    record WithContent(ExclusionClass exclusions, ContentClass content) implements CreativeClass {
        @Override
        public @Nullable Rule findViolation(Query query) {
            Rule violation = exclusions.findViolation(query);
            return violation == null ? content.findViolation(query) : violation;
        }

        @Override
        public long computeFingerprint() {
            return Terms.combineHash(exclusions.computeFingerprint(), content.computeFingerprint());
        }
    }

    static ExclusionClass of(Exclusions exclusions) {
        return new ExclusionClass(
                ExclusionSet.of(ExclusionSet.Type.DOMAINS, exclusions.domains()),
                ExclusionSet.of(ExclusionSet.Type.COUNTRIES, exclusions.countries()),
                ExclusionSet.of(ExclusionSet.Type.SEGMENTS, exclusions.segments()),
                exclusions.listIds());
    }

    @Override
    public @Nullable Rule findViolation(Query query) {
        ExclusionChecker checker = query.exclusionChecker;
        for (int index = 0; index < listIds.size(); index++) {
            if (checker.isExcludedByList(listIds.get(index))) {
                return Rule.EXCLUDED_LIST_IDS;
            }
        }
        if (checker.isExcluded(domains)) {
            return Rule.EXCLUDED_DOMAINS;
        }
        if (checker.isExcluded(countries)) {
            return Rule.EXCLUDED_COUNTRIES;
        }
        return checker.isExcluded(segments) ? Rule.EXCLUDED_SEGMENTS : null;
    }

    @Override
    public long computeFingerprint() {
        long fingerprint = 0;
        for (ExclusionSet set : List.of(domains, countries, segments)) {
            fingerprint = Terms.combineHash(fingerprint, set.size());
            for (int index = 0; index < set.size(); index++) {
                fingerprint = Terms.combineHash(fingerprint, set.getHash(index));
            }
        }
        for (String listId : listIds) {
            fingerprint = Terms.combineHash(fingerprint, ExclusionSet.hashValue(listId));
        }
        return fingerprint;
    }
}
