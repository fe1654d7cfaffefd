package com.saltmarsh.auction;

import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.MarkupFacts;
import com.saltmarsh.openrtb.AdCom;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The markup of a banner.
 *
 * @param typeTerms the {@code btype} codes that describe the markup
 * @param mraidTerms the frameworks of which the markup needs one; empty unless it uses MRAID
 */
record BannerClass(Common common, TermList typeTerms, boolean hasScript, TermList mimeTerms, TermList mraidTerms)
        implements MarkupClass {
    private static final int TEXT_TYPE = 1;
    private static final int IMAGE_TYPE = 2;
    private static final int SCRIPT_TYPE = 3;
    private static final int IFRAME_TYPE = 4;

    static BannerClass of(Creative creative, Terms terms) {
        MarkupFacts facts = creative.facts();
        List<String> mimeTypes = new ArrayList<>(creative.metadata().mimeTypes());
        if (!creative.mimeType().isEmpty()) {
            mimeTypes.add(creative.mimeType());
        }
        return new BannerClass(
                Common.of(creative, terms),
                MarkupClass.hashCodes(listTypes(facts), terms),
                facts.hasScript(),
                TermList.of(mimeTypes, terms::hashIgnoringCase),
                MarkupClass.hashCodes(facts.usesMraid() ? AdCom.MRAID_FRAMEWORKS : List.of(), terms));
    }

    @Override
    public long computeFingerprint() {
        long fingerprint = Terms.combineHash(common.computeFingerprint(), hasScript ? 1 : 0);
        return mraidTerms.computeFingerprint(mimeTerms.computeFingerprint(typeTerms.computeFingerprint(fingerprint)));
    }

    @Override
    public @Nullable Rule findViolation(Query query) {
        Rule violation = common.findViolation(query, query.banner);
        if (violation != null) {
            return violation;
        }
        if (query.blockedBannerTypes.containsAny(typeTerms)) {
            return Rule.BTYPE;
        }
        if (hasScript && !query.getRequest().supportsScripts) {
            return Rule.JS;
        }
        if (!query.banner.mimeTypes.isEmpty() && !query.banner.mimeTypes.containsAll(mimeTerms)) {
            return Rule.MIMES;
        }
        return mraidTerms.isEmpty() || query.banner.apiFrameworks.containsAny(mraidTerms) ? null : Rule.API;
    }

    private static List<Integer> listTypes(MarkupFacts facts) {
        List<Integer> types = new ArrayList<>();
        if (facts.hasImage()) {
            types.add(IMAGE_TYPE);
        }
        if (facts.hasScript()) {
            types.add(SCRIPT_TYPE);
        }
        if (facts.hasIframe()) {
            types.add(IFRAME_TYPE);
        }
        return types.isEmpty() ? List.of(TEXT_TYPE) : types;
    }
}
