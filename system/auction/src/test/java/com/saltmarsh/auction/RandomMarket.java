package com.saltmarsh.auction;

import com.saltmarsh.auction.BruteForceMatcher.Deal;
import com.saltmarsh.auction.BruteForceMatcher.Impression;
import com.saltmarsh.auction.BruteForceMatcher.Request;
import com.saltmarsh.auction.BruteForceMatcher.Size;
import com.saltmarsh.auction.BruteForceMatcher.Video;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Targeting;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Draws campaigns and requests from few values, so that they often match. */
final class RandomMarket {
    private static final List<String> COUNTRIES = List.of("US", "usa", "GBR", "gb", "DEU");
    private static final List<String> DOMAINS = List.of("a.example", "A.Example", "b.example", "c.example", "com.app");
    private static final List<String> SEGMENTS = List.of("s1", "S1", "s2", "s3", "s4", "s5", "segment-with-long-id");
    private static final List<String> DEALS = List.of("d1", "D1", "d2");
    private static final List<String> CATEGORIES = List.of("IAB1", "IAB1-1", "IAB1-10", "IAB10", "IAB10-1", "IAB2");
    private static final List<String> MIME_TYPES = List.of("video/mp4", "VIDEO/MP4", "video/webm");
    private static final List<Integer> NUMBERS = List.of(1, 2, 3, 4);

    private final SplittableRandom random;
    private final int priceRange;
    private final int maxListSize;

    RandomMarket(SplittableRandom random) {
        this.random = random;
        priceRange = drawElement(List.of(1, 5, 1000));
        maxListSize = drawElement(List.of(0, 2, 2, 12));
    }

    Campaign drawCampaign() {
        long priceMicros = 1 + random.nextLong(priceRange);
        return new Campaign(
                "campaign",
                "advertiser",
                random.nextInt(10) == 0 ? Campaign.Status.PAUSED : Campaign.Status.ACTIVE,
                0,
                priceMicros,
                priceMicros + random.nextInt(priceRange + 1),
                drawTime(0),
                drawTime(5),
                new Targeting(
                        drawTargets(DEALS),
                        drawTargets(COUNTRIES),
                        drawTargets(DOMAINS),
                        drawTargets(NUMBERS),
                        drawTargets(SEGMENTS)),
                Stream.generate(this::drawCreative).limit(random.nextInt(1, 4)).toList());
    }

    private Instant drawTime(int minMillis) {
        return random.nextInt(4) == 0 ? Instant.ofEpochMilli(minMillis).plusNanos(500_000L * random.nextInt(10)) : null;
    }

    private Creative drawCreative() {
        return new Creative(
                "creative",
                drawElement(List.of(Creative.Format.BANNER, Creative.Format.VIDEO)),
                drawElement(NUMBERS),
                1,
                drawElement(NUMBERS),
                drawElement(MIME_TYPES),
                "",
                drawElement(DOMAINS),
                drawList(2, () -> drawElement(CATEGORIES)));
    }

    Request drawRequest() {
        var video = new Video(
                random.nextInt(3),
                random.nextInt(5),
                drawList(2, () -> drawElement(NUMBERS)),
                drawList(2, () -> drawElement(MIME_TYPES)));
        var impression = new Impression(
                drawFloorMicros(),
                drawList(4, () -> new Size(drawElement(NUMBERS), 1)),
                random.nextBoolean() ? video : null,
                random.nextInt(4) == 0,
                drawList(4, () -> new Deal(drawElement(DEALS), drawFloorMicros())));
        return new Request(
                random.nextInt(20) > 0,
                impression,
                drawList(2, () -> drawElement(DOMAINS)),
                random.nextInt(5) == 0 ? "" : drawElement(COUNTRIES),
                random.nextInt(5),
                drawList(5, () -> drawElement(SEGMENTS)),
                drawList(2, () -> drawElement(CATEGORIES)),
                drawList(1, () -> drawElement(DOMAINS)));
    }

    private long drawFloorMicros() {
        return random.nextInt(20) == 0 ? Long.MAX_VALUE : Math.max(0, random.nextInt(-priceRange, 2 * priceRange + 1));
    }

    private <T> List<T> drawTargets(List<T> values) {
        return drawList(maxListSize, () -> drawElement(values));
    }

    private <T> List<T> drawList(int maxSize, Supplier<T> supplier) {
        return Stream.generate(supplier).limit(random.nextInt(maxSize + 1)).toList();
    }

    <T> T drawElement(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
