package com.saltmarsh.protocol.message;

import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.Ranking;
import com.saltmarsh.protocol.model.StoredBid;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An unparsed request, as an element of a {@link StreamMessage.AuctionBatch}.
 *
 * @param body valid only while the message is being handled, because it is a range of the received frame
 * @param timeoutNanos the time from sending the batch until the gateway discards the request's offers
 * @param storedBids the impressions that an earlier auction of the request has filled, which get no offer
 * @param ranking what a worker has found for the embedded bidder; it is never encoded
 */
public record AuctionRequest(
        ByteRange body,
        long timeoutNanos,
        List<StoredBid> storedBids,
        @Nullable Ranking ranking) implements Writable {
    public AuctionRequest(ByteRange body, long timeoutNanos, List<StoredBid> storedBids) {
        this(body, timeoutNanos, storedBids, null);
    }

    @Override
    public void write(WireWriter output) {
        body.write(output);
        output.writeLong(timeoutNanos);
        output.writeList(storedBids, StoredBid::write);
    }

    public static AuctionRequest read(WireReader input) {
        return new AuctionRequest(ByteRange.read(input), input.readLong(), input.readList(StoredBid::read));
    }
}
