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
    /** A length or count of 0. No targeting has that length, and every campaign has a creative. */
    private static final ByteBuffer OMITTED = ByteBuffer.allocate(1);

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
        return CampaignCodec.readCampaign(new WireReader(bytes), skippedParts);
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
}
