package com.saltmarsh.load.workload;

import java.util.List;

/**
 * The OpenRTB restrictions of a request besides its sizes, floors, {@code bcat} and {@code badv}. An empty list and a
 * bitrate of 0 are absent from the request.
 *
 * @param isSecure {@code imp.secure}
 * @param omitsSiteDomain whether only {@code site.page} names the site
 * @param allowedCategories {@code acat}
 * @param blockedBannerTypes {@code banner.btype}
 * @param apiFrameworks {@code api}
 */
public record Restrictions(
        Privacy privacy,
        Extension extension,
        boolean isSecure,
        boolean omitsSiteDomain,
        List<String> allowedSeats,
        List<String> blockedSeats,
        List<String> allowedLanguages,
        List<String> allowedCategories,
        List<String> blockedApps,
        List<Integer> blockedAttributes,
        List<Integer> apiFrameworks,
        List<Integer> blockedBannerTypes,
        List<String> bannerMimeTypes,
        List<Integer> videoProtocols,
        int minBitrateKbps,
        int maxBitrateKbps) {

    public static final List<String> EXCLUDED_CREATIVE_IDS = List.of("b300x250", "b728x90", "b320x50", "v30");

    /** Only {@code imp.secure}. */
    public static final Restrictions DEFAULT = new Restrictions(
            Privacy.NONE,
            Extension.NONE,
            true,
            false,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            0,
            0);

    /** The privacy signal that is set. */
    public enum Privacy {
        NONE,
        /** {@code regs.coppa}. */
        COPPA,
        /** {@code device.lmt}. */
        LIMIT_AD_TRACKING,
        /** {@code regs.gdpr}, as in OpenRTB 2.6. */
        GDPR,
        /** {@code regs.ext.gdpr}, as in OpenRTB 2.5. */
        GDPR_EXTENSION,
        /** {@code regs.ext.gpc}. */
        GLOBAL_PRIVACY_CONTROL,
        /** {@code regs.ext.lgpd}. */
        LGPD,
        /** {@code device.ext.atts}, which is 2. */
        TRACKING_DENIED
    }

    /** An extension that can forbid bids. */
    public enum Extension {
        NONE,
        /** {@code regs.ext.dsa.dsarequired} is 1. */
        DSA_OPTIONAL,
        /** {@code regs.ext.dsa.dsarequired} is 2. */
        DSA_REQUIRED,
        ONE_BILLING_ID,
        TWO_BILLING_IDS,
        /** {@code regs.ext.s22580} is 1. */
        DIRECTED_AT_MINORS,
        /** {@code prodfeed}. */
        PRODUCT_FEED,
        /** {@code imp.ext.excluded_creatives} lists {@link Restrictions#EXCLUDED_CREATIVE_IDS}. */
        EXCLUDED_CREATIVES
    }
}
