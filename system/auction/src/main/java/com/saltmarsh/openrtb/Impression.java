package com.saltmarsh.openrtb;

/** One {@code imp} of a request. Strings and lists are spans, as in {@link BidRequest}. */
public final class Impression {
    /** A floor that no price meets: it is in another currency than USD, or too large for 64 bits. */
    public static final long UNREACHABLE_FLOOR = Long.MAX_VALUE;

    /** The floors of an impression or of a deal, rounded up. Each may be {@link #UNREACHABLE_FLOOR}. */
    public static final class Floors {
        /** The elements of one {@code durfloors} entry are {@code mindur}, {@code maxdur} and the floor in micros. */
        public static final int ELEMENTS_PER_RANGE = 3;

        public static final long NANOS_PER_MICRO = 1000;

        public long floorMicros;

        /** {@code mincpmpersec}, which is rounded to micros only after its multiplication by a duration. */
        public long nanosPerSecond;

        public long durationRanges;

        public boolean dependsOnDuration() {
            return nanosPerSecond != 0 || durationRanges != Spans.EMPTY;
        }

        void clear() {
            floorMicros = nanosPerSecond = 0;
            durationRanges = Spans.EMPTY;
        }
    }

    /** The lists that {@code banner}, {@code video} and {@code native} have in common. */
    public abstract static sealed class Media permits Banner, Video, NativeRequest {
        public long mimeTypes;
        public long blockedAttributes;
        public long apiFrameworks;

        void clear() {
            mimeTypes = blockedAttributes = apiFrameworks = Spans.EMPTY;
        }
    }

    /** The {@code banner} object. It has no size if it is absent. */
    public static final class Banner extends Media {
        public int width;
        public int height;

        /** The list of {@code format} entries, each a result of {@link #packSize}. */
        public long formats;

        public long blockedTypes;

        public static long packSize(int width, int height) {
            return ((long) width << Integer.SIZE) | Integer.toUnsignedLong(height);
        }

        @Override
        void clear() {
            super.clear();
            width = height = 0;
            formats = blockedTypes = Spans.EMPTY;
        }
    }

    /** The {@code video} object. A limit that is not positive allows every value. */
    public static final class Video extends Media {
        public boolean isPresent;
        public boolean allowsSkipping;
        public int minDurationSeconds;
        public int maxDurationSeconds;
        public int minBitrateKbps;
        public int maxBitrateKbps;
        public int linearity;
        public int podDurationSeconds;
        public int maxPodAdCount;
        public long podId;

        // Lists of numbers.
        public long requiredDurationsSeconds;
        public long protocols;
        public long deprecatedProtocols;
        public long deliveryMethods;
        public long podDeduplicationSettings;

        public boolean isInDurationRange(int seconds) {
            return seconds >= minDurationSeconds && (maxDurationSeconds <= 0 || seconds <= maxDurationSeconds);
        }

        @Override
        void clear() {
            super.clear();
            isPresent = false;
            allowsSkipping = true;
            minDurationSeconds = maxDurationSeconds = minBitrateKbps = maxBitrateKbps = 0;
            linearity = podDurationSeconds = maxPodAdCount = 0;
            podId = requiredDurationsSeconds = protocols = deprecatedProtocols = Spans.EMPTY;
            deliveryMethods = podDeduplicationSettings = Spans.EMPTY;
        }
    }

    /** A deal with the floors that it states itself. */
    public static final class Deal {
        public final Floors floors = new Floors();
        public long id;
        public boolean isFixedPrice;
        public long allowedSeats;
        public long allowedAdvertisers;

        void clear() {
            floors.clear();
            isFixedPrice = false;
            id = allowedSeats = allowedAdvertisers = Spans.EMPTY;
        }
    }

    /** {@code bidfloor}, and the floors of the {@code video} object. */
    public final Floors floors = new Floors();

    public final Banner banner = new Banner();
    public final Video video = new Video();
    public final NativeRequest nativeRequest = new NativeRequest();
    public boolean isSecure;
    public boolean isPrivateAuction;

    /** Whether {@code qty.multiplier} is present and not 1. */
    public boolean hasMultiplier;

    /** Whether {@code ext.billing_id} lists several accounts, of which a bid must name one. */
    public boolean requiresBillingId;

    /** The list of {@code ext.excluded_creatives[].buyer_creative_id}. */
    public long excludedCreativeIds;

    /** A span of {@link BidRequest#getDeal}. */
    public long deals;

    long id;
    private final BidRequest request;

    Impression(BidRequest request) {
        this.request = request;
    }

    public String id() {
        return request.decodeString(id);
    }

    void clear() {
        floors.clear();
        banner.clear();
        video.clear();
        nativeRequest.clear();
        isSecure = isPrivateAuction = hasMultiplier = requiresBillingId = false;
        id = deals = excludedCreativeIds = Spans.EMPTY;
    }
}
