package com.saltmarsh.protocol.model;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;

/** An offer and the id of its request, from which a bidder or a witness can create its receipt. */
public record RetainedOffer(Offer offer, String requestId) implements Writable {
    @Override
    public void write(WireWriter output) {
        output.writeLong(offer.sequence());
        writeWithoutSequence(output);
    }

    void writeWithoutSequence(WireWriter output) {
        offer.writeWithoutSequence(output);
        output.writeString(requestId);
    }

    /** Writes the same bytes as {@link #write}, from those of {@link EncodedOffers#addOffer}. */
    static void writeEncoded(WireWriter output, long sequence, ByteRange encodedOffer) {
        output.writeLong(sequence);
        output.writeRaw(encodedOffer.array(), encodedOffer.offset(), encodedOffer.length());
    }

    public static RetainedOffer read(WireReader input) {
        return new RetainedOffer(Offer.read(input), input.readString());
    }
}
