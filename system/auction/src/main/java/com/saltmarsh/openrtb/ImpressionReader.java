package com.saltmarsh.openrtb;

import static com.saltmarsh.openrtb.BidRequestParser.MAX_DURATION_FLOORS;
import static com.saltmarsh.openrtb.BidRequestParser.MAX_IMPRESSIONS;
import static com.saltmarsh.openrtb.BidRequestParser.MAX_LIST_SIZE;

import com.saltmarsh.openrtb.Impression.Banner;
import com.saltmarsh.openrtb.Impression.Deal;
import com.saltmarsh.openrtb.Impression.Floors;
import com.saltmarsh.openrtb.Impression.Media;
import com.saltmarsh.openrtb.Impression.Video;
import java.util.Arrays;

/** Reads the {@code imp} array of a request. */
final class ImpressionReader {
    private static final int FIXED_PRICE_AUCTION_TYPE = 3;

    private final JsonCursor json;
    private final ValueReader values;
    private final BidRequest request;
    private final NativeReader nativeReader = new NativeReader();

    ImpressionReader(ValueReader values, BidRequest request) {
        this.json = values.json;
        this.values = values;
        this.request = request;
    }

    void readImpressions() throws InvalidRequestException {
        request.impressions.clear();
        json.enterArray();
        while (json.nextElement()) {
            values.checkCapacity(request.impressions.size(), MAX_IMPRESSIONS);
            Impression impression = request.impressions.appendElement();
            readImpression(impression);
            values.checkId(impression.id);
            checkUniqueId(impression.id);
        }
    }

    private void checkUniqueId(long id) throws InvalidRequestException {
        byte[] text = json.getText();
        for (int index = 0; index < request.impressions.size() - 1; index++) {
            long other = request.impressions.get(index).id;
            if (Arrays.equals(
                    text, Spans.getStart(id), Spans.getEnd(id), text, Spans.getStart(other), Spans.getEnd(other))) {
                throw json.createError(
                        "id", "must be unique within the request, but repeats value=" + values.decodeString(id));
            }
        }
    }

    private void readImpression(Impression impression) throws InvalidRequestException {
        impression.clear();
        long currency = Spans.EMPTY;
        json.enterObject();
        for (Field field; (field = json.nextField()) != null; ) {
            switch (field) {
                case ID -> impression.id = json.readString();
                case BIDFLOOR -> impression.floors.floorMicros = values.readFloorMicros();
                case BIDFLOORCUR -> currency = json.readString();
                case SECURE -> impression.isSecure = values.readLenientFlag();
                case BANNER -> readBanner(impression.banner);
                case VIDEO -> readVideo(impression.video, impression.floors);
                case NATIVE -> readNative(impression.nativeRequest);
                case PMP -> readMarketplace(impression);
                case QTY -> readQuantity(impression);
                case EXT -> readExtension(impression);
                default -> json.skipValue();
            }
        }
        applyCurrency(currency, impression.floors);
    }

    private void readExtension(Impression impression) throws InvalidRequestException {
        if (!values.enterExtension()) {
            return;
        }
        for (Field field; (field = json.nextField()) != null; ) {
            switch (field) {
                case BILLING_ID -> impression.requiresBillingId = values.countElements() > 1;
                case EXCLUDED_CREATIVES ->
                    impression.excludedCreativeIds =
                            values.readList(MAX_LIST_SIZE, reader -> reader.readStringField(Field.BUYER_CREATIVE_ID));
                default -> json.skipValue();
            }
        }
    }

    private void readQuantity(Impression impression) throws InvalidRequestException {
        json.enterObject();
        while (values.findField(Field.MULTIPLIER)) {
            impression.hasMultiplier = json.tryReadDecimal() != JsonCursor.DECIMAL_ONE;
        }
    }

    private void readBanner(Banner banner) throws InvalidRequestException {
        banner.clear();
        json.enterObject();
        for (Field field; (field = json.nextField()) != null; ) {
            switch (field) {
                case W -> banner.width = values.readInt();
                case H -> banner.height = values.readInt();
                case FORMAT -> banner.formats = values.readList(MAX_LIST_SIZE, ImpressionReader::readSize);
                case BTYPE -> banner.blockedTypes = values.readInts();
                default -> readMediaField(field, banner);
            }
        }
    }

    private static long readSize(ValueReader values) throws InvalidRequestException {
        int width = 0;
        int height = 0;
        values.json.enterObject();
        for (Field field; (field = values.json.nextField()) != null; ) {
            switch (field) {
                case W -> width = values.readInt();
                case H -> height = values.readInt();
                default -> values.json.skipValue();
            }
        }
        return Banner.packSize(width, height);
    }

