package com.saltmarsh.load.workload;

import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.CreativeMetadata;
import com.saltmarsh.load.workload.AdPlacement.Size;
import java.util.List;

/** Builds one campaign's creatives. Markup differs for every campaign and format, so that a mix-up is detectable. */
final class Creatives {
    private final String campaignId;
    private final String advertiserId;
    private final List<String> categories;
    private final CreativeMetadata metadata;
    private final CampaignTraits.MarkupStyle style;
    private final String domain;

    Creatives(String campaignId, String advertiserId, List<String> categories, CampaignTraits traits) {
        this.campaignId = campaignId;
        this.advertiserId = advertiserId;
        this.categories = categories;
        metadata = traits.metadata();
        style = traits.style();
        domain = style.domainPrefix() + Market.formatAdvertiserDomain(advertiserId);
    }

    Creative createBanner(Size size) {
        String id = "b" + size.width() + "x" + size.height();
        String url = formatResourceUrl(id);
        String extension = metadata.mimeTypes().isEmpty()
                ? "png"
                : metadata.mimeTypes().getFirst().replace("image/", "");
        String markup = switch (style.bannerKind()) {
            case IMAGE ->
                "<a href=\"https://" + domain + "/click?c=" + campaignId + "\"><img src=\"" + url + "." + extension
                        + "?p=${AUCTION_PRICE}\" alt=\"\"></a>";
            case SCRIPT -> "<script src=\"" + url + ".js?p=${AUCTION_PRICE}\"></script>";
            case IFRAME -> "<iframe src=\"" + url + ".html?p=${AUCTION_PRICE}\"></iframe>";
        };
        return new Creative(
                id,
                Creative.Format.BANNER,
                size.width(),
                size.height(),
                0,
                "",
                markup,
                domain,
                categories,
                style.bannerKind() == CampaignTraits.BannerKind.IMAGE ? metadata : getMetadataWithoutImageType());
    }

    Creative createVideo(int durationSeconds, String mimeType) {
        String id = "v" + durationSeconds;
        String url = "<![CDATA[" + formatResourceUrl(id);
        String adSystem = "<AdSystem>" + advertiserId + "</AdSystem>";
        String wrapperStart = "<Wrapper>" + adSystem + "<VASTAdTagURI>" + url + ".xml]]></VASTAdTagURI>";
        String ad = switch (style.videoKind()) {
            case WRAPPER_WITHOUT_CREATIVES -> wrapperStart + "</Wrapper>";
            case LINEAR_WRAPPER -> wrapperStart + formatCreatives("<Linear/>") + "</Wrapper>";
            case LINEAR ->
                "<InLine>" + adSystem
                        + formatCreatives("<Linear><MediaFiles><MediaFile delivery=\"progressive\" type=\"" + mimeType
                                + "\" bitrate=\"" + style.bitrateKbps() + "\">" + url
                                + "]]></MediaFile></MediaFiles></Linear>")
                        + "</InLine>";
            case NON_LINEAR ->
                "<InLine>" + adSystem
                        + formatCreatives("<NonLinearAds><NonLinear><StaticResource>" + url
                                + "]]></StaticResource></NonLinear></NonLinearAds>")
                        + "</InLine>";
        };
        String markup = "<VAST version=\"" + style.vastVersion() + "\"><Ad>" + ad + "</Ad></VAST>";
        return new Creative(
                id,
                Creative.Format.VIDEO,
                0,
                0,
                durationSeconds,
                mimeType,
                markup,
                domain,
                categories,
                getMetadataWithoutImageType());
    }

    private CreativeMetadata getMetadataWithoutImageType() {
        return new CreativeMetadata(
                metadata.attributes(),
                metadata.language(),
                metadata.appBundle(),
                List.of(),
                metadata.apiFrameworks(),
                metadata.categoryTaxonomy());
    }

    private String formatResourceUrl(String creativeId) {
        return style.scheme() + "://cdn." + Market.formatAdvertiserDomain(advertiserId) + "/" + campaignId + "/"
                + creativeId;
    }

    private static String formatCreatives(String creative) {
        return "<Creatives><Creative>" + creative + "</Creative></Creatives>";
    }
}
