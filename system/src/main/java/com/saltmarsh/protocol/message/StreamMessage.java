package com.saltmarsh.protocol.message;

import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.Offer;
import com.saltmarsh.protocol.model.Outcome;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;
import java.util.List;

/** Messages between a bidder and its gateway. One connection carries exactly one stream. */
public sealed interface StreamMessage extends Message {
    /** The bidder's first message, which names a stream that the wallet has committed. */
    record StreamHello(long leaseId, long streamId) implements StreamMessage {}

    /**
     * Gateway to bidder: an unparsed request. The bidder answers each one, in order, with an {@link AuctionReply}.
     *
     * @param candidateLimit the most candidates that an unfunded offer may list
     */
    record AuctionRequest(int candidateLimit, byte[] body) implements StreamMessage, Writable {
        @Override
        public void write(WireWriter output) {
            output.writeInt(candidateLimit);
            output.writeBytes(body);
        }

        public static AuctionRequest read(WireReader input) {
            return new AuctionRequest(input.readInt(), input.readBytes());
        }
    }

    /** A bidder's answer to the oldest unanswered {@link AuctionRequest}. */
    sealed interface AuctionReply extends StreamMessage {}

    /**
     * One offer for each impression that matched.
     *
     * @param decidedSequence the bidder has the outcome of every offer below it
     */
    record Offers(String requestId, int tmaxMillis, List<Offer> offers, long decidedSequence)
            implements AuctionReply, Writable {
        @Override
        public void write(WireWriter output) {
            output.writeString(requestId);
            output.writeInt(tmaxMillis);
            output.writeList(offers, Offer::write);
            output.writeLong(decidedSequence);
        }

        public static Offers read(WireReader input) {
            return new Offers(input.readString(), input.readInt(), input.readList(Offer::read), input.readLong());
        }
    }

    /** No impression has a candidate. */
    record NoOffer(NoBidReason reason) implements AuctionReply {}

    /** The request is malformed. */
    record Rejection(String error) implements AuctionReply {}

    /**
     * Gateway to bidder, also as its heartbeat.
     *
     * @param sliceChanges added to the bidder's slices; negative for a recall
     * @param exhaustionChanges 1 for a campaign that became exhausted, 0 for one that has money again
     * @param releasedSequence the bidder may drop every offer below it
     * @param logPosition the synced position of the gateway's receipt log
     */
    record StreamUpdate(
            List<Outcome> outcomes,
            Amounts sliceChanges,
            Amounts exhaustionChanges,
            long releasedSequence,
            long logPosition)
            implements StreamMessage, Writable {
        @Override
        public void write(WireWriter output) {
            output.writeList(outcomes, Outcome::write);
            sliceChanges.write(output);
            exhaustionChanges.write(output);
            output.writeLong(releasedSequence);
            output.writeLong(logPosition);
        }

        public static StreamUpdate read(WireReader input) {
            return new StreamUpdate(
                    input.readList(Outcome::read),
                    Amounts.read(input),
                    Amounts.read(input),
                    input.readLong(),
                    input.readLong());
        }
    }

    /** Gateway to bidder: the bidder has the catalog and its slices, and now gets requests. */
    record StreamReady() implements StreamMessage {}

    /**
     * The bidder's heartbeat.
     *
     * @param leaving asks the gateway to finish the requests in flight and end the stream
     */
    record StreamHeartbeat(long decidedSequence, boolean leaving) implements StreamMessage {}
}
