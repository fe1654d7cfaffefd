package com.saltmarsh.campaign;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The form in which an {@link ExclusionList} shares the catalog with campaigns: a paused campaign without creatives,
 * whose only optional field is the list's {@link ExclusionSet}. A deleted list has none. So lists are versioned, replicated
 * and restored as campaigns are, and in one order with them. See journal/exclusions.md.
 */
public final class ListCodec {
    /** A control character, which no campaign's id has. */
    private static final String ENTRY_ID_PREFIX = "\0";

    private ListCodec() {}

    public static String toEntryId(String listId) {
        return ENTRY_ID_PREFIX + listId;
    }

    public static boolean isListEntryId(String entryId) {
        return entryId.startsWith(ENTRY_ID_PREFIX);
    }

    public static String toListId(String entryId) {
        return entryId.substring(ENTRY_ID_PREFIX.length());
    }

    /** {@code set} is null for a deleted list. */
    public static byte[] encodeSet(String listId, @Nullable ExclusionSet set) {
        byte[] header = encodeHeader(listId);
        var writer = new WireWriter();
        writer.writeRaw(header, 0, header.length);
        if (set != null) {
            OptionalFields.writeExclusionSet(set, writer);
        }
        return writer.toByteArray();
    }

    /** Returns null for a deleted list. A catalog delta may have omitted the targeting of {@code bytes}. */
    public static @Nullable ExclusionSet decodeSet(byte[] bytes) {
        var reader = new WireReader(bytes);
        CampaignCodec.skipHead(reader);
        // The targeting, the creatives and the seat.
        reader.skipString();
        reader.readCount();
        reader.skipString();
        return reader.hasRemaining() ? OptionalFields.readExclusionSet(reader) : null;
    }

    private static byte[] encodeHeader(String listId) {
        return CampaignCodec.encode(new Campaign(
                toEntryId(listId), "", Campaign.Status.PAUSED, 0, 1, 1, null, null, Targeting.ANY, List.of()));
    }
}
