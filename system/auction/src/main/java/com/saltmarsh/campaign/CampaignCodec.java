package com.saltmarsh.campaign;

import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import com.saltmarsh.wire.WireFormatException;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The binary form of a campaign. Equal campaigns have equal bytes. Version 1 lacks the targeting's length, the seat,
 * and each creative's metadata and markup facts. Version 2 lacks the last two facts, and derived some others differently.
 */
public final class CampaignCodec {
    private static final int FIRST_VERSION = 1;
    private static final int VERSION = 3;

    /** The budget and two prices. */
    private static final int HEAD_AMOUNT_COUNT = 3;

    /** Added to the status if a {@link Pacing} follows it. A campaign with the default keeps the bytes of earlier releases. */
    private static final int PACING_FLAG = 2;

    private static final Codec<Pacing> PACING_CODEC = Codecs.deriveCodec(Pacing.class);

    /** Stands for a set maximum that equals the price. No valid maximum has this value. */
    private static final long PRICE_AT_MAXIMUM = -1;

    /** Exclusions end the targeting, and only if there are any. */
    private static final Codec<Exclusions> EXCLUSIONS_CODEC = Codecs.deriveCodec(Exclusions.class);

    private CampaignCodec() {}

    public static byte[] encode(Campaign campaign) {
        return encode(campaign, VERSION);
    }

    /** Returns the form, without budget and markup, whose checksum is in the exports of release 0.2.0. Parses the markup. */
    public static byte[] convertToVersion2(Campaign campaign) {
        List<Creative> creatives = campaign.creatives().stream()
                .map(creative -> new Creative(
                        creative.id(),
                        creative.format(),
                        creative.width(),
                        creative.height(),
                        creative.durationSeconds(),
                        creative.mimeType(),
                        "",
                        creative.advertiserDomain(),
                        creative.categories(),
                        creative.metadata(),
                        Version2MarkupAnalyzer.analyzeMarkup(creative.format(), creative.markup()),
                        creative.noticeUrls(),
                        creative.nativeAd()))
                .toList();
        return encode(campaign.withBudgetMicros(0).withCreatives(creatives), 2);
    }

    private static byte[] encode(Campaign campaign, int version) {
        var writer = new WireWriter(512);
        writer.writeInt(version);
        writer.writeString(campaign.id());
        writer.writeString(campaign.advertiserId());
        boolean hasPacing = !campaign.pacing().equals(Pacing.DEFAULT);
        writer.writeInt(campaign.status().ordinal() + (hasPacing ? PACING_FLAG : 0));
        if (hasPacing) {
            PACING_CODEC.write(campaign.pacing(), writer);
        }
        writer.writeLong(campaign.budgetMicros());
        writer.writeLong(campaign.bidPriceMicros());
        writer.writeLong(campaign.isPriceAtMaximum() ? PRICE_AT_MAXIMUM : campaign.maxBidPriceMicros());
        writeTime(campaign.startTime(), writer);
        writeTime(campaign.endTime(), writer);
        writer.writeBytes(encodeTargeting(campaign.targeting()));
        writer.writeList(campaign.creatives(), (creative, output) -> writeCreative(creative, output, version));
        writer.writeString(campaign.seat());
        OptionalFields.writeFields(campaign, writer);
        return writer.toByteArray();
    }

    /** Decodes one field of the result of {@link #encode}, which is much faster than decoding all. */
    public static String decodeAdvertiserId(byte[] bytes) {
        var reader = new WireReader(bytes);
        reader.readInt();
        reader.skipString();
        return reader.readString();
    }

    /** Decodes the ids, status, amounts, times and pacing, in a time that does not depend on the campaign's size. */
    public static Campaign decodeHead(byte[] bytes) {
        return readCampaign(new WireReader(bytes), EnumSet.allOf(CampaignPart.class));
    }

    /** Decodes the result of {@link #encode}, and throws {@link WireFormatException} for malformed bytes. */
    public static Campaign decode(byte[] bytes) {
        return readCampaign(new WireReader(bytes), Set.of());
    }

