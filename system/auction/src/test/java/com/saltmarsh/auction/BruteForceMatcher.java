package com.saltmarsh.auction;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Targeting;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;

/** The matching and pricing rule written directly on strings, as the oracle for the index. */
final class BruteForceMatcher {
    record Match(int campaignIndex, int creativeIndex, long priceMicros, String dealId) {}

    record Size(int width, int height) {}

    record Deal(String id, long floorMicros) {}

    record Video(
            int minDurationSeconds,
            int maxDurationSeconds,
            List<Integer> requiredDurationsSeconds,
            List<String> mimeTypes) {}

    record Impression(long floorMicros, List<Size> bannerSizes, Video video, boolean privateAuction, List<Deal> deals) {
        String formatJson() {
            return """
                    {'id': '1', 'bidfloor': %de-3, 'banner': {'format': %s}, 'video': %s,
                     'pmp': {'private_auction': %s, 'deals': %s}}""".formatted(
                    floorMicros,
                    bannerSizes.stream()
                            .map(size -> "{'w': %d, 'h': %d}".formatted(size.width(), size.height()))
                            .toList(),
                    video == null
                            ? null
                            : "{'minduration': %d, 'maxduration': %d, 'rqddurs': %s, 'mimes': %s}"
                                    .formatted(
                                            video.minDurationSeconds(),
                                            video.maxDurationSeconds(),
                                            video.requiredDurationsSeconds(),
                                            quoteStrings(video.mimeTypes())),
                    privateAuction,
                    deals.stream()
                            .map(deal -> "{'id': '%s', 'bidfloor': %de-3}".formatted(deal.id(), deal.floorMicros()))
                            .toList());
        }
    }

    record Request(
            boolean allowsUsd,
            Impression impression,
            List<String> domains,
            String country,
            int deviceType,
            List<String> segments,
            List<String> blockedCategories,
            List<String> blockedAdvertisers) {
        String formatJson() {
            return """
                    {'id': 'r', 'cur': '%s', 'imp': [%s], 'site': {'domain': '%s'}, 'app': {'bundle': '%s'},
                     'device': {'geo': {'country': '%s'}, 'devicetype': %d}, 'user': {'data': [{'segment': %s}]},
                     'bcat': %s, 'badv': %s}""".formatted(
                            allowsUsd ? "USD" : "EUR",
                            impression.formatJson(),
                            domains.isEmpty() ? "" : domains.getFirst(),
                            domains.size() < 2 ? "" : domains.getLast(),
                            country,
                            deviceType,
                            segments.stream().map("{'id': '%s'}"::formatted).toList(),
                            quoteStrings(blockedCategories),
                            quoteStrings(blockedAdvertisers));
        }
    }

    private BruteForceMatcher() {}

    static Optional<Match> findMatch(int campaignIndex, Campaign campaign, Request request, Instant now) {
        Impression impression = request.impression();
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
        Set<String> seenDealIds = new HashSet<>();
        List<Deal> deals = targeting.dealIds().isEmpty() && !impression.privateAuction()
                ? List.of(new Deal("", impression.floorMicros()))
                : impression.deals().stream()
                        .filter(deal -> targeting.dealIds().contains(deal.id()) && seenDealIds.add(deal.id()))
                        .map(deal -> deal.floorMicros() > 0 ? deal : new Deal(deal.id(), impression.floorMicros()))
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
            return impression.bannerSizes().contains(new Size(creative.width(), creative.height()));
        }
        Video video = impression.video();
        return video != null
                && creative.durationSeconds() >= video.minDurationSeconds()
                && (video.maxDurationSeconds() == 0 || creative.durationSeconds() <= video.maxDurationSeconds())
                && matchesList(video.requiredDurationsSeconds(), List.of(creative.durationSeconds()), Integer::equals)
                && matchesList(video.mimeTypes(), List.of(creative.mimeType()), String::equalsIgnoreCase);
    }

    private static boolean isBlocked(Creative creative, Request request) {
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

    private static List<String> quoteStrings(List<String> values) {
        return values.stream().map("'%s'"::formatted).toList();
    }

    private static String toAlpha3(String code) {
        String upperCase = code.toUpperCase(Locale.ROOT);
        return Map.of("US", "USA", "GB", "GBR").getOrDefault(upperCase, upperCase);
    }
}
