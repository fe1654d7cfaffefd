package com.saltmarsh.protocol.model;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A funded bid that the gateway keeps while the other impressions of its request are auctioned again. */
public record StoredBid(String impressionId, Candidate candidate) implements Writable {
    public static @Nullable Candidate findCandidate(List<StoredBid> storedBids, String impressionId) {
        return storedBids.stream()
                .filter(bid -> bid.impressionId.equals(impressionId))
                .map(StoredBid::candidate)
                .findAny()
                .orElse(null);
    }

    @Override
    public void write(WireWriter output) {
        output.writeString(impressionId);
        candidate.write(output);
    }

    public static StoredBid read(WireReader input) {
        return new StoredBid(input.readString(), Candidate.read(input));
    }
}
