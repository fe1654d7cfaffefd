package com.saltmarsh.verify;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Macro;
import com.saltmarsh.campaign.NativeAd;
import com.saltmarsh.load.record.Bid;
import com.saltmarsh.load.workload.AdPlacement;
import com.saltmarsh.load.workload.PlacementFeatures.NativeSlot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The markup and notice URLs of a right bid, as the load generator records them. */
final class ExpectedContent {
    private ExpectedContent() {}

    /** {@code creative} must fit {@code placement}. */
    static String create(Campaign campaign, Creative creative, AdPlacement placement) {
        String markup = creative.format() == Creative.Format.NATIVE
                ? createNativeMarkup(
                        creative.nativeAd(),
                        Objects.requireNonNull(placement.features().nativeSlot()))
                : creative.markup();
        return Bid.joinContent(markup, creative.noticeUrls()).replace(Macro.CAMPAIGN_ID.toString(), campaign.id());
    }

    private static String createNativeMarkup(NativeAd ad, NativeSlot slot) {
        NativeAd.Image image = ad.images().getFirst();
        String sponsor = ad.data().getFirst().value();
        List<Object> assets = new ArrayList<>(List.of(
                Map.of("id", slot.titleId(), "title", Map.of("text", ad.title())),
                Map.of(
                        "id",
                        slot.getImageId(),
                        "img",
                        Map.of("type", 3, "url", image.url(), "w", image.width(), "h", image.height()))));
        if (sponsor.length() <= slot.maxSponsorLength()) {
            assets.add(Map.of("id", slot.getSponsorId(), "data", Map.of("type", 1, "value", sponsor)));
        }
        return Bid.sortMembers(Map.of("ver", "1.2", "link", Map.of("url", ad.linkUrl()), "assets", assets));
    }
}
