package com.saltmarsh.campaign;

import com.saltmarsh.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;

/**
 * A result of {@link CampaignCodec#encode}, split into its head (ids, status, prices, times and pacing) and its parts. A
 * marker can stand for an omitted part.
 */
public final class EncodedCampaign {
    /** A length or count of 0. No targeting has that length, and every campaign has a creative. */
    private static final byte OMITTED = 0;

    private final byte[] bytes;
    private final int targetingOffset;
    private final int creativesOffset;

    public EncodedCampaign(byte[] bytes) {
        this.bytes = bytes;
        var reader = new WireReader(bytes);
        CampaignCodec.skipHead(reader);
        targetingOffset = reader.position();
        reader.skipString();
        creativesOffset = reader.position();
    }

    public Set<CampaignPart> findOmittedParts() {
        var parts = EnumSet.allOf(CampaignPart.class);
        parts.removeIf(part -> getLength(part) != 1 || bytes[getStart(part)] != OMITTED);
        return parts;
    }

    public Set<CampaignPart> findEqualParts(EncodedCampaign other) {
        var parts = EnumSet.allOf(CampaignPart.class);
        parts.removeIf(part -> !Arrays.equals(
                bytes, getStart(part), getEnd(part), other.bytes, other.getStart(part), other.getEnd(part)));
        return parts;
    }

    /** Decodes all but {@code skippedParts}, which must include the omitted ones, and are empty in the result. */
    public Campaign decodeWithout(Set<CampaignPart> skippedParts) {
        return CampaignCodec.readCampaign(new WireReader(bytes), skippedParts);
    }

    public byte[] omitPart(CampaignPart part) {
        return splicePart(part, new byte[] {OMITTED}, 0, 1);
    }

    public byte[] replacePart(CampaignPart part, EncodedCampaign source) {
        return splicePart(part, source.bytes, source.getStart(part), source.getLength(part));
    }

    private byte[] splicePart(CampaignPart part, byte[] source, int sourceOffset, int sourceLength) {
        return ByteBuffer.allocate(bytes.length - getLength(part) + sourceLength)
                .put(bytes, 0, getStart(part))
                .put(source, sourceOffset, sourceLength)
                .put(bytes, getEnd(part), bytes.length - getEnd(part))
                .array();
    }

    private int getStart(CampaignPart part) {
        return part == CampaignPart.TARGETING ? targetingOffset : creativesOffset;
    }

    private int getEnd(CampaignPart part) {
        return part == CampaignPart.TARGETING ? creativesOffset : bytes.length;
    }

    private int getLength(CampaignPart part) {
        return getEnd(part) - getStart(part);
    }
}
