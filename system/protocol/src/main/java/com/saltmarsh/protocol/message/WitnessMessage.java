package com.saltmarsh.protocol.message;

import com.saltmarsh.protocol.message.BidderMessage.RecoveryReport;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;

/**
 * Messages to and from a witness: a bidder that copies the offers of another stream of its cell. The connection of its own stream
 * carries its messages from and to the gateway.
 */
public sealed interface WitnessMessage extends Message {
    /** Gateway to witness: the wallet has committed {@code streamId} with this witness. */
    record StartCopy(long streamId, int witnessIndex, String bidderAddress, long bidderIncarnation, boolean isEmbedded)
            implements WitnessMessage {}

    /** Gateway to bidder: only the witnesses whose index has a bit in {@code indexMask} get the stream's offers. */
    record ActiveWitnesses(long streamId, int indexMask) implements WitnessMessage {}

    /**
     * Gateway to bidder, while a witness is silent or late. The bidder forwards it to the stream's witnesses, which echo it,
     * and for a short time send each {@link CopyAck} to the bidder too.
     */
    record WitnessProbe(long streamId) implements WitnessMessage {}

    /** Bidder to gateway, for each probe: the connected witnesses whose echo of an earlier probe is not overdue. */
    record ReachableWitnesses(long streamId, int indexMask) implements WitnessMessage {}

    /** Gateway or wallet to witness: the stream's close, or the witness's report, is committed, so it may drop its copy. */
    record StopCopy(long streamId) implements WitnessMessage {}

    /**
     * Witness to bidder: asks for the offers from {@code nextSequence} on, and the outcomes from {@code decidedSequence} on.
     * Only {@code bidderIncarnation} answers, because the bidder's address can lead to another process.
     */
    record CopyRequest(long bidderIncarnation, long streamId, int witnessIndex, long nextSequence, long decidedSequence)
            implements WitnessMessage {}

    /**
     * Bidder to witness: the offers and outcomes that follow those which the witness has, or else {@code releasedSequence}.
     * A witness decodes them only for a report. The ranges of a received message are valid only while it is being handled.
     *
     * @param offers each {@link com.saltmarsh.protocol.model.RetainedOffer} up to {@code nextSequence}
     * @param outcomes each {@link com.saltmarsh.protocol.model.Outcome} up to {@code decidedSequence}
     * @param auctionMillis the ledger time of the bidder's latest offer; an idle witness's own is up to a heartbeat old
     */
    record OfferCopy(
            ByteRange offers,
            long nextSequence,
            ByteRange outcomes,
            long decidedSequence,
            long releasedSequence,
            long logPosition,
            long auctionMillis)
            implements WitnessMessage, Writable {
        /** Creates a message without offers and outcomes. */
        public static OfferCopy createRelease(long releasedSequence, long logPosition) {
            return new OfferCopy(
                    ByteRange.EMPTY,
                    releasedSequence,
                    ByteRange.EMPTY,
                    releasedSequence,
                    releasedSequence,
                    logPosition,
                    0);
        }

        @Override
        public void write(WireWriter output) {
            offers.write(output);
            output.writeLong(nextSequence);
            outcomes.write(output);
            output.writeLong(decidedSequence);
            output.writeLong(releasedSequence);
            output.writeLong(logPosition);
            output.writeLong(auctionMillis);
        }

        public static OfferCopy read(WireReader input) {
            return new OfferCopy(
                    ByteRange.read(input),
                    input.readLong(),
                    ByteRange.read(input),
                    input.readLong(),
                    input.readLong(),
                    input.readLong(),
                    input.readLong());
        }
    }

    /** Witness to gateway: it has every unreleased offer below {@code nextSequence}, and the outcomes below {@code decidedSequence}. */
    record CopyAck(long streamId, long nextSequence, long decidedSequence) implements WitnessMessage, Writable {
        @Override
        public void write(WireWriter output) {
            output.writeLong(streamId);
            output.writeLong(nextSequence);
            output.writeLong(decidedSequence);
        }

        public static CopyAck read(WireReader input) {
            return new CopyAck(input.readLong(), input.readLong(), input.readLong());
        }
    }

    /** Bidder to gateway: an acknowledgement for an embedded bidder, or of a probed witness, whose own link to the gateway may be losing packets. */
    record RelayedAck(int witnessIndex, CopyAck ack) implements WitnessMessage {}

    /** Wallet to witness: the lease is fenced, so the witness must stop acknowledging, and send a {@link WitnessReport}. */
    record WitnessRequest(long leaseId, long streamId, int firstIndex) implements WitnessMessage {}

    /** Witness to wallet. An offer below {@code decidedSequence} that the whole report lacks is void or released. */
    record WitnessReport(long decidedSequence, RecoveryReport offers) implements WitnessMessage {}
}
