package com.saltmarsh.auction;

import com.saltmarsh.campaign.Creative;
import com.saltmarsh.openrtb.AdCom;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a creative needs from the page or player, apart from its size. Its rules have one result per impression. */
sealed interface MarkupClass extends CreativeClass permits BannerClass, NativeClass, VideoClass {

    /** The properties that all formats have in common. */
    record Common(boolean hasInsecureResource, TermList attributeTerms, TermList requiredApiTerms) {
        static Common of(Creative creative, Terms terms) {
            return new Common(
                    creative.facts().hasInsecureResource(),
                    hashCodes(AdCom.listAttributes(creative), terms),
                    hashCodes(creative.metadata().apiFrameworks(), terms));
        }

        long computeFingerprint() {
            return requiredApiTerms.computeFingerprint(
                    attributeTerms.computeFingerprint(Terms.combineHash(0, hasInsecureResource ? 1 : 0)));
        }

        @Nullable
        Rule findViolation(Query query, Query.MediaTerms media) {
            if (hasInsecureResource && query.getImpression().isSecure) {
                return Rule.SECURE;
            }
            if (media.blockedAttributes.containsAny(attributeTerms)) {
                return Rule.BATTR;
            }
            return media.apiFrameworks.containsAll(requiredApiTerms) ? null : Rule.API;
        }
    }

    static MarkupClass of(Creative creative, Terms terms) {
        return switch (creative.format()) {
            case BANNER -> BannerClass.of(creative, terms);
            case NATIVE -> NativeClass.of(creative, terms);
            case VIDEO -> VideoClass.of(creative, terms);
        };
    }

    static TermList hashCodes(List<Integer> codes, Terms terms) {
        return TermList.of(codes, code -> terms.encodeCode(code));
    }
}
