package com.saltmarsh.protocol.model;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;
import java.util.List;

/**
 * A bidder's proposal for one impression.
 *
 * @param sequence the offer's number in its stream, from 0
 * @param funded whether the bidder debited its own slice for the first candidate
 * @param requestedCount the number of leading candidates in the bidder's own grant request; 0 if it sent none
 * @param candidates the winner and then the runners-up
 */
public record Offer(long sequence, String impressionId, boolean funded, int requestedCount, List<Candidate> candidates)
        implements Writable {
    public Receipt createReceipt(long streamId, String requestId, int candidateIndex, long timeMillis) {
        Candidate candidate = candidates.get(candidateIndex);
        return new Receipt(
                streamId,
                sequence,
                candidate.campaignIndex(),
                candidate.priceMicros(),
                timeMillis,
                requestId,
                impressionId);
    }

    @Override
    public void write(WireWriter output) {
        output.writeLong(sequence);
        writeWithoutSequence(output);
    }

    void writeWithoutSequence(WireWriter output) {
        output.writeString(impressionId);
        output.writeBoolean(funded);
        output.writeInt(requestedCount);
        // The calls in writeList serve every type of list, so the compiler cannot inline them.
        output.writeInt(candidates.size());
        for (int index = 0; index < candidates.size(); index++) {
            candidates.get(index).write(output);
        }
    }

    public static Offer read(WireReader input) {
        return new Offer(
                input.readLong(),
                input.readString(),
                input.readBoolean(),
                input.readInt(),
                input.readList(Candidate::read));
    }
}
