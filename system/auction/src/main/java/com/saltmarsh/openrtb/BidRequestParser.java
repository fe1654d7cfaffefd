package com.saltmarsh.openrtb;

/**
 * Parses an OpenRTB 2.5 or 2.6 bid request in one pass without allocation. A field that does not affect the auction is
 * skipped whatever its type, but the whole body must be well-formed JSON. Not thread-safe.
 */
public final class BidRequestParser {
    public static final int MAX_IMPRESSIONS = 128;
    public static final int MAX_ID_LENGTH = 256;

    /** The limit on the segments and the deals of a request, and on the sizes and durations of an impression. */
    public static final int MAX_LIST_SIZE = 4096;

    /** The limit on the values of all lists together. Each is normalized and hashed while other requests wait. */
    public static final int MAX_ELEMENT_COUNT = 16_384;

    /** The limit on segments times impressions and deals, because the index is searched once for each pair. */
    public static final int MAX_SEGMENT_PAIRS = 65_536;

    /** The limit on one {@code durfloors} array, which is searched for each candidate. */
    public static final int MAX_DURATION_FLOORS = 64;

    /** The only status of Apple's App Tracking Transparency, {@code device.ext.atts}, that permits tracking. */
    private static final int TRACKING_AUTHORIZED = 3;

    private final JsonCursor json;
    private final InPlaceCursor repetitionScanner = new InPlaceCursor();
    private final BidRequest request = new BidRequest();
    private final ValueReader values;
    private final ImpressionReader impressionReader;
    private final RegulationsReader regulationsReader;

    public BidRequestParser() {
        this(new InPlaceCursor());
    }

    /** Creates a parser on another JSON implementation, for comparisons. */
    public BidRequestParser(JsonCursor json) {
        this.json = json;
        values = new ValueReader(json, request.elements);
        impressionReader = new ImpressionReader(values, request);
        regulationsReader = new RegulationsReader(values, request);
    }

    /** Parses a request. The result does not depend on {@code body}, and is valid until the next call. */
    public BidRequest parse(byte[] body, int offset, int length) throws InvalidRequestException {
        if (length >= 2 && body[offset] == 0x1F && body[offset + 1] == (byte) 0x8B) {
            throw new InvalidRequestException("", "", "body is gzip data, which needs Content-Encoding: gzip");
        }
        InvalidRequestException refusal = null;
        try {
            readDocument(body, offset, length);
            if (!json.hasRepeatedName()) {
                return request;
            }
        } catch (InvalidRequestException exception) {
            refusal = exception;
        }
        // Only the last value of a repeated name counts, even if an earlier one is invalid.
        byte[] lastValues = repetitionScanner.hideSupersededMembers(body, offset, length);
        if (lastValues == null) {
            throw refusal == null
                    ? new InvalidRequestException("", "", "malformed JSON: invalid UTF-8 in a name")
                    : refusal;
        }
        readDocument(lastValues, 0, length);
        return request;
    }

    /** Reads only {@link BidRequest#tmaxMillis}, which is much faster than {@link #parse}. Returns 0 if it is invalid. */
    public int findTmaxMillis(byte[] body) {
        try {
            json.openDocument(body, 0, body.length);
            json.enterObject();
            int tmaxMillis = 0;
            while (values.findField(Field.TMAX)) {
                tmaxMillis = readTmaxMillis();
            }
            return json.hasRepeatedName() ? parse(body, 0, body.length).tmaxMillis() : tmaxMillis;
        } catch (InvalidRequestException _) {
            return 0;
        }
    }

    private void readDocument(byte[] body, int offset, int length) throws InvalidRequestException {
        request.clear();
        values.resetLimits();
        json.openDocument(body, offset, length);
        readRequest();
        json.closeDocument();
        request.text = json.getText();
    }

