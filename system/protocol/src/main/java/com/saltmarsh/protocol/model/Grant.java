package com.saltmarsh.protocol.model;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;

/** An on-demand grant, which funds one offer: the named one, or another of its cell if that one does not use it. */
public record Grant(long streamId, long sequence, int campaignIndex, long priceMicros) implements Writable {
    /** Creates the report entry that releases an offer's grant, whatever the offer's outcome. */
    public static Grant createCancellation(long streamId, long sequence, int campaignIndex) {
        return new Grant(streamId, sequence, campaignIndex, 0);
    }

    public OfferId getOfferId() {
        return new OfferId(streamId, sequence);
    }

    public boolean isCancellation() {
        return priceMicros == 0;
    }

    @Override
    public void write(WireWriter output) {
        output.writeLong(streamId);
        output.writeLong(sequence);
        output.writeInt(campaignIndex);
        output.writeLong(priceMicros);
    }

    public static Grant read(WireReader input) {
        return new Grant(input.readLong(), input.readLong(), input.readInt(), input.readLong());
    }
}
