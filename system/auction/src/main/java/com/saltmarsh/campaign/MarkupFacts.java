package com.saltmarsh.campaign;

import java.util.List;

/**
 * What a creative's markup shows. It is stored with the campaign, because bidders do not have the markup.
 *
 * @param hasInsecureResource whether rendering the markup or tracking its events requests an {@code http://} URL
 * @param usesMraid whether the markup loads {@code mraid.js}, which every MRAID ad must do
 * @param vastProtocol the AdCOM code of the VAST version and of inline or wrapper, or {@link #UNKNOWN_PROTOCOL}
 * @param isSkippable whether a linear ad has a {@code skipoffset}
 * @param mediaFiles the distinct encodings of a linear ad
 * @param mediaUrlHashes the hashes of the distinct URLs of the media files, or of the ad that a wrapper refers to
 * @param nonLinearApiFrameworks the distinct frameworks of the non-linear ads, in the form of {@link MediaFile}'s
 * @param linearDurationMillis the longest {@code Duration} of a linear ad, or 0 if none is stated
 */
public record MarkupFacts(
        boolean hasInsecureResource,
        boolean hasScript,
        boolean hasIframe,
        boolean hasImage,
        boolean usesMraid,
        int vastProtocol,
        boolean hasLinear,
        boolean hasNonLinear,
        boolean isSkippable,
        List<MediaFile> mediaFiles,
        List<Long> mediaUrlHashes,
        List<String> nonLinearApiFrameworks,
        int linearDurationMillis) {

    public static final int UNKNOWN_PROTOCOL = 0;

    static final MarkupFacts NONE = new MarkupFacts(
            false,
            false,
            false,
            false,
            false,
            UNKNOWN_PROTOCOL,
            false,
            false,
            false,
            List.of(),
            List.of(),
            List.of(),
            0);

    /** Markup that cannot be parsed may load anything. */
    static final MarkupFacts UNPARSABLE = new MarkupFacts(
            true, true, true, true, true, UNKNOWN_PROTOCOL, false, false, false, List.of(), List.of(), List.of(), 0);

    /**
     * One {@code MediaFile} element. The bitrates are equal unless the stream is adaptive, and 0 if it states none.
     *
     * @param mimeType in lower case
     * @param apiFramework in upper case, such as {@code VPAID}; empty if the file needs none
     */
    public record MediaFile(
            String mimeType, int minBitrateKbps, int maxBitrateKbps, String apiFramework, Delivery delivery) {}

    /** How a player gets a media file. */
    public enum Delivery {
        UNKNOWN,
        STREAMING,
        PROGRESSIVE
    }
}
