package com.saltmarsh.campaign;

import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import com.saltmarsh.wire.WireFormatException;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The fields at the end of an encoded campaign. Each is a tag and a value, and is written only if it is set. A campaign
 * that sets none therefore keeps the bytes, and the export checksum, that it had before these fields existed.
 */
final class OptionalFields {
    /** The order is part of the stored format. */
    private enum Tag {
        NAME,
        /** A creative's index, and its value. */
        NOTICE_URLS,
        /** See {@link ListCodec}. */
        EXCLUSION_SET,
        /** A creative's index, and its value. */
        NATIVE_AD
    }

    private static final Codec<NoticeUrls> NOTICE_URLS_CODEC = Codecs.deriveCodec(NoticeUrls.class);

    private static final Codec<NativeAd> NATIVE_AD_CODEC = Codecs.deriveCodec(NativeAd.class);

    private OptionalFields() {}

    static void writeFields(Campaign campaign, WireWriter writer) {
        if (!campaign.name().isEmpty()) {
            writer.writeEnum(Tag.NAME);
            writer.writeString(campaign.name());
        }
        for (int index = 0; index < campaign.creatives().size(); index++) {
            Creative creative = campaign.creatives().get(index);
            if (!creative.noticeUrls().equals(NoticeUrls.NONE)) {
                writer.writeEnum(Tag.NOTICE_URLS);
                writer.writeInt(index);
                NOTICE_URLS_CODEC.write(creative.noticeUrls(), writer);
            }
            if (!creative.nativeAd().equals(NativeAd.NONE)) {
                writer.writeEnum(Tag.NATIVE_AD);
                writer.writeInt(index);
                NATIVE_AD_CODEC.write(creative.nativeAd(), writer);
            }
        }
    }

    /** Returns {@code campaign} with the fields from the position of {@code reader} to its end. */
    static Campaign readFields(Campaign campaign, WireReader reader) {
        Campaign result = campaign;
        while (reader.hasRemaining()) {
            result = switch (reader.readEnum(Tag.values())) {
                case NAME -> result.withName(reader.readString());
                case EXCLUSION_SET -> {
                    var _ = ExclusionSet.read(reader);
                    yield result;
                }
                case NATIVE_AD ->
                    editCreative(
                            result, reader.readInt(), creative -> creative.withNativeAd(NATIVE_AD_CODEC.read(reader)));
                case NOTICE_URLS ->
                    editCreative(
                            result,
                            reader.readInt(),
                            creative -> creative.withNoticeUrls(NOTICE_URLS_CODEC.read(reader)));
            };
        }
        return result;
    }

    static void writeExclusionSet(ExclusionSet set, WireWriter writer) {
        writer.writeEnum(Tag.EXCLUSION_SET);
        set.write(writer);
    }

    static ExclusionSet readExclusionSet(WireReader reader) {
        reader.readEnum(Tag.values());
        return ExclusionSet.read(reader);
    }

    private static Campaign editCreative(Campaign campaign, int index, UnaryOperator<Creative> edit) {
        List<Creative> creatives = new ArrayList<>(campaign.creatives());
        if (index < 0 || index >= creatives.size()) {
            throw new WireFormatException("creativeIndex=%d must be below size=%d".formatted(index, creatives.size()));
        }
        creatives.set(index, edit.apply(creatives.get(index)));
        return campaign.withCreatives(List.copyOf(creatives));
    }
}
