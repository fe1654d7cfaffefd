package com.saltmarsh.protocol.model;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignCodec;
import com.saltmarsh.campaign.CampaignPart;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.EncodedCampaign;
import com.saltmarsh.campaign.ExclusionList;
import com.saltmarsh.campaign.ExclusionSet;
import com.saltmarsh.campaign.ListCodec;
import com.saltmarsh.wire.WireFormatException;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A campaign without its budget, in the form that nodes store and forward.
 *
 * @param activeUntilMillis the time after which the campaign cannot bid; 0 while it is paused
 * @param matchingBytes the encoded campaign, with no budget and no markup; in a catalog delta, possibly without some parts
 * @param markupBytes the markup of each creative; empty on a bidder
 */
public record CampaignDefinition(
        String id,
        long bidPriceMicros,
        long maxPriceMicros,
        long activeUntilMillis,
        byte[] matchingBytes,
        byte[] markupBytes)
        implements Pricing {

    /**
     * Upgrades a definition that an earlier release stored, from whichever log, snapshot or backup it is read. Two
     * definitions are equal afterwards exactly if they were before, so an old log replays to the same versions.
     */
    public CampaignDefinition {
        if (CampaignCodec.isOutdated(matchingBytes, id)) {
            matchingBytes = encodeMatchingBytes(
                    mapCreatives(decodeCampaign(matchingBytes, markupBytes), Creative::deriveFacts));
        }
    }

    public static CampaignDefinition of(Campaign campaign) {
        var markup = new WireWriter();
        campaign.creatives().forEach(creative -> markup.writeString(creative.markup()));
        Instant endTime = campaign.endTime();
        long endMillis = endTime == null ? Long.MAX_VALUE : endTime.toEpochMilli();
        return new CampaignDefinition(
                campaign.id(),
                campaign.bidPriceMicros(),
                campaign.maxBidPriceMicros(),
                campaign.status() == Campaign.Status.PAUSED ? 0 : endMillis,
                encodeMatchingBytes(campaign),
                markup.toByteArray());
    }

    /** The values take the role of markup, which bidders do not get. */
    public static CampaignDefinition ofList(ExclusionList list) {
        var values = new WireWriter();
        values.writeList(list.values(), (value, output) -> output.writeString(value));
        byte[] setBytes = ListCodec.encodeSet(list.id(), ExclusionSet.of(list.type(), list.values()));
        return new CampaignDefinition(ListCodec.toEntryId(list.id()), 1, 1, 0, setBytes, values.toByteArray());
    }

    public static CampaignDefinition ofDeletedList(String listId) {
        return new CampaignDefinition(
                ListCodec.toEntryId(listId), 1, 1, 0, ListCodec.encodeSet(listId, null), new byte[0]);
    }

    /** Returns whether this is a shared list, or a deleted one, instead of a campaign. See {@link ListCodec}. */
    public boolean isList() {
        return ListCodec.isListEntryId(id);
    }

    /** Bidders lack the values, so they cannot call this. */
    public boolean isDeletedList() {
        return isList() && markupBytes.length == 0;
    }

    /** Returns null for a deleted list. */
    public @Nullable ExclusionList toList() {
        ExclusionSet set = ListCodec.decodeSet(matchingBytes);
        return set == null
                ? null
                : new ExclusionList(
                        ListCodec.toListId(id),
                        set.getType(),
                        new WireReader(markupBytes).readList(WireReader::readString));
    }

    /** Returns whether a change to this definition may add an exclusion. An unreadable campaign does not bid. */
    public boolean hasExclusions() {
        try {
            return isList() || CampaignCodec.hasExclusions(matchingBytes);
        } catch (WireFormatException _) {
            return false;
        }
    }

    public boolean usesList(String listId) {
        return !isList()
                && hasExclusions()
                && CampaignCodec.decode(matchingBytes)
                        .targeting()
                        .exclusions()
                        .listIds()
                        .contains(listId);
    }

    /** Returns whether the campaign is even or has a daily budget. An unreadable campaign does not bid. */
    public boolean isPaced() {
        try {
            return !isList() && CampaignCodec.decodeHead(matchingBytes).pacing().isLimited();
        } catch (WireFormatException _) {
            return false;
        }
    }

    /** Decodes the whole campaign, markup included. */
    public Campaign toCampaign(long budgetMicros) {
        return decodeCampaign(matchingBytes, markupBytes).withBudgetMicros(budgetMicros);
    }

    /** Decodes what a bid with one creative shows: no budget, no targeting, and no markup of the other creatives. */
    public Campaign decodeForResponse(int creativeIndex) {
        Campaign campaign = new EncodedCampaign(matchingBytes).decodeWithout(Set.of(CampaignPart.TARGETING));
        var markup = new WireReader(markupBytes);
        for (int index = 0; index < creativeIndex; index++) {
            markup.skipString();
        }
        List<Creative> creatives = new ArrayList<>(campaign.creatives());
        creatives.set(creativeIndex, creatives.get(creativeIndex).withStoredMarkup(markup.readString()));
        return campaign.withCreatives(List.copyOf(creatives));
    }

    public CampaignDefinition withoutMarkup() {
        return withBytes(matchingBytes, new byte[0]);
    }

    public CampaignDefinition withoutParts(Set<CampaignPart> parts) {
        byte[] bytes = matchingBytes;
        for (CampaignPart part : parts) {
            bytes = new EncodedCampaign(bytes).omitPart(part);
        }
        return withBytes(bytes, parts.contains(CampaignPart.CREATIVES) ? new byte[0] : markupBytes);
    }

    /** Fills the omitted {@code parts}. */
    public CampaignDefinition withPartsOf(CampaignDefinition source, Set<CampaignPart> parts) {
        byte[] bytes = matchingBytes;
        for (CampaignPart part : List.copyOf(parts).reversed()) {
            bytes = new EncodedCampaign(bytes).replacePart(part, new EncodedCampaign(source.matchingBytes));
        }
        return withBytes(bytes, parts.contains(CampaignPart.CREATIVES) ? source.markupBytes : markupBytes);
    }

    public Set<CampaignPart> findOmittedParts() {
        return new EncodedCampaign(matchingBytes).findOmittedParts();
    }

    public Set<CampaignPart> findEqualParts(CampaignDefinition other) {
        Set<CampaignPart> parts =
                new EncodedCampaign(matchingBytes).findEqualParts(new EncodedCampaign(other.matchingBytes));
        if (!Arrays.equals(markupBytes, other.markupBytes)) {
            parts.remove(CampaignPart.CREATIVES);
        }
        return parts;
    }

    public int getByteCount() {
        return matchingBytes.length + markupBytes.length;
    }

    public boolean hasSameContent(CampaignDefinition other) {
        return Arrays.equals(matchingBytes, other.matchingBytes) && Arrays.equals(markupBytes, other.markupBytes);
    }

    private CampaignDefinition withBytes(byte[] newMatchingBytes, byte[] newMarkupBytes) {
        return new CampaignDefinition(
                id, bidPriceMicros, maxPriceMicros, activeUntilMillis, newMatchingBytes, newMarkupBytes);
    }

    private static byte[] encodeMatchingBytes(Campaign campaign) {
        return CampaignCodec.encode(
                mapCreatives(campaign.withBudgetMicros(0), creative -> creative.withStoredMarkup("")));
    }

    private static Campaign decodeCampaign(byte[] matchingBytes, byte[] markupBytes) {
        var markup = new WireReader(markupBytes);
        return mapCreatives(
                CampaignCodec.decode(matchingBytes), creative -> creative.withStoredMarkup(markup.readString()));
    }

    private static Campaign mapCreatives(Campaign campaign, UnaryOperator<Creative> mapper) {
        List<Creative> creatives = new ArrayList<>(campaign.creatives());
        creatives.replaceAll(mapper);
        return campaign.withCreatives(List.copyOf(creatives));
    }
}