    /** The {@code skippedParts} are empty in the result. */
    static Campaign readCampaign(WireReader reader, Set<CampaignPart> skippedParts) {
        boolean skipsCreatives = skippedParts.contains(CampaignPart.CREATIVES);
        int version = reader.readInt();
        if (version < FIRST_VERSION || version > VERSION) {
            throw new WireFormatException(
                    "campaign format version=%d must be between %d and %d".formatted(version, FIRST_VERSION, VERSION));
        }
        String id = reader.readString();
        String advertiserId = reader.readString();
        int statusCode = reader.readInt();
        Pacing pacing = readPacing(statusCode, reader);
        Campaign.Status status = Campaign.Status.values()[statusCode % PACING_FLAG];
        long budgetMicros = reader.readLong();
        long bidPriceMicros = reader.readLong();
        long maxBidPriceMicros = reader.readLong();
        var campaign = new Campaign(
                id,
                advertiserId,
                status,
                budgetMicros,
                bidPriceMicros,
                maxBidPriceMicros == PRICE_AT_MAXIMUM ? bidPriceMicros : maxBidPriceMicros,
                readTime(reader),
                readTime(reader),
                readTargeting(reader, version, skippedParts.contains(CampaignPart.TARGETING)),
                skipsCreatives ? List.of() : reader.readList(input -> readCreative(input, version)),
                skipsCreatives || version == FIRST_VERSION ? "" : reader.readString(),
                maxBidPriceMicros == PRICE_AT_MAXIMUM,
                "",
                pacing);
        return skipsCreatives ? campaign : OptionalFields.readFields(campaign, reader);
    }

    private static Pacing readPacing(int statusCode, WireReader reader) {
        if (statusCode < 0 || statusCode >= 2 * PACING_FLAG) {
            throw new WireFormatException(
                    "statusCode=%d must be from 0 to %d".formatted(statusCode, 2 * PACING_FLAG - 1));
        }
        return statusCode < PACING_FLAG ? Pacing.DEFAULT : PACING_CODEC.read(reader);
    }

    /** Moves {@code reader} to the targeting's length. */
    static void skipHead(WireReader reader) {
        reader.readInt();
        reader.skipString();
        reader.skipString();
        readPacing(reader.readInt(), reader);
        for (int index = 0; index < HEAD_AMOUNT_COUNT; index++) {
            reader.readLong();
        }
        readTime(reader);
        readTime(reader);
    }

    /** Returns whether {@code bytes} are the campaign {@code id} in a version that {@link #encode} no longer writes. */
    public static boolean isOutdated(byte[] bytes, String id) {
        if (bytes.length == 0 || bytes[0] < FIRST_VERSION || bytes[0] >= VERSION) {
            return false;
        }
        var writer = new WireWriter();
        writer.writeInt(bytes[0]);
        writer.writeString(id);
        byte[] prefix = writer.toByteArray();
        return Arrays.mismatch(prefix, bytes) == prefix.length;
    }

    private static void writeTime(@Nullable Instant time, WireWriter writer) {
        writer.writeBoolean(time != null);
        if (time != null) {
            writer.writeLong(time.getEpochSecond());
            writer.writeInt(time.getNano());
        }
    }

    private static @Nullable Instant readTime(WireReader reader) {
        if (!reader.readBoolean()) {
            return null;
        }
        long epochSecond = reader.readLong();
        try {
            return Instant.ofEpochSecond(epochSecond, reader.readInt());
        } catch (DateTimeException | ArithmeticException e) {
            throw new WireFormatException("epochSecond=%d is invalid: %s".formatted(epochSecond, e.getMessage()));
        }
    }

    private static byte[] encodeTargeting(Targeting targeting) {
        var writer = new WireWriter();
        writeStrings(targeting.dealIds(), writer);
        writeStrings(targeting.countries(), writer);
        writeStrings(targeting.domains(), writer);
        writeInts(targeting.deviceTypes(), writer);
        writeStrings(targeting.segments(), writer);
        if (!targeting.exclusions().isEmpty()) {
            EXCLUSIONS_CODEC.write(targeting.exclusions(), writer);
        }
        return writer.toByteArray();
    }

    private static Targeting readTargeting(WireReader reader, int version, boolean isSkipped) {
        if (isSkipped) {
            reader.skipString();
            return Targeting.ANY;
        }
        int byteCount = version > FIRST_VERSION ? reader.readCount() : 0;
        int endPosition = reader.position() + byteCount;
        return new Targeting(
                readStrings(reader),
                readStrings(reader),
                readStrings(reader),
                reader.readList(WireReader::readInt),
                readStrings(reader),
                reader.position() < endPosition ? EXCLUSIONS_CODEC.read(reader) : Exclusions.NONE);
    }

