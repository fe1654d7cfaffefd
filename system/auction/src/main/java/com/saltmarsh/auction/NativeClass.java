package com.saltmarsh.auction;

import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.ExclusionSet;
import com.saltmarsh.openrtb.NativeRequest;
import com.saltmarsh.openrtb.NativeShape;
import org.jspecify.annotations.Nullable;

/** The assets of a native creative. Its link is not loaded, so only its images can be insecure. */
record NativeClass(Common common, NativeShape shape) implements MarkupClass {
    static NativeClass of(Creative creative, Terms terms) {
        Common declared = Common.of(creative, terms);
        boolean hasInsecureImage = creative.nativeAd().images().stream()
                .anyMatch(image -> image.url().regionMatches(/* ignoreCase= */ true, 0, "http:", 0, 5));
        return new NativeClass(
                new Common(hasInsecureImage, declared.attributeTerms(), declared.requiredApiTerms()),
                NativeShape.of(creative.nativeAd()));
    }

    @Override
    public @Nullable Rule findViolation(Query query) {
        Rule violation = common.findViolation(query, query.nativeMedia);
        if (violation != null) {
            return violation;
        }
        NativeRequest request = query.getImpression().nativeRequest;
        query.work.countSteps(request.getAssetCount()
                * (2 + shape.images().size() + shape.data().size()));
        return request.isAnsweredBy(shape) ? null : Rule.NATIVE_ASSETS;
    }

    @Override
    public long computeFingerprint() {
        long fingerprint = Terms.combineHash(~common.computeFingerprint(), shape.titleLength());
        fingerprint = Terms.combineHash(fingerprint, shape.images().size());
        for (NativeShape.Image image : shape.images()) {
            fingerprint = Terms.combineHash(Terms.combineHash(fingerprint, image.type()), image.width());
            fingerprint = Terms.combineHash(
                    Terms.combineHash(fingerprint, image.height()), ExclusionSet.hashValue(image.mimeType()));
        }
        for (NativeShape.Data data : shape.data()) {
            fingerprint = Terms.combineHash(Terms.combineHash(fingerprint, data.type()), data.length());
        }
        return fingerprint;
    }
}
