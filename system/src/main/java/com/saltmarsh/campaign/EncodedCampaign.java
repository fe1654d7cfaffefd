package com.saltmarsh.campaign;

import com.saltmarsh.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Function;

/**
 * A result of {@link CampaignCodec#encode}, split into its head (ids, status, prices and schedule) and its parts. A
 * marker can stand for an omitted part.
 */
public final class EncodedCampaign {
    /** Each part starts with a list's size. This one is above every limit, so {@link CampaignCodec} refuses it. */
    private static final ByteBuffer OMITTED = ByteBuffer.wrap(new byte[] {-1, -1, -1, 0x7F});

    private final byte[] bytes;
    private final int targetingOffset;
    private final int creativesOffset;

    public EncodedCampaign(byte[] bytes) {
        this.bytes = bytes;
        var reader = new WireReader(bytes);
        CampaignCodec.readCampaign(reader, null, null);
        targetingOffset = reader.position();
        if (ByteBuffer.wrap(bytes, targetingOffset, OMITTED.remaining()).equals(OMITTED)) {
            creativesOffset = targetingOffset + OMITTED.remaining();
        } else {
            CampaignCodec.skipTargeting(reader);
            creativesOffset = reader.position();
        }
    }

    public Set<CampaignPart> findOmittedParts() {
        var parts = EnumSet.allOf(CampaignPart.class);
        parts.removeIf(part -> !getPart(part).equals(OMITTED));
        return parts;
    }

    public Set<CampaignPart> findEqualParts(EncodedCampaign other) {
        var parts = EnumSet.allOf(CampaignPart.class);
        parts.removeIf(part -> !getPart(part).equals(other.getPart(part)));
        return parts;
    }

    /** Decodes all but {@code skippedParts}, which must include the omitted ones, and are empty in the result. */
    public Campaign decodeWithout(Set<CampaignPart> skippedParts) {
        return CampaignCodec.readCampaign(
                createReader(0),
                skippedParts.contains(CampaignPart.TARGETING) ? null : createReader(targetingOffset),
                skippedParts.contains(CampaignPart.CREATIVES) ? null : createReader(creativesOffset));
    }

    public byte[] omitParts(Set<CampaignPart> parts) {
        return joinParts(part -> parts.contains(part) ? OMITTED.duplicate() : getPart(part));
    }

    public byte[] replaceParts(Set<CampaignPart> parts, EncodedCampaign source) {
        return joinParts(part -> (parts.contains(part) ? source : this).getPart(part));
    }

    private byte[] joinParts(Function<CampaignPart, ByteBuffer> partSource) {
        ByteBuffer targeting = partSource.apply(CampaignPart.TARGETING);
        ByteBuffer creatives = partSource.apply(CampaignPart.CREATIVES);
        return ByteBuffer.allocate(targetingOffset + targeting.remaining() + creatives.remaining())
                .put(bytes, 0, targetingOffset)
                .put(targeting)
                .put(creatives)
                .array();
    }

    private ByteBuffer getPart(CampaignPart part) {
        return switch (part) {
            case TARGETING -> ByteBuffer.wrap(bytes, targetingOffset, creativesOffset - targetingOffset);
            case CREATIVES -> ByteBuffer.wrap(bytes, creativesOffset, bytes.length - creativesOffset);
        };
    }

    private WireReader createReader(int offset) {
        return new WireReader(bytes, offset, bytes.length - offset);
    }
}
