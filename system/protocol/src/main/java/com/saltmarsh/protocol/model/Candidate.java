package com.saltmarsh.protocol.model;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;

/**
 * A campaign that is eligible for an impression.
 *
 * @param revision the revision of the catalog entry that matched
 * @param dealId empty in an open auction
 */
public record Candidate(int campaignIndex, long revision, int creativeIndex, long priceMicros, String dealId)
        implements Writable {
    @Override
    public void write(WireWriter output) {
        output.writeInt(campaignIndex);
        output.writeLong(revision);
        output.writeInt(creativeIndex);
        output.writeLong(priceMicros);
        output.writeString(dealId);
    }

    public static Candidate read(WireReader input) {
        return new Candidate(input.readInt(), input.readLong(), input.readInt(), input.readLong(), input.readString());
    }
}
