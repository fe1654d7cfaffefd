package com.saltmarsh.campaign;

import com.saltmarsh.wire.WireFormatException;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The binary form of a campaign. Equal campaigns have equal bytes. */
public final class CampaignCodec {
    private static final int VERSION = 1;

    private CampaignCodec() {}

    public static byte[] encode(Campaign campaign) {
        var writer = new WireWriter(512);
        writer.writeInt(VERSION);
        writer.writeString(campaign.id());
        writer.writeString(campaign.advertiserId());
        writer.writeEnum(campaign.status());
        writer.writeLong(campaign.budgetMicros());
        writer.writeLong(campaign.bidPriceMicros());
        writer.writeLong(campaign.maxBidPriceMicros());
        writeTime(campaign.startTime(), writer);
        writeTime(campaign.endTime(), writer);
        writeTargeting(campaign.targeting(), writer);
        writer.writeList(campaign.creatives(), CampaignCodec::writeCreative);
        return writer.toByteArray();
    }

    /** Decodes the result of {@link #encode}, and throws {@link WireFormatException} for malformed bytes. */
    public static Campaign decode(byte[] bytes) {
        var reader = new WireReader(bytes);
        int version = reader.readInt();
        if (version != VERSION) {
            throw new WireFormatException("campaign format version=%d must be %d".formatted(version, VERSION));
        }
        var campaign = new Campaign(
                reader.readString(),
                reader.readString(),
                reader.readEnum(Campaign.Status.values()),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                readTime(reader),
                readTime(reader),
                readTargeting(reader),
                reader.readList(CampaignCodec::readCreative));
        if (reader.hasRemaining()) {
            throw new WireFormatException(
                    "campaign ends at position=%d, before length=%d".formatted(reader.position(), bytes.length));
        }
        return campaign;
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

    private static void writeTargeting(Targeting targeting, WireWriter writer) {
        writeStrings(targeting.dealIds(), writer);
        writeStrings(targeting.countries(), writer);
        writeStrings(targeting.domains(), writer);
        writer.writeList(targeting.deviceTypes(), (deviceType, output) -> output.writeInt(deviceType));
        writeStrings(targeting.segments(), writer);
    }

    private static Targeting readTargeting(WireReader reader) {
        return new Targeting(
                readStrings(reader),
                readStrings(reader),
                readStrings(reader),
                reader.readList(WireReader::readInt),
                readStrings(reader));
    }

    private static void writeCreative(Creative creative, WireWriter writer) {
        writer.writeString(creative.id());
        writer.writeEnum(creative.format());
        writer.writeInt(creative.width());
        writer.writeInt(creative.height());
        writer.writeInt(creative.durationSeconds());
        writer.writeString(creative.mimeType());
        writer.writeString(creative.markup());
        writer.writeString(creative.advertiserDomain());
        writeStrings(creative.categories(), writer);
    }

    private static Creative readCreative(WireReader reader) {
        return new Creative(
                reader.readString(),
                reader.readEnum(Creative.Format.values()),
                reader.readInt(),
                reader.readInt(),
                reader.readInt(),
                reader.readString(),
                reader.readString(),
                reader.readString(),
                readStrings(reader));
    }

    private static void writeStrings(List<String> values, WireWriter writer) {
        writer.writeList(values, (value, output) -> output.writeString(value));
    }

    private static List<String> readStrings(WireReader reader) {
        return reader.readList(WireReader::readString);
    }
}
