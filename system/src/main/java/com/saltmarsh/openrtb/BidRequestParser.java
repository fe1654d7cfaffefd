package com.saltmarsh.openrtb;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.saltmarsh.campaign.JsonErrors;
import com.saltmarsh.openrtb.Impression.Deal;
import com.saltmarsh.openrtb.Impression.Size;
import com.saltmarsh.openrtb.Impression.Video;
import java.io.IOException;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;

/**
 * Parses an OpenRTB 2.5 or 2.6 bid request in one streaming pass. A field that does not affect the auction is skipped
 * whatever its type, but the whole body must be well-formed JSON.
 */
public final class BidRequestParser {
    public static final int MAX_NESTING_DEPTH = 64;
    public static final int MAX_IMPRESSIONS = 128;
    public static final int MAX_ID_LENGTH = 256;

    /** The limit on the segments of a request, and on the deals, sizes and durations of an impression. */
    public static final int MAX_LIST_SIZE = 4096;

    private static final String USD = "USD";

    /** Shared, so that real requests find the table of field names for which the warm-up compiled the tokenizer. */
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(MAX_NESTING_DEPTH)
                    .build())
            .build();

    private record Device(String country, int type) {}

    /** Parses a request. The result holds no reference to {@code body}. */
    public BidRequest parse(byte[] body, int offset, int length) throws InvalidRequestException {
        if (length >= 2 && body[offset] == 0x1F && body[offset + 1] == (byte) 0x8B) {
            throw new InvalidRequestException("request: body is gzip data, which needs Content-Encoding: gzip");
        }
        try (JsonParser parser = FACTORY.createParser(body, offset, length)) {
            return readDocument(parser);
        } catch (IOException e) {
            throw new InvalidRequestException("request: malformed JSON: " + e.getMessage());
        }
    }

    private static BidRequest readDocument(JsonParser parser) throws IOException, InvalidRequestException {
        var json = new JsonCursor(parser);
        try {
            if (parser.nextToken() == null) {
                throw json.createError("", "body is empty");
            }
            BidRequest request = readRequest(json);
            if (parser.nextToken() != null) {
                throw json.createError("", "malformed JSON: data follows the request object");
            }
            return request;
        } catch (JsonProcessingException e) {
            throw json.createError("", "malformed JSON: " + JsonErrors.describeError(e));
        }
    }

    private static BidRequest readRequest(JsonCursor json) throws IOException, InvalidRequestException {
        String id = "";
        int tmaxMillis = 0;
        boolean test = false;
        boolean allowsUsd = true;
        var device = new Device("", 0);
        List<Impression> impressions = List.of();
        List<String> domains = new ArrayList<>(1);
        List<String> segments = new ArrayList<>();
        List<String> blockedCategories = List.of();
        List<String> blockedAdvertisers = List.of();
        json.requireObject();
        while (json.nextField()) {
            switch (json.getFieldName()) {
                case "id" -> id = json.readString();
                case "tmax" -> tmaxMillis = readTmaxMillis(json);
                case "test" -> test = json.readFlag();
                case "cur" -> allowsUsd = allowsUsd(readStrings(json));
                case "imp" -> impressions = readImpressions(json);
                case "site" -> addIfPresent(readStringField(json, "domain"), domains);
                case "app" -> addIfPresent(readStringField(json, "bundle"), domains);
                case "device" -> device = readDevice(json);
                case "user" -> readUser(json, segments);
                case "bcat" -> blockedCategories = readStrings(json);
                case "badv" -> blockedAdvertisers = readStrings(json);
                default -> json.skipValue();
            }
        }
        checkId(json, id);
        if (impressions.isEmpty()) {
            throw json.createError("imp", "must have at least one impression");
        }
        return new BidRequest(
                id,
                tmaxMillis,
                test,
                allowsUsd,
                impressions,
                domains,
                device.country(),
                device.type(),
                segments,
                blockedCategories,
                blockedAdvertisers);
    }

    /** Truncates a fraction, except that a timeout below 1 ms must not become 0, which means none. */
    private static int readTmaxMillis(JsonCursor json) throws IOException, InvalidRequestException {
        long tmaxMicros = json.readThousandths(RoundingMode.DOWN);
        if (tmaxMicros < 0) {
            throw json.createValueError("must not be negative");
        }
        return tmaxMicros == 0 ? 0 : Math.clamp(tmaxMicros / 1000, 1, Integer.MAX_VALUE);
    }

    private static List<Impression> readImpressions(JsonCursor json) throws IOException, InvalidRequestException {
        List<Impression> impressions = new ArrayList<>(1);
        json.requireArray();
        while (json.nextElement()) {
            checkCapacity(json, impressions, MAX_IMPRESSIONS);
            Impression impression = readImpression(json);
            for (Impression previous : impressions) {
                if (previous.id().equals(impression.id())) {
                    throw json.createError(
                            "id", "must be unique within the request, but repeats value=" + previous.id());
                }
            }
            impressions.add(impression);
        }
        return impressions;
    }

    private static Impression readImpression(JsonCursor json) throws IOException, InvalidRequestException {
        String id = "";
        long floorMicros = 0;
        String currency = USD;
        List<Size> bannerSizes = List.of();
        Video video = null;
        boolean privateAuction = false;
        List<Deal> deals = new ArrayList<>();
        json.requireObject();
        while (json.nextField()) {
            switch (json.getFieldName()) {
                case "id" -> id = json.readString();
                case "bidfloor" -> floorMicros = json.readThousandths(RoundingMode.CEILING);
                case "bidfloorcur" -> currency = json.readString();
                case "banner" -> bannerSizes = readBanner(json);
                case "video" -> video = readVideo(json);
                case "pmp" -> privateAuction = readMarketplace(json, deals);
                default -> json.skipValue();
            }
        }
        checkId(json, id);
        return new Impression(id, resolveFloor(floorMicros, currency), bannerSizes, video, privateAuction, deals);
    }

    private static List<Size> readBanner(JsonCursor json) throws IOException, InvalidRequestException {
        int width = 0;
        int height = 0;
        List<Size> sizes = new ArrayList<>();
        json.requireObject();
        while (json.nextField()) {
            switch (json.getFieldName()) {
                case "w" -> width = json.readInt();
                case "h" -> height = json.readInt();
                case "format" -> readList(json, sizes, BidRequestParser::readSize);
                default -> json.skipValue();
            }
        }
        if (width > 0 && height > 0) {
            sizes.add(new Size(width, height));
        }
        return sizes;
    }

    private static Size readSize(JsonCursor json) throws IOException, InvalidRequestException {
        int width = 0;
        int height = 0;
        json.requireObject();
        while (json.nextField()) {
            switch (json.getFieldName()) {
                case "w" -> width = json.readInt();
                case "h" -> height = json.readInt();
                default -> json.skipValue();
            }
        }
        return new Size(width, height);
    }

    private static Video readVideo(JsonCursor json) throws IOException, InvalidRequestException {
        int minDurationSeconds = 0;
        int maxDurationSeconds = 0;
        List<Integer> requiredDurationsSeconds = new ArrayList<>();
        List<String> mimeTypes = List.of();
        json.requireObject();
        while (json.nextField()) {
            switch (json.getFieldName()) {
                case "minduration" -> minDurationSeconds = json.readInt();
                case "maxduration" -> maxDurationSeconds = json.readInt();
                case "rqddurs" -> readList(json, requiredDurationsSeconds, JsonCursor::readInt);
                case "mimes" -> mimeTypes = readStrings(json);
                default -> json.skipValue();
            }
        }
        return new Video(minDurationSeconds, maxDurationSeconds, requiredDurationsSeconds, mimeTypes);
    }

    /** Appends {@code pmp.deals} to {@code deals}, and returns {@code pmp.private_auction}. */
    private static boolean readMarketplace(JsonCursor json, List<Deal> deals)
            throws IOException, InvalidRequestException {
        boolean privateAuction = false;
        json.requireObject();
        while (json.nextField()) {
            switch (json.getFieldName()) {
                case "private_auction" -> privateAuction = json.readFlag();
                case "deals" -> readList(json, deals, BidRequestParser::readDeal);
                default -> json.skipValue();
            }
        }
        return privateAuction;
    }

    private static Deal readDeal(JsonCursor json) throws IOException, InvalidRequestException {
        String id = "";
        long floorMicros = 0;
        String currency = USD;
        json.requireObject();
        while (json.nextField()) {
            switch (json.getFieldName()) {
                case "id" -> id = json.readString();
                case "bidfloor" -> floorMicros = json.readThousandths(RoundingMode.CEILING);
                case "bidfloorcur" -> currency = json.readString();
                default -> json.skipValue();
            }
        }
        return new Deal(id, resolveFloor(floorMicros, currency));
    }

    private static Device readDevice(JsonCursor json) throws IOException, InvalidRequestException {
        String country = "";
        int type = 0;
        json.requireObject();
        while (json.nextField()) {
            switch (json.getFieldName()) {
                case "geo" -> country = readStringField(json, "country");
                case "devicetype" -> type = json.readEnumCode();
                default -> json.skipValue();
            }
        }
        return new Device(country, type);
    }

    /** Appends every {@code user.data[].segment[].id} to {@code segments}. */
    private static void readUser(JsonCursor json, List<String> segments) throws IOException, InvalidRequestException {
        json.requireObject();
        while (findField(json, "data")) {
            json.requireArray();
            while (json.nextElement()) {
                json.requireObject();
                while (findField(json, "segment")) {
                    readList(json, segments, segment -> readStringField(segment, "id"));
                }
            }
        }
    }

    /** Reads one field of an object, and skips the others. */
    private static String readStringField(JsonCursor json, String name) throws IOException, InvalidRequestException {
        String value = "";
        json.requireObject();
        while (findField(json, name)) {
            value = json.readString();
        }
        return value;
    }

    private static boolean findField(JsonCursor json, String name) throws IOException {
        while (json.nextField()) {
            if (json.getFieldName().equals(name)) {
                return true;
            }
            json.skipValue();
        }
        return false;
    }

    /** Reads an array of strings, or a single string that stands for one. */
    private static List<String> readStrings(JsonCursor json) throws IOException, InvalidRequestException {
        List<String> values = new ArrayList<>();
        if (json.isArray()) {
            while (json.nextElement()) {
                addIfPresent(json.readString(), values);
            }
        } else {
            addIfPresent(json.readString(), values);
        }
        return values;
    }

    private static <T> void readList(JsonCursor json, List<T> elements, ElementReader<T> reader)
            throws IOException, InvalidRequestException {
        json.requireArray();
        while (json.nextElement()) {
            checkCapacity(json, elements, MAX_LIST_SIZE);
            elements.add(reader.readElement(json));
        }
    }

    private static void addIfPresent(String value, List<String> values) {
        if (!value.isEmpty()) {
            values.add(value);
        }
    }

    private static boolean allowsUsd(List<String> currencies) {
        for (String currency : currencies) {
            if (currency.equalsIgnoreCase(USD)) {
                return true;
            }
        }
        return currencies.isEmpty();
    }

    private static long resolveFloor(long floorMicros, String currency) {
        if (floorMicros <= 0) {
            return 0;
        }
        return currency.isEmpty() || currency.equalsIgnoreCase(USD) ? floorMicros : Impression.UNREACHABLE_FLOOR;
    }

    private static void checkId(JsonCursor json, String id) throws InvalidRequestException {
        if (id.isEmpty()) {
            throw json.createError("id", "is required");
        }
        if (id.length() > MAX_ID_LENGTH) {
            throw json.createError("id", "length=%d must be at most %d".formatted(id.length(), MAX_ID_LENGTH));
        }
    }

    private static void checkCapacity(JsonCursor json, List<?> elements, int maxSize) throws InvalidRequestException {
        if (elements.size() >= maxSize) {
            throw json.createError("", "exceeds the limit of %d elements".formatted(maxSize));
        }
    }

    private interface ElementReader<T> {
        T readElement(JsonCursor json) throws IOException, InvalidRequestException;
    }
}
