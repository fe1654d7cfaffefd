package com.saltmarsh.auction;

import com.saltmarsh.campaign.Creative;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongImmutableList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a creative is about, and its language. Its rules have one result for all impressions of a request.
 *
 * @param termsByCategory each category with its parents
 * @param categoryTerms the concatenation of {@code termsByCategory}
 * @param languageTerms the language tag and its prefixes, so that {@code en} admits {@code en-GB}
 */
record ContentClass(
        int taxonomy,
        List<LongList> termsByCategory,
        LongList categoryTerms,
        long categoryBloomFilter,
        LongList languageTerms)
        implements CreativeClass {

    static ContentClass of(Creative creative, Terms terms) {
        List<LongList> termsByCategory = creative.listCategoryCodes().stream()
                .map(category -> hashPrefixes(category, terms))
                .toList();
        var categoryTerms = new LongArrayList();
        termsByCategory.forEach(categoryTerms::addAll);
        return new ContentClass(
                creative.metadata().categoryTaxonomy(),
                termsByCategory,
                new LongImmutableList(categoryTerms),
                TermSet.computeBloomFilter(categoryTerms),
                hashPrefixes(creative.metadata().language(), terms));
    }

    @Override
    public @Nullable Rule findViolation(Query query) {
        boolean restrictsCategories = !query.blockedCategories.isEmpty() || !query.allowedCategories.isEmpty();
        if (restrictsCategories && taxonomy != query.getCategoryTaxonomy() && !categoryTerms.isEmpty()) {
            return Rule.CATTAX;
        }
        if (query.blockedCategories.containsAny(categoryTerms, categoryBloomFilter)) {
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
    private static LongList hashPrefixes(String code, Terms terms) {
        var prefixTerms = new LongArrayList();
        for (int end = code.length(); end > 0; end = code.lastIndexOf('-', end - 1)) {
            prefixTerms.add(terms.hashIgnoringCase(code.substring(0, end)));
        }
        return new LongImmutableList(prefixTerms);
    }
}