    private void readVideo(Video video, Floors floors) throws InvalidRequestException {
        video.clear();
        video.isPresent = true;
        json.enterObject();
        for (Field field; (field = json.nextField()) != null; ) {
            switch (field) {
                case MINDURATION -> video.minDurationSeconds = values.readMinimum();
                case MAXDURATION -> video.maxDurationSeconds = values.readMaximum();
                case RQDDURS ->
                    video.requiredDurationsSeconds = values.readList(MAX_LIST_SIZE, ValueReader::readExactInt);
                case MINBITRATE -> video.minBitrateKbps = values.readMinimum();
                case MAXBITRATE -> video.maxBitrateKbps = values.readMaximum();
                case LINEARITY -> video.linearity = values.readInt();
                case SKIP -> video.allowsSkipping = values.readFlag();
                case PROTOCOLS -> video.protocols = values.readEnumCodes();
                case PROTOCOL -> video.deprecatedProtocols = values.readEnumCodes();
                case DELIVERY -> video.deliveryMethods = values.readEnumCodes();
                case PODID -> video.podId = json.readString();
                case PODDUR -> video.podDurationSeconds = values.readMaximum();
                case MAXSEQ -> video.maxPodAdCount = values.readMaximum();
                case PODDEDUPE -> video.podDeduplicationSettings = values.readInts();
                case MINCPMPERSEC -> floors.nanosPerSecond = values.readFloorNanos();
                case DURFLOORS -> floors.durationRanges = readDurationRanges();
                default -> readMediaField(field, video);
            }
        }
    }

    private void readNative(NativeRequest target) throws InvalidRequestException {
        target.clear();
        if (!values.enterExtension()) {
            return;
        }
        for (Field field; (field = json.nextField()) != null; ) {
            if (field == Field.REQUEST) {
                nativeReader.readRequest(json, target);
            } else {
                readMediaField(field, target);
            }
        }
    }

    private void readMediaField(Field field, Media media) throws InvalidRequestException {
        switch (field) {
            case MIMES -> media.mimeTypes = values.readStrings();
            case BATTR -> media.blockedAttributes = values.readInts();
            case API -> media.apiFrameworks = values.readEnumCodes();
            default -> json.skipValue();
        }
    }

    private long readDurationRanges() throws InvalidRequestException {
        int start = request.elements.size();
        json.enterArray();
        for (int rangeCount = 0; json.nextElement(); rangeCount++) {
            values.checkCapacity(rangeCount, MAX_DURATION_FLOORS);
            appendDurationRange();
        }
        return Spans.createSpan(start, request.elements.size());
    }

    private void appendDurationRange() throws InvalidRequestException {
        int minSeconds = 0;
        int maxSeconds = 0;
        long floorMicros = 0;
        json.enterObject();
        for (Field field; (field = json.nextField()) != null; ) {
            switch (field) {
                case MINDUR -> minSeconds = values.readMinimum();
                case MAXDUR -> maxSeconds = values.readMaximum();
                case BIDFLOOR -> floorMicros = values.readFloorMicros();
                default -> json.skipValue();
            }
        }
        values.appendElement(minSeconds);
        values.appendElement(maxSeconds > 0 ? maxSeconds : Integer.MAX_VALUE);
        values.appendElement(floorMicros);
    }

    private void readMarketplace(Impression impression) throws InvalidRequestException {
        json.enterObject();
        for (Field field; (field = json.nextField()) != null; ) {
            switch (field) {
                case PRIVATE_AUCTION -> impression.isPrivateAuction = values.readFlag();
                case DEALS -> impression.deals = readDeals();
                default -> json.skipValue();
            }
        }
    }

    private long readDeals() throws InvalidRequestException {
        int start = request.deals.size();
        json.enterArray();
        while (json.nextElement()) {
            values.checkCapacity(request.deals.size(), MAX_LIST_SIZE);
            readDeal(request.deals.appendElement());
        }
        return Spans.createSpan(start, request.deals.size());
    }

    private void readDeal(Deal deal) throws InvalidRequestException {
        deal.clear();
        long currency = Spans.EMPTY;
        json.enterObject();
        for (Field field; (field = json.nextField()) != null; ) {
            switch (field) {
                case ID -> deal.id = json.readString();
                case AT -> deal.isFixedPrice = values.readInt() == FIXED_PRICE_AUCTION_TYPE;
                case WSEAT -> deal.allowedSeats = values.readStrings();
                case WADOMAIN -> deal.allowedAdvertisers = values.readStrings();
                case BIDFLOOR -> deal.floors.floorMicros = values.readFloorMicros();
                case BIDFLOORCUR -> currency = json.readString();
                case MINCPMPERSEC -> deal.floors.nanosPerSecond = values.readFloorNanos();
                case DURFLOORS -> deal.floors.durationRanges = readDurationRanges();
                default -> json.skipValue();
            }
        }
        applyCurrency(currency, deal.floors);
    }

    /** Makes every positive floor unreachable unless {@code currency} is USD, which is the default. */
    private void applyCurrency(long currency, Floors floors) {
        if (currency == Spans.EMPTY || values.isUsd(currency)) {
            return;
        }
        floors.floorMicros = convertForeignFloor(floors.floorMicros);
        floors.nanosPerSecond = convertForeignFloor(floors.nanosPerSecond);
        int end = Spans.getEnd(floors.durationRanges);
        for (int index = Spans.getStart(floors.durationRanges) + 2; index < end; index += Floors.ELEMENTS_PER_RANGE) {
            request.elements.set(index, convertForeignFloor(request.getElement(index)));
        }
    }

    private static long convertForeignFloor(long floor) {
        return floor == 0 ? 0 : Impression.UNREACHABLE_FLOOR;
    }
}
