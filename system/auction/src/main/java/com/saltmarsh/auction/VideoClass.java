package com.saltmarsh.auction;

import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.MarkupFacts;
import com.saltmarsh.campaign.MarkupFacts.MediaFile;
import com.saltmarsh.openrtb.AdCom;
import com.saltmarsh.openrtb.Impression.Video;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The markup of a video. The player must support the declared MIME type, and one of the encodings if any is known.
 *
 * @param markupSeconds the duration that the markup states, or else the declared one. The limits apply to both
 * @param nonLinearApiTerms for each kind of non-linear ad, the frameworks of which it needs one if there are any
 */
record VideoClass(
        Common common,
        int durationSeconds,
        long durationTerm,
        int markupSeconds,
        long markupDurationTerm,
        long protocolTerm,
        boolean hasLinear,
        boolean hasNonLinear,
        boolean isSkippable,
        long mimeTerm,
        List<Encoding> encodings,
        List<TermList> nonLinearApiTerms)
        implements MarkupClass {

    /** Outside the range of a request's codes, so that no {@code protocols} list admits an unknown protocol. */
    private static final long UNKNOWN_PROTOCOL_CODE = Long.MAX_VALUE;

    /** A media file. It needs one of {@code apiTerms} if there are any, and one of {@code deliveryTerms}. */
    record Encoding(long mimeTerm, TermList apiTerms, int minBitrateKbps, int maxBitrateKbps, TermList deliveryTerms) {
        static Encoding of(MediaFile file, String declaredType, Terms terms) {
            String mimeType = file.mimeType().isEmpty() || file.mimeType().equalsIgnoreCase(declaredType)
                    ? declaredType
                    : file.mimeType().split(";", 2)[0].strip();
            List<Integer> deliveryMethods = switch (file.delivery()) {
                case STREAMING -> List.of(AdCom.DELIVERY_STREAMING);
                case PROGRESSIVE -> List.of(AdCom.DELIVERY_PROGRESSIVE, AdCom.DELIVERY_DOWNLOAD);
                case UNKNOWN -> List.of();
            };
            return new Encoding(
                    terms.hashIgnoringCase(mimeType),
                    MarkupClass.hashCodes(listFrameworks(file.apiFramework()), terms),
                    file.minBitrateKbps(),
                    file.maxBitrateKbps(),
                    MarkupClass.hashCodes(deliveryMethods, terms));
        }

        long computeFingerprint(long seed) {
            long fingerprint = Terms.combineHash(seed, mimeTerm);
            fingerprint = Terms.combineHash(Terms.combineHash(fingerprint, minBitrateKbps), maxBitrateKbps);
            return deliveryTerms.computeFingerprint(apiTerms.computeFingerprint(fingerprint));
        }

        @Nullable
        Rule findViolation(Query query) {
            query.work.countSteps(WorkCounter.OBJECT_STEPS);
            Video video = query.getImpression().video;
            if (!query.video.mimeTypes.allows(mimeTerm)) {
                return Rule.MIMES;
            }
            if (!supportsApi(query, apiTerms)) {
                return Rule.API;
            }
            if (exceedsLimit(minBitrateKbps, video.maxBitrateKbps)
                    || exceedsLimit(video.minBitrateKbps, maxBitrateKbps)) {
                return Rule.BITRATE;
            }
            return query.deliveryMethods.allowsAny(deliveryTerms) ? null : Rule.DELIVERY;
        }
    }

    static VideoClass of(Creative creative, Terms terms) {
        MarkupFacts facts = creative.facts();
        String declaredType = creative.mimeType();
        int markupSeconds = findMarkupSeconds(creative);
        int protocol = facts.vastProtocol();
        return new VideoClass(
                Common.of(creative, terms),
                creative.durationSeconds(),
                terms.encodeCode(creative.durationSeconds()),
                markupSeconds,
                terms.encodeCode(markupSeconds),
                terms.encodeCode(protocol == MarkupFacts.UNKNOWN_PROTOCOL ? UNKNOWN_PROTOCOL_CODE : protocol),
                facts.hasLinear(),
                facts.hasNonLinear(),
                facts.isSkippable(),
                terms.hashIgnoringCase(declaredType),
                facts.mediaFiles().stream()
                        .map(file -> Encoding.of(file, declaredType, terms))
                        .toList(),
                facts.nonLinearApiFrameworks().stream()
                        .map(VideoClass::listFrameworks)
                        .distinct()
                        .map(frameworks -> MarkupClass.hashCodes(frameworks, terms))
                        .toList());
    }

    /** A difference of under a second from the declared duration is due to rounding. */
    private static int findMarkupSeconds(Creative creative) {
        int markupMillis = creative.facts().linearDurationMillis();
        return markupMillis == 0 || Math.abs(markupMillis - 1000L * creative.durationSeconds()) < 1000
                ? creative.durationSeconds()
                : Math.ceilDiv(markupMillis, 1000);
    }

    private static List<Integer> listFrameworks(String name) {
        return switch (name) {
            case "VPAID" -> AdCom.VPAID_FRAMEWORKS;
            case "SIMID" -> AdCom.SIMID_FRAMEWORKS;
            case "MRAID" -> AdCom.MRAID_FRAMEWORKS;
            default -> List.of();
        };
    }

    private static boolean supportsApi(Query query, TermList apiTerms) {
        return apiTerms.isEmpty() || query.video.apiFrameworks.containsAny(apiTerms);
    }

    /** Returns the time that the video takes of a pod. */
    int getPodSeconds() {
        return Math.max(durationSeconds, markupSeconds);
    }

    /** Returns a hash of {@code seed} and of every value that {@link #findViolation} reads from {@code query}. */
    static long hashRestrictions(Query query, long seed) {
        Video video = query.getImpression().video;
        long hash = query.video.mimeTypes.computeFingerprint(seed);
        hash = query.video.blockedAttributes.computeFingerprint(hash);
        hash = query.video.apiFrameworks.computeFingerprint(hash);
        hash = query.requiredDurations.computeFingerprint(hash);
        hash = query.protocols.computeFingerprint(hash);
        hash = query.deliveryMethods.computeFingerprint(hash);
        hash = HashCommon.murmurHash3(hash + Boolean.hashCode(query.getImpression().isSecure));
        hash = HashCommon.murmurHash3(hash + Boolean.hashCode(video.allowsSkipping));
        hash = HashCommon.murmurHash3(hash + video.minDurationSeconds);
        hash = HashCommon.murmurHash3(hash + video.maxDurationSeconds);
        hash = HashCommon.murmurHash3(hash + video.minBitrateKbps);
        hash = HashCommon.murmurHash3(hash + video.maxBitrateKbps);
        hash = HashCommon.murmurHash3(hash + video.linearity);
        hash = HashCommon.murmurHash3(hash + video.podDurationSeconds);
        return HashCommon.murmurHash3(hash + query.computeAvailablePodSeconds());
    }

    @Override
    public long computeFingerprint() {
        long fingerprint = Terms.combineHash(common.computeFingerprint(), Terms.VIDEO);
        int flags = (hasLinear ? 1 : 0) | (hasNonLinear ? 2 : 0) | (isSkippable ? 4 : 0);
        for (long value : new long[] {
            durationSeconds,
            durationTerm,
            markupSeconds,
            markupDurationTerm,
            protocolTerm,
            flags,
            mimeTerm,
            encodings.size()
        }) {
            fingerprint = Terms.combineHash(fingerprint, value);
        }
        for (Encoding encoding : encodings) {
            fingerprint = encoding.computeFingerprint(fingerprint);
        }
        for (TermList apiTerms : nonLinearApiTerms) {
            fingerprint = apiTerms.computeFingerprint(fingerprint);
        }
        return fingerprint;
    }

    @Override
    public @Nullable Rule findViolation(Query query) {
        Rule violation = common.findViolation(query, query.video);
        if (violation != null) {
            return violation;
        }
        Video video = query.getImpression().video;
        if (!video.isInDurationRange(durationSeconds)
                || !query.requiredDurations.allows(durationTerm)
                || !video.isInDurationRange(markupSeconds)
                || !query.requiredDurations.allows(markupDurationTerm)) {
            return Rule.DURATION;
        }
        if (!query.protocols.allows(protocolTerm)) {
            return Rule.PROTOCOLS;
        }
        if (!hasLinearity(video.linearity)) {
            return Rule.LINEARITY;
        }
        if (isSkippable && !video.allowsSkipping) {
            return Rule.SKIP;
        }
        violation = query.video.mimeTypes.allows(mimeTerm) ? findEncodingViolation(query) : Rule.MIMES;
        if (violation != null) {
            return violation;
        }
        if ((video.linearity == AdCom.NON_LINEAR || !hasLinear) && !supportsNonLinearAd(query)) {
            return Rule.API;
        }
        return exceedsLimit(getPodSeconds(), video.podDurationSeconds)
                ? Rule.PODDUR
                : query.findPodCapacityViolation(getPodSeconds());
    }

    private boolean supportsNonLinearAd(Query query) {
        for (int index = 0; index < nonLinearApiTerms.size(); index++) {
            if (supportsApi(query, nonLinearApiTerms.get(index))) {
                return true;
            }
        }
        return nonLinearApiTerms.isEmpty();
    }

    private boolean hasLinearity(int linearity) {
        return switch (linearity) {
            case AdCom.LINEAR -> hasLinear;
            case AdCom.NON_LINEAR -> hasNonLinear;
            default -> linearity <= 0;
        };
    }

    private @Nullable Rule findEncodingViolation(Query query) {
        Rule latestViolation = null;
        for (int index = 0; index < encodings.size(); index++) {
            Rule violation = encodings.get(index).findViolation(query);
            if (violation == null) {
                return null;
            }
            latestViolation = latestViolation == null ? violation : Rule.selectLater(latestViolation, violation);
        }
        return latestViolation;
    }

    /** A limit that is not positive is absent. */
    private static boolean exceedsLimit(int value, int limit) {
        return limit > 0 && value > limit;
    }
}
