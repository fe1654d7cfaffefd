package com.saltmarsh.campaign;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;

/**
 * The fields at the end of an encoded campaign. Each is a tag and a value, and is written only if it is set. A campaign
 * that sets none therefore keeps the bytes, and the export checksum, that it had before these fields existed.
 */
final class OptionalFields {
    /** The order is part of the stored format. */
    private enum Tag {
        NAME
    }

    private OptionalFields() {}

    static void writeFields(Campaign campaign, WireWriter writer) {
        if (!campaign.name().isEmpty()) {
            writer.writeEnum(Tag.NAME);
            writer.writeString(campaign.name());
        }
    }

    /** Returns {@code campaign} with the fields from the position of {@code reader} to its end. */
    static Campaign readFields(Campaign campaign, WireReader reader) {
        Campaign result = campaign;
        while (reader.hasRemaining()) {
            result = switch (reader.readEnum(Tag.values())) {
                case NAME -> result.withName(reader.readString());
            };
        }
        return result;
    }
}
