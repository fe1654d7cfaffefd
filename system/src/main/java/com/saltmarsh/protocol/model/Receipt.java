package com.saltmarsh.protocol.model;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;
import java.util.function.Predicate;

/** The record of one funded offer. {@code streamId} and {@code sequence} identify it across nodes and restarts. */
public record Receipt(
        long streamId,
        long sequence,
        int campaignIndex,
        long priceMicros,
        long timeMillis,
        String requestId,
        String impressionId)
        implements Writable {
    public String formatBidId() {
        return streamId + "-" + sequence;
    }

    @Override
    public void write(WireWriter output) {
        output.writeLong(streamId);
        output.writeLong(sequence);
        output.writeInt(campaignIndex);
        output.writeLong(priceMicros);
        output.writeLong(timeMillis);
        output.writeString(requestId);
        output.writeString(impressionId);
    }

    public static Receipt read(WireReader input) {
        return read(input, _ -> true);
    }

    /** Leaves the request and impression ids empty, which is faster, unless {@code needsIds} accepts that result. */
    public static Receipt read(WireReader input, Predicate<Receipt> needsIds) {
        var receipt = new Receipt(
                input.readLong(), input.readLong(), input.readInt(), input.readLong(), input.readLong(), "", "");
        if (needsIds.test(receipt)) {
            return receipt.withIds(input.readString(), input.readString());
        }
        input.skipString();
        input.skipString();
        return receipt;
    }

    private Receipt withIds(String newRequestId, String newImpressionId) {
        return new Receipt(streamId, sequence, campaignIndex, priceMicros, timeMillis, newRequestId, newImpressionId);
    }
}
