package com.saltmarsh.auction;

import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.CreativeMetadata;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a creative is about, and its language. Its rules have one result for all impressions of a request.
 *
 * @param termsByCategory each category with its parents
 * @param categoryTerms the concatenation of {@code termsByCategory}
 * @param languageTerms the language tag and its prefixes, so that {@code en} admits {@code en-GB}
 */
record ContentClass(int taxonomy, List<TermList> termsByCategory, TermList categoryTerms, TermList languageTerms)
        implements CreativeClass {

    static ContentClass of(Creative creative, Terms terms) {
        List<TermList> termsByCategory = new ArrayList<>();
        var categoryTerms = new LongArrayList();
        for (String category : creative.listCategoryCodes()) {
            termsByCategory.add(hashPrefixes(category, terms));
            categoryTerms.addElements(categoryTerms.size(), termsByCategory.getLast().terms);
        }
        return new ContentClass(
                creative.metadata().categoryTaxonomy(),
                List.copyOf(termsByCategory),
                TermList.wrap(categoryTerms.toLongArray()),
                hashPrefixes(creative.metadata().language(), terms));
    }

    /** {@link #findViolation} returns null if this has no bit in common with {@link #computeBloomFilter}. */
    static long computeRestrictionFilter(Query query) {
        boolean hasOnlyBlockList = query.allowedCategories.isEmpty()
                && query.allowedLanguages.isEmpty()
                && query.allowedLanguageTags.isEmpty()
                && (query.blockedCategories.isEmpty()
                        || query.getCategoryTaxonomy() == CreativeMetadata.DEFAULT_TAXONOMY);
        return hasOnlyBlockList ? query.blockedCategories.getBloomFilter() : -1;
    }

    /** Is never 0, because an allow list can exclude a creative that has no category. */
    long computeBloomFilter() {
        return taxonomy == CreativeMetadata.DEFAULT_TAXONOMY ? categoryTerms.bloomFilter | 1 : -1;
    }

    @Override
    public long computeFingerprint() {
        long fingerprint =
                categoryTerms.computeFingerprint(languageTerms.computeFingerprint(Terms.combineHash(0, taxonomy)));
        for (int index = 0; index < termsByCategory.size(); index++) {
            fingerprint = termsByCategory.get(index).computeFingerprint(fingerprint);
        }
        return fingerprint;
    }

    @Override
    public @Nullable Rule findViolation(Query query) {
        boolean restrictsCategories = !query.blockedCategories.isEmpty() || !query.allowedCategories.isEmpty();
        if (restrictsCategories && taxonomy != query.getCategoryTaxonomy() && !categoryTerms.isEmpty()) {
            return Rule.CATTAX;
        }
        if (query.blockedCategories.containsAny(categoryTerms)) {
            return Rule.BCAT;
        }
        if (!query.allowedCategories.isEmpty() && !hasOnlyCategoriesIn(query.allowedCategories)) {
            return Rule.ACAT;
        }
        return query.allowedLanguages.allowsAny(languageTerms) && query.allowedLanguageTags.allowsAny(languageTerms)
                ? null
                : Rule.WLANG;
    }

    private boolean hasOnlyCategoriesIn(TermSet allowedCategories) {
        for (int index = 0; index < termsByCategory.size(); index++) {
            if (!allowedCategories.containsAny(termsByCategory.get(index))) {
                return false;
            }
        }
        return !termsByCategory.isEmpty();
    }

    /** Hashes {@code code} and each prefix that ends before a hyphen: {@code IAB7-39} and {@code IAB7}. */
    private static TermList hashPrefixes(String code, Terms terms) {
        var prefixTerms = new LongArrayList();
        for (int end = code.length(); end > 0; end = code.lastIndexOf('-', end - 1)) {
            prefixTerms.add(terms.hashIgnoringCase(code.substring(0, end)));
        }
        return TermList.wrap(prefixTerms.toLongArray());
    }
}
