package com.saltmarsh.raft;

import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import java.util.List;

/** A change of the members, which is valid only while the leader's status has {@code term} and {@code readChangeCount}. */
public record MemberChangeRequest(long term, long readChangeCount, List<String> added, List<String> removed) {
    static final Codec<MemberChangeRequest> CODEC = Codecs.deriveCodec(MemberChangeRequest.class);

    /** Returns whether this request adds replicas, and asks the same leader for the same change as {@code earlier}. */
    boolean repeatsAddition(MemberChangeRequest earlier) {
        return !added.isEmpty()
                && term == earlier.term
                && added.equals(earlier.added)
                && removed.equals(earlier.removed);
    }
}
