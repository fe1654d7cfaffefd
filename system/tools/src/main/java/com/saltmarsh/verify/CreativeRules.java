package com.saltmarsh.verify;

import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.CreativeMetadata;
import com.saltmarsh.campaign.NativeAd;
import com.saltmarsh.load.workload.AdPlacement;
import com.saltmarsh.load.workload.PlacementFeatures.NativeSlot;
import com.saltmarsh.load.workload.Restrictions;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of {@link Eligibility} that concerns one creative. It searches the text of generated markup and never reads
 * {@link Creative#facts}, so that it also checks their derivation.
 */
final class CreativeRules {
    private static final int BANNER_TYPE_IMAGE = 2;
    private static final int BANNER_TYPE_SCRIPT = 3;
    private static final int BANNER_TYPE_IFRAME = 4;

    private CreativeRules() {}

    static boolean acceptsCreative(AdPlacement placement, AdPlacement.Deal deal, Creative creative) {
        Restrictions restrictions = placement.restrictions();
        boolean fits = switch (creative.format()) {
            case BANNER -> fitsBanner(placement, creative);
            case VIDEO -> fitsVideo(placement, creative);
            case NATIVE -> fitsNativeSlot(placement.features().nativeSlot(), creative.nativeAd());
        };
        boolean isExcluded = restrictions.extension() == Restrictions.Extension.EXCLUDED_CREATIVES
                && Restrictions.EXCLUDED_CREATIVE_IDS.contains(creative.id());
        return fits
                && !isExcluded
                && !containsDomain(placement.blockedAdvertiserDomains(), creative.advertiserDomain())
                && (deal.allowedAdvertiserDomains().isEmpty()
                        || containsDomain(deal.allowedAdvertiserDomains(), creative.advertiserDomain()))
                && allowsCategories(placement, creative.categories())
                && allowsMetadata(restrictions, creative.metadata())
                && !(restrictions.isSecure() && creative.markup().contains("http://"));
    }

    private static boolean fitsBanner(AdPlacement placement, Creative creative) {
        List<Integer> blockedTypes = placement.restrictions().blockedBannerTypes();
        List<String> mimeTypes = placement.restrictions().bannerMimeTypes();
        return placement.bannerSizes().contains(new AdPlacement.Size(creative.width(), creative.height()))
                && (blockedTypes.isEmpty() || !blockedTypes.contains(getBannerType(creative.markup())))
                && (mimeTypes.isEmpty()
                        || mimeTypes.containsAll(creative.metadata().mimeTypes()));
    }

    private static boolean fitsNativeSlot(@Nullable NativeSlot slot, NativeAd ad) {
        return slot != null
                && ad.title().length() <= slot.maxTitleLength()
                && ad.images().getFirst().width() >= slot.minImageWidth();
    }

    /** Every video placement asks for a linear ad. */
    private static boolean fitsVideo(AdPlacement placement, Creative creative) {
        AdPlacement.Video video = placement.video();
        List<Integer> protocols = placement.restrictions().videoProtocols();
        return video != null
                && creative.durationSeconds() >= video.minDurationSeconds()
                && creative.durationSeconds() <= video.maxDurationSeconds()
                && video.mimeTypes().contains(creative.mimeType())
                && !creative.markup().contains("<NonLinear>")
                && (protocols.isEmpty() || protocols.contains(getProtocol(creative.markup())))
                && allowsBitrate(placement.restrictions(), findAttribute(creative.markup(), " bitrate=\""));
    }

    private static boolean allowsBitrate(Restrictions restrictions, String bitrate) {
        if (bitrate.isEmpty()) {
            return true;
        }
        int bitrateKbps = Integer.parseInt(bitrate);
        return bitrateKbps >= restrictions.minBitrateKbps()
                && (restrictions.maxBitrateKbps() == 0 || bitrateKbps <= restrictions.maxBitrateKbps());
    }

    /** An API framework that a request does not list is unsupported, even if it lists none. */
    private static boolean allowsMetadata(Restrictions restrictions, CreativeMetadata metadata) {
        return Collections.disjoint(restrictions.blockedAttributes(), metadata.attributes())
                && !containsApp(restrictions.blockedApps(), metadata.appBundle())
                && restrictions.apiFrameworks().containsAll(metadata.apiFrameworks())
                && (restrictions.allowedLanguages().isEmpty()
                        || restrictions.allowedLanguages().contains(metadata.language()));
    }

    /** Only requests write an iOS store id with its prefix. */
    private static boolean containsApp(List<String> apps, String bundle) {
        return !apps.isEmpty() && !bundle.isEmpty() && (apps.contains(bundle) || apps.contains("id" + bundle));
    }

    private static boolean allowsCategories(AdPlacement placement, List<String> categories) {
        List<String> allowedCategories = placement.restrictions().allowedCategories();
        for (String category : categories) {
            if (containsCategory(placement.blockedCategories(), category)
                    || (!allowedCategories.isEmpty() && !containsCategory(allowedCategories, category))) {
                return false;
            }
        }
        return allowedCategories.isEmpty() || !categories.isEmpty();
    }

    private static boolean containsCategory(List<String> parents, String category) {
        for (String parent : parents) {
            if (category.equals(parent) || category.startsWith(parent + "-")) {
                return true;
            }
        }
        return false;
    }

    private static boolean containsDomain(List<String> parents, String domain) {
        for (String parent : parents) {
            if (domain.equals(parent) || domain.endsWith("." + parent)) {
                return true;
            }
        }
        return false;
    }

    private static int getBannerType(String markup) {
        if (markup.contains("<script")) {
            return BANNER_TYPE_SCRIPT;
        }
        return markup.contains("<iframe") ? BANNER_TYPE_IFRAME : BANNER_TYPE_IMAGE;
    }

    private static int getProtocol(String markup) {
        boolean isWrapper = markup.contains("<Wrapper>");
        String version = findAttribute(markup, " version=\"");
        return switch (version) {
            case "2.0" -> isWrapper ? 5 : 2;
            case "3.0" -> isWrapper ? 6 : 3;
            case "4.0" -> isWrapper ? 8 : 7;
            case "4.2" -> isWrapper ? 14 : 13;
            default -> throw new IllegalArgumentException("VAST version=%s is never generated".formatted(version));
        };
    }

    /** Returns the text from {@code prefix} to the next quotation mark, or an empty string. */
    private static String findAttribute(String markup, String prefix) {
        int prefixIndex = markup.indexOf(prefix);
        int start = prefixIndex + prefix.length();
        return prefixIndex < 0 ? "" : markup.substring(start, markup.indexOf('"', start));
    }
}
