package com.saltmarsh.auction;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.Impression;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;

/** The matching and pricing rule written directly on strings, as the oracle for the index. */
final class BruteForceMatcher {
    record Match(int campaignIndex, int creativeIndex, long priceMicros, String dealId) {}

    private BruteForceMatcher() {}

    static Optional<Match> findMatch(int campaignIndex, Campaign campaign, BidRequest request, Instant now) {
        Impression impression = request.impressions().getFirst();
        Targeting targeting = campaign.targeting();
        Optional<Creative> creative = campaign.creatives().stream()
                .filter(candidate -> fitsImpression(candidate, impression) && !isBlocked(candidate, request))
                .findFirst();
        if (campaign.status() != Campaign.Status.ACTIVE
                || (campaign.startTime() != null && now.isBefore(campaign.startTime()))
                || (campaign.endTime() != null && !now.isBefore(campaign.endTime()))
                || !request.allowsUsd()
                || creative.isEmpty()
                || !matchesList(targeting.domains(), request.domains(), String::equalsIgnoreCase)
                || !matchesList(targeting.segments(), request.segments(), String::equals)
                || !matchesList(targeting.deviceTypes(), List.of(request.deviceType()), Integer::equals)
                || !matchesList(
                        targeting.countries(),
                        List.of(request.country()),
                        (left, right) -> toAlpha3(left).equals(toAlpha3(right)))) {
            return Optional.empty();
        }
        List<Impression.Deal> deals = targeting.dealIds().isEmpty() && !impression.privateAuction()
                ? List.of(new Impression.Deal("", impression.floorMicros()))
                : impression.deals().stream()
                        .filter(deal -> targeting.dealIds().contains(deal.id()))
                        .toList();
        int creativeIndex = campaign.creatives().indexOf(creative.get());
        return deals.stream()
                .map(deal -> new Match(
                        campaignIndex,
                        creativeIndex,
                        Math.max(campaign.bidPriceMicros(), deal.floorMicros()),
                        deal.id()))
                .filter(match -> match.priceMicros() <= campaign.maxBidPriceMicros())
                .reduce((best, match) -> match.priceMicros() > best.priceMicros() ? match : best);
    }

    private static boolean fitsImpression(Creative creative, Impression impression) {
        if (creative.format() == Creative.Format.BANNER) {
            return impression.bannerSizes().contains(new Impression.Size(creative.width(), creative.height()));
        }
        Impression.Video video = impression.video();
        return video != null
                && creative.durationSeconds() >= video.minDurationSeconds()
                && (video.maxDurationSeconds() == 0 || creative.durationSeconds() <= video.maxDurationSeconds())
                && matchesList(video.requiredDurationsSeconds(), List.of(creative.durationSeconds()), Integer::equals)
                && matchesList(video.mimeTypes(), List.of(creative.mimeType()), String::equalsIgnoreCase);
    }

    private static boolean isBlocked(Creative creative, BidRequest request) {
        return request.blockedAdvertisers().stream().anyMatch(creative.advertiserDomain()::equalsIgnoreCase)
                || hasCommonValue(
                        creative.categories(),
                        request.blockedCategories(),
                        (category, blocked) -> (category + "-").startsWith(blocked + "-"));
    }

    private static <T> boolean matchesList(List<T> allowed, List<T> values, BiPredicate<T, T> equality) {
        return allowed.isEmpty() || hasCommonValue(allowed, values, equality);
    }

    private static <T> boolean hasCommonValue(List<T> first, List<T> second, BiPredicate<T, T> equality) {
        return first.stream().anyMatch(left -> second.stream().anyMatch(right -> equality.test(left, right)));
    }

    private static String toAlpha3(String code) {
        String upperCase = code.toUpperCase(Locale.ROOT);
        return Map.of("US", "USA", "GB", "GBR").getOrDefault(upperCase, upperCase);
    }
}
