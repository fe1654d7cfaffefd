package com.saltmarsh.load.workload;

import static com.saltmarsh.load.workload.Sampling.drawBoolean;
import static com.saltmarsh.load.workload.Sampling.drawDistinct;
import static com.saltmarsh.load.workload.Sampling.drawElement;

import com.saltmarsh.campaign.CreativeMetadata;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The properties of one campaign that {@link Restrictions} can exclude. They have their own random streams, so the
 * shares in {@link WorkloadSpec} change nothing else about a campaign.
 */
record CampaignTraits(String seat, CreativeMetadata metadata, MarkupStyle style) {
    static final String HOUSE_SEAT = "house";
    static final String HOUSE_LANGUAGE = "en";
    /** Uncategorized, which no placement blocks. */
    static final String HOUSE_CATEGORY = "IAB24";

    static final String HOUSE_MIME_TYPE = "image/png";
    /** A VAST 4.2 wrapper. */
    static final int HOUSE_PROTOCOL = 14;

    enum BannerKind {
        IMAGE,
        SCRIPT,
        IFRAME
    }

    enum VideoKind {
        WRAPPER_WITHOUT_CREATIVES,
        LINEAR_WRAPPER,
        LINEAR,
        NON_LINEAR
    }

    /** {@code domainPrefix} precedes the advertiser's domain, and {@code scheme} is that of the loaded resource. */
    record MarkupStyle(
            String domainPrefix,
            String scheme,
            BannerKind bannerKind,
            VideoKind videoKind,
            String vastVersion,
            int bitrateKbps) {}

    static CampaignTraits createPlain(WorkloadSpec spec) {
        VideoKind videoKind = spec.revision() == 0 ? VideoKind.WRAPPER_WITHOUT_CREATIVES : VideoKind.LINEAR_WRAPPER;
        return new CampaignTraits(
                "", CreativeMetadata.NONE, new MarkupStyle("", "https", BannerKind.IMAGE, videoKind, "4.2", 0));
    }

    static CampaignTraits createHouse(WorkloadSpec spec) {
        CampaignTraits plain = createPlain(spec);
        var metadata = new CreativeMetadata(
                List.of(), HOUSE_LANGUAGE, "", List.of(HOUSE_MIME_TYPE), List.of(), CreativeMetadata.DEFAULT_TAXONOMY);
        return spec.metadataShare() > 0 ? new CampaignTraits(HOUSE_SEAT, metadata, plain.style()) : plain;
    }

    static CampaignTraits drawTraits(WorkloadSpec spec, int campaignIndex) {
        MarkupStyle style = spec.restrictedShare() > 0
                ? drawStyle(Sampling.createRandom(spec.seed(), Sampling.Purpose.MARKUP, 0, campaignIndex))
                : createPlain(spec).style();
        SplittableRandom random = Sampling.createRandom(spec.seed(), Sampling.Purpose.METADATA, 0, campaignIndex);
        return drawBoolean(random, spec.metadataShare())
                ? new CampaignTraits(drawSeat(random), drawMetadata(random, spec.revision()), style)
                : new CampaignTraits("", CreativeMetadata.NONE, style);
    }

    static String drawSeat(SplittableRandom random) {
        return "seat" + random.nextInt(8);
    }

    static String drawLanguage(SplittableRandom random) {
        return drawBoolean(random, 0.6) ? HOUSE_LANGUAGE : drawElement(random, List.of("de", "es", "fr", "ja", "pt"));
    }

    static String drawAppBundle(SplittableRandom random, int revision) {
        int appIndex = random.nextInt(20);
        boolean isIosApp = revision >= 3 && appIndex % 2 == 1;
        return (isIosApp ? "9876543" : "com.example.game") + appIndex;
    }

    static int drawAttribute(SplittableRandom random) {
        return random.nextInt(1, 15);
    }

    static String drawImageType(SplittableRandom random) {
        return drawElement(random, List.of(HOUSE_MIME_TYPE, "image/jpeg", "image/gif"));
    }

    private static MarkupStyle drawStyle(SplittableRandom random) {
        return new MarkupStyle(
                drawBoolean(random, 0.2) ? drawElement(random, List.of("www.", "shop.")) : "",
                drawBoolean(random, 0.03) ? "http" : "https",
                drawBoolean(random, 0.4)
                        ? drawElement(random, List.of(BannerKind.SCRIPT, BannerKind.SCRIPT, BannerKind.IFRAME))
                        : BannerKind.IMAGE,
                drawBoolean(random, 0.97)
                        ? drawElement(random, List.of(VideoKind.LINEAR, VideoKind.LINEAR_WRAPPER))
                        : VideoKind.NON_LINEAR,
                drawElement(random, List.of("2.0", "3.0", "4.0", "4.2")),
                drawElement(random, List.of(400, 900, 1_500, 2_500, 5_000)));
    }

    private static CreativeMetadata drawMetadata(SplittableRandom random, int revision) {
        return new CreativeMetadata(
                drawDistinct(drawBoolean(random, 0.3) ? 2 : 0, () -> drawAttribute(random)),
                drawLanguage(random),
                drawBoolean(random, 0.15) ? drawAppBundle(random, revision) : "",
                List.of(drawImageType(random)),
                drawBoolean(random, 0.05) ? List.of(drawElement(random, List.of(5, 6, 7))) : List.of(),
                CreativeMetadata.DEFAULT_TAXONOMY);
    }
}
