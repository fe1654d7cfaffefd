package com.saltmarsh.protocol.message;

import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.Offer;
import com.saltmarsh.wire.WireFormatException;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;
import java.util.List;

/** A bidder's answer to one request, as an element of a {@link StreamMessage.ReplyBatch}. */
public sealed interface AuctionReply extends Writable {
    /** One offer for each impression that matched. */
    record Offers(String requestId, int tmaxMillis, List<Offer> offers) implements AuctionReply {
        private static final int TAG = 0;

        @Override
        public void write(WireWriter output) {
            output.writeInt(TAG);
            output.writeString(requestId);
            output.writeInt(tmaxMillis);
            output.writeList(offers, Offer::write);
        }
    }

    /** No impression has a candidate. */
    record NoOffer(NoBidReason reason) implements AuctionReply {
        private static final int TAG = 1;
        private static final NoBidReason[] REASONS = NoBidReason.values();

        @Override
        public void write(WireWriter output) {
            output.writeInt(TAG);
            output.writeEnum(reason);
        }
    }

    /** The request is malformed. */
    record Rejection(String error) implements AuctionReply {
        private static final int TAG = 2;

        @Override
        public void write(WireWriter output) {
            output.writeInt(TAG);
            output.writeString(error);
        }
    }

    static AuctionReply read(WireReader input) {
        int tag = input.readInt();
        return switch (tag) {
            case Offers.TAG -> new Offers(input.readString(), input.readInt(), input.readList(Offer::read));
            case NoOffer.TAG -> new NoOffer(input.readEnum(NoOffer.REASONS));
            case Rejection.TAG -> new Rejection(input.readString());
            default -> throw new WireFormatException("tag=%d is no kind of auction reply".formatted(tag));
        };
    }
}