    /** Tells this from the result of {@link #encode}, without decoding it. */
    public static boolean hasExclusions(byte[] bytes) {
        var reader = new WireReader(bytes);
        skipHead(reader);
        int byteCount = reader.readCount();
        int endPosition = reader.position() + byteCount;
        // The deals, the countries and the domains, then the device types and the segments.
        skipStrings(reader);
        skipStrings(reader);
        skipStrings(reader);
        for (int count = reader.readCount(); count > 0; count--) {
            reader.readInt();
        }
        skipStrings(reader);
        return reader.position() < endPosition;
    }

    private static void skipStrings(WireReader reader) {
        for (int count = reader.readCount(); count > 0; count--) {
            reader.skipString();
        }
    }

    private static void writeCreative(Creative creative, WireWriter writer, int version) {
        writer.writeString(creative.id());
        writer.writeEnum(creative.format());
        writer.writeInt(creative.width());
        writer.writeInt(creative.height());
        writer.writeInt(creative.durationSeconds());
        writer.writeString(creative.mimeType());
        writer.writeString(creative.markup());
        writer.writeString(creative.advertiserDomain());
        writeStrings(creative.categories(), writer);
        writeMetadata(creative.metadata(), writer);
        writeFacts(creative.facts(), writer, version);
    }

    private static Creative readCreative(WireReader reader, int version) {
        return new Creative(
                reader.readString(),
                reader.readEnum(Creative.Format.values()),
                reader.readInt(),
                reader.readInt(),
                reader.readInt(),
                reader.readString(),
                reader.readString(),
                reader.readString(),
                readStrings(reader),
                version == FIRST_VERSION ? CreativeMetadata.NONE : readMetadata(reader),
                version == FIRST_VERSION ? MarkupFacts.NONE : readFacts(reader, version));
    }

    private static void writeMetadata(CreativeMetadata metadata, WireWriter writer) {
        writeInts(metadata.attributes(), writer);
        writer.writeString(metadata.language());
        writer.writeString(metadata.appBundle());
        writeStrings(metadata.mimeTypes(), writer);
        writeInts(metadata.apiFrameworks(), writer);
        writer.writeInt(metadata.categoryTaxonomy());
    }

    private static CreativeMetadata readMetadata(WireReader reader) {
        return new CreativeMetadata(
                reader.readList(WireReader::readInt),
                reader.readString(),
                reader.readString(),
                readStrings(reader),
                reader.readList(WireReader::readInt),
                reader.readInt());
    }

    private static void writeFacts(MarkupFacts facts, WireWriter writer, int version) {
        writer.writeBoolean(facts.hasInsecureResource());
        writer.writeBoolean(facts.hasScript());
        writer.writeBoolean(facts.hasIframe());
        writer.writeBoolean(facts.hasImage());
        writer.writeBoolean(facts.usesMraid());
        writer.writeInt(facts.vastProtocol());
        writer.writeBoolean(facts.hasLinear());
        writer.writeBoolean(facts.hasNonLinear());
        writer.writeBoolean(facts.isSkippable());
        writer.writeList(facts.mediaFiles(), (file, output) -> {
            output.writeString(file.mimeType());
            output.writeInt(file.minBitrateKbps());
            output.writeInt(file.maxBitrateKbps());
            output.writeString(file.apiFramework());
            output.writeEnum(file.delivery());
        });
        writer.writeList(facts.mediaUrlHashes(), (hash, output) -> output.writeFixedLong(hash));
        if (version >= 3) {
            writeStrings(facts.nonLinearApiFrameworks(), writer);
            writer.writeInt(facts.linearDurationMillis());
        }
    }

    private static MarkupFacts readFacts(WireReader reader, int version) {
        return new MarkupFacts(
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readInt(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readList(input -> new MarkupFacts.MediaFile(
                        input.readString(),
                        input.readInt(),
                        input.readInt(),
                        input.readString(),
                        input.readEnum(MarkupFacts.Delivery.values()))),
                reader.readList(WireReader::readFixedLong),
                version < 3 ? List.of() : readStrings(reader),
                version < 3 ? 0 : reader.readInt());
    }

    private static void writeInts(List<Integer> values, WireWriter writer) {
        writer.writeList(values, (value, output) -> output.writeInt(value));
    }

    private static void writeStrings(List<String> values, WireWriter writer) {
        writer.writeList(values, (value, output) -> output.writeString(value));
    }

    private static List<String> readStrings(WireReader reader) {
        return reader.readList(WireReader::readString);
    }
}