    private void readRequest() throws InvalidRequestException {
        json.enterObject();
        for (Field field; (field = json.nextField()) != null; ) {
            switch (field) {
                case ID -> request.id = json.readString();
                case TMAX -> request.tmaxMillis = readTmaxMillis();
                case TEST -> request.test = values.readFlag();
                case CUR -> request.allowsUsd = allowsUsd(values.readStrings());
                case IMP -> impressionReader.readImpressions();
                case SITE -> readSite();
                case APP -> request.appBundle = values.readStringField(Field.BUNDLE);
                case DEVICE -> readDevice();
                case USER -> readUser();
                case REGS -> regulationsReader.readRegulations();
                case WSEAT -> request.allowedSeats = values.readStrings();
                case BSEAT -> request.blockedSeats = values.readBlockList();
                case WLANG -> request.allowedLanguages = values.readStrings();
                case WLANGB -> request.allowedLanguageTags = values.readStrings();
                case CATTAX -> request.categoryTaxonomy = values.readInt();
                case ACAT -> request.allowedCategories = values.readStrings();
                case BCAT -> request.blockedCategories = values.readBlockList();
                case BADV -> request.blockedAdvertisers = values.readBlockList();
                case BAPP -> request.blockedApps = values.readBlockList();
                case PRODFEED -> {
                    request.hasProductFeed = true;
                    json.skipValue();
                }
                default -> json.skipValue();
            }
        }
        values.checkId(request.id);
        if (request.impressions.isEmpty()) {
            throw json.createError("imp", "must have at least one impression");
        }
        int segmentCount = Spans.getLength(request.segments);
        int auctionCount = request.impressions.size() + request.deals.size();
        if (segmentCount * auctionCount > MAX_SEGMENT_PAIRS) {
            throw json.createError(
                    "user",
                    "segments=%d times imps and deals=%d exceeds the limit of %d"
                            .formatted(segmentCount, auctionCount, MAX_SEGMENT_PAIRS));
        }
    }

    /** Truncates a fraction, except that a timeout below 1 ms must not become 0, which means none. */
    private int readTmaxMillis() throws InvalidRequestException {
        long tmaxMicros = json.readDecimal() / JsonCursor.DECIMAL_THOUSANDTH;
        if (tmaxMicros < 0) {
            throw json.createValueError("must not be negative");
        }
        return tmaxMicros == 0 ? 0 : Math.clamp(tmaxMicros / 1000, 1, Integer.MAX_VALUE);
    }

    private boolean allowsUsd(long currencies) {
        for (int index = Spans.getStart(currencies); index < Spans.getEnd(currencies); index++) {
            if (values.isUsd(request.getElement(index))) {
                return true;
            }
        }
        return currencies == Spans.EMPTY;
    }

    private void readSite() throws InvalidRequestException {
        json.enterObject();
        for (Field field; (field = json.nextField()) != null; ) {
            switch (field) {
                case DOMAIN -> request.siteDomain = json.readString();
                case PAGE -> request.sitePage = values.readLenientString();
                default -> json.skipValue();
            }
        }
    }

    private void readDevice() throws InvalidRequestException {
        json.enterObject();
        for (Field field; (field = json.nextField()) != null; ) {
            switch (field) {
                case GEO -> request.country = values.readStringField(Field.COUNTRY);
                case DEVICETYPE -> request.deviceType = values.readEnumCode();
                case JS -> request.supportsScripts = values.readCapabilityFlag();
                case LMT, DNT -> request.allowsSegments &= !values.readLenientFlag();
                case EXT -> readDeviceExtension();
                default -> json.skipValue();
            }
        }
    }

    private void readDeviceExtension() throws InvalidRequestException {
        if (values.enterExtension()) {
            while (values.findField(Field.ATTS)) {
                request.allowsSegments &= values.readEnumCode() == TRACKING_AUTHORIZED;
            }
        }
    }

    /** Reads every {@code user.data[].segment[].id}. */
    private void readUser() throws InvalidRequestException {
        int start = request.elements.size();
        json.enterObject();
        while (values.findField(Field.DATA)) {
            json.enterArray();
            while (json.nextElement()) {
                json.enterObject();
                while (values.findField(Field.SEGMENT)) {
                    request.segments =
                            values.extendList(start, MAX_LIST_SIZE, reader -> reader.readStringField(Field.ID));
                }
            }
        }
    }
}
