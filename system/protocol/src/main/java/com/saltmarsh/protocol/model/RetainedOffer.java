package com.saltmarsh.protocol.model;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;

/** An offer and the id of its request, from which a bidder or a witness can create its receipt. */
public record RetainedOffer(Offer offer, String requestId) implements Writable {
    @Override
    public void write(WireWriter output) {
        offer.write(output);
        output.writeString(requestId);
    }

    public static RetainedOffer read(WireReader input) {
        return new RetainedOffer(Offer.read(input), input.readString());
    }
}
