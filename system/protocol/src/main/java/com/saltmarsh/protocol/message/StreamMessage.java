package com.saltmarsh.protocol.message;

import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Outcome;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;
import java.util.List;

/** Messages between a bidder and its gateway. One connection carries a stream, and then its successors. */
public sealed interface StreamMessage extends Message {
    /** The bidder's first message, which names a stream that the wallet has committed. {@code pricerName} may be empty. */
    record StreamHello(long leaseId, long streamId, NodeInfo bidder, String pricerName) implements StreamMessage {}

    /**
     * Gateway to bidder: unparsed requests. The bidder applies {@code update}, and answers with one {@link ReplyBatch}.
     * A batch without requests and its reply are the heartbeats, and measure the round trip.
     *
     * @param candidateLimit the most candidates of a request's first unfunded offer; each later one may list one more
     * @param grantTimeoutNanos permits one grant batch with this timeout; 0 if the bidder must not ask the wallet
     * @param intervalNanos the time since the gateway sent the previous batch
     * @param timeMillis the gateway's ledger time, which decides whether a campaign has started or ended
     * @param usesPricer whether the bidder's pricer sets the prices
     */
    record AuctionBatch(
            StreamUpdate update,
            int candidateLimit,
            long grantTimeoutNanos,
            long intervalNanos,
            long timeMillis,
            boolean usesPricer,
            List<AuctionRequest> requests)
            implements StreamMessage, Writable {
        @Override
        public void write(WireWriter output) {
            update.write(output);
            output.writeInt(candidateLimit);
            output.writeLong(grantTimeoutNanos);
            output.writeLong(intervalNanos);
            output.writeLong(timeMillis);
            output.writeBoolean(usesPricer);
            output.writeList(requests, AuctionRequest::write);
        }

        public static AuctionBatch read(WireReader input) {
            return new AuctionBatch(
                    StreamUpdate.read(input),
                    input.readInt(),
                    input.readLong(),
                    input.readLong(),
                    input.readLong(),
                    input.readBoolean(),
                    input.readList(AuctionRequest::read));
        }
    }

    /**
     * The bidder's replies to the requests of the oldest unanswered {@link AuctionBatch}, in order.
     *
     * @param decidedSequence the bidder has the outcome of every offer below it
     * @param queueNanos how long the batch waited for the auctions of earlier ones
     * @param serviceNanos how long its own auctions took
     */
    record ReplyBatch(long decidedSequence, long queueNanos, long serviceNanos, List<AuctionReply> replies)
            implements StreamMessage, Writable {
        @Override
        public void write(WireWriter output) {
            output.writeLong(decidedSequence);
            output.writeLong(queueNanos);
            output.writeLong(serviceNanos);
            output.writeList(replies, AuctionReply::write);
        }

        public static ReplyBatch read(WireReader input) {
            return new ReplyBatch(
                    input.readLong(), input.readLong(), input.readLong(), input.readList(AuctionReply::read));
        }
    }

    /**
     * What has changed since the previous {@link AuctionBatch}.
     *
     * @param sliceChanges added to the bidder's slices; negative for a recall
     * @param exhaustionChanges the lowest price that neither the cell nor the wallet can pay; 0 if they can pay any
     * @param emptySliceChanges 1 for a campaign whose bid price the cell can no longer pay, 0 for one that it can again
     * @param releasedSequence the bidder may drop every offer below it
     * @param logPosition the synced position of the gateway's receipt log
     */
    record StreamUpdate(
            List<Outcome> outcomes,
            Amounts sliceChanges,
            Amounts exhaustionChanges,
            Amounts emptySliceChanges,
            long releasedSequence,
            long logPosition)
            implements Writable {
        @Override
        public void write(WireWriter output) {
            output.writeList(outcomes, Outcome::write);
            sliceChanges.write(output);
            exhaustionChanges.write(output);
            emptySliceChanges.write(output);
            output.writeLong(releasedSequence);
            output.writeLong(logPosition);
        }

        public static StreamUpdate read(WireReader input) {
            return new StreamUpdate(
                    input.readList(Outcome::read),
                    Amounts.read(input),
                    Amounts.read(input),
                    Amounts.read(input),
                    input.readLong(),
                    input.readLong());
        }
    }

    /** Gateway to bidder: the bidder has the catalog and its slices, and now gets requests. */
    record StreamReady() implements StreamMessage {}

    /** Gateway to bidder: whether it gets no requests for lack of copies. That holds for a new stream until this message. */
    record StreamBlocked(boolean isBlocked) implements StreamMessage {}

    /** Gateway to bidder: later offers belong to the committed successor {@code streamId}, which has other witnesses. */
    record StreamSwitch(long streamId) implements StreamMessage {}

    /** The answer to a {@link StreamSwitch}. A successor continues the sequence numbers of its predecessor. */
    record StreamSwitched(long streamId, long firstSequence) implements StreamMessage {}

    /** Asks the gateway to finish the requests in flight and end the stream. */
    record StreamLeave() implements StreamMessage {}
}
