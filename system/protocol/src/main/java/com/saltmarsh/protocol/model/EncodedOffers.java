package com.saltmarsh.protocol.model;

import com.saltmarsh.wire.WireWriter;
import java.util.List;

/**
 * The parts of offers and of their receipts that a worker can encode, in one array. The cell's thread only copies them
 * behind a sequence number and a time.
 */
public final class EncodedOffers {
    private static final int TYPICAL_OFFER_BYTES = 112;

    private final WireWriter bytes;

    public EncodedOffers(int expectedCount) {
        bytes = new WireWriter(expectedCount * TYPICAL_OFFER_BYTES);
    }

    /** Appends the bytes for {@link RetainedOffer#writeEncoded}, and returns their end. */
    public int addOffer(String requestId, String impressionId, Candidate winner) {
        new RetainedOffer(createOffer(0, impressionId, winner), requestId).writeWithoutSequence(bytes);
        return bytes.size();
    }

    /** Appends the bytes for {@link Receipt#writeEncoded}, and returns their end. */
    public int addReceiptIds(String requestId, String impressionId) {
        Receipt.writeIds(bytes, requestId, impressionId);
        return bytes.size();
    }

    /** Returns the offer that {@link #addOffer} encodes. The cell funds it, so it debits no slice of the bidder. */
    public static Offer createOffer(long sequence, String impressionId, Candidate winner) {
        return new Offer(sequence, impressionId, /* funded= */ false, 0, List.of(winner));
    }

    public ByteRange getRange(int startOffset, int endOffset) {
        return new ByteRange(bytes.array(), startOffset, endOffset - startOffset);
    }
}
