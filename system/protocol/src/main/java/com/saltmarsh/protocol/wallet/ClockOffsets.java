package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.model.LedgerTime;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * How far the wall clocks of the replicas are ahead of the ledger {@code time}. Every result needs a majority of all members, because
 * the clock of one that does not answer can have any value. A minority of wrong clocks therefore decides nothing.
 *
 * @param peers by Raft address, the other members that have answered recently
 * @param memberCount 0 while it is unknown
 */
public record ClockOffsets(LedgerTime time, long ownMillis, Map<String, Range> peers, int memberCount) {
    /** Clocks agree if they differ by at most this, which bounds the error that one wrong clock can cause after an outage. */
    public static final long AGREEMENT_MILLIS = 100;

    /** The bounds of an offset, which differ by the round trip of its probe. */
    public record Range(long minMillis, long maxMillis) {}

    /** Returns the offset that a majority has reached. If every member answers, this is the median. */
    public OptionalLong findReachedOffset() {
        long[] offsets = sortOffsets(/* usesUpperBounds= */ false);
        return hasMajority() ? OptionalLong.of(offsets[offsets.length - getMajority()]) : OptionalLong.empty();
    }

    /** Returns the offset that a majority has not passed. If every member answers, this is the median. */
    public OptionalLong findUnpassedOffset() {
        return hasMajority()
                ? OptionalLong.of(sortOffsets(/* usesUpperBounds= */ true)[getMajority() - 1])
                : OptionalLong.empty();
    }

    /** Returns the lowest offset of a majority that agrees. Of several such majorities it takes the latest. */
    public OptionalLong findAgreedOffset() {
        long[] offsets = sortOffsets(/* usesUpperBounds= */ false);
        for (int index = offsets.length - getMajority(); hasMajority() && index >= 0; index--) {
            if (offsets[index + getMajority() - 1] - offsets[index] <= AGREEMENT_MILLIS) {
                return OptionalLong.of(offsets[index]);
            }
        }
        return OptionalLong.empty();
    }

    /** Returns the slew toward the median: positive if a majority is ahead, negative if one is behind, and otherwise 0. */
    long computeSlewMillis() {
        return Math.max(0, findReachedOffset().orElse(0))
                + Math.min(0, findUnpassedOffset().orElse(0));
    }

    private int getMajority() {
        return memberCount / 2 + 1;
    }

    private boolean hasMajority() {
        return memberCount > 0 && peers.size() + 1 >= getMajority();
    }

    private long[] sortOffsets(boolean usesUpperBounds) {
        return LongStream.concat(
                        LongStream.of(ownMillis),
                        peers.values().stream()
                                .mapToLong(range -> usesUpperBounds ? range.maxMillis() : range.minMillis()))
                .sorted()
                .toArray();
    }
}
