package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.LedgerClock;
import com.saltmarsh.protocol.model.LedgerTime;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica's {@link LedgerClock}, and is the only reader of wall clocks in the protocol. The leader steers its
 * clock toward the median of the members' wall clocks. A follower tracks the leader's clock, so that it continues that
 * time after an election. Confined to the replica's thread, except where stated.
 */
public final class Timekeeper {
    /** How long the first leader after an outage waits for a majority that agrees, such as a replica that starts late. */
    static final Duration AGREEMENT_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration SAMPLE_TTL = Duration.ofSeconds(2);

    /** The clock steps forward to a majority that agrees, unless a slew gains the difference within a second. */
    private static final long MIN_STEP_MILLIS = 100;

    private record Sample(long wallMillis, long requestNanos, long replyNanos) {}

    private final Clock localClock;
    private final LedgerClock ledgerClock;
    private final Map<String, Sample> samplesByAddress = new TreeMap<>();
    private List<String> memberAddresses = List.of();
    private int memberCount = 1;
    private long highestTerm;
    private volatile long leaderTerm;
    private volatile boolean isSynchronized;
    private Runnable synchronizationListener = () -> {};

    /**
     * When this process first had the readings of a majority; null until then. It outlasts a term, because cells ask another
     * replica to replace a leader that does not serve, sooner than {@link #AGREEMENT_TIMEOUT}.
     */
    private @Nullable Long firstMajorityNanos;

    private LedgerTime committedTime = LedgerTime.UNKNOWN;

    /** A probe that was sent earlier can have read a clock that the operator has set since. */
    private long minRequestNanos;

    Timekeeper(Clock localClock) {
        this.localClock = localClock;
        ledgerClock = new LedgerClock(localClock);
        minRequestNanos = localClock.getNanos();
    }

    /** Returns this replica's estimate. Until {@link #isSynchronized}, it is only a lower bound. Thread-safe. */
    public LedgerClock getLedgerClock() {
        return ledgerClock;
    }

    /** Returns whether this process knows the current ledger time. Thread-safe. */
    public boolean isSynchronized() {
        return isSynchronized;
    }

    /** Sets the action that runs when {@link #isSynchronized} becomes true. Call it before the replica starts. */
    public void setSynchronizationListener(Runnable listener) {
        synchronizationListener = listener;
    }

    private void markSynchronized() {
        if (!isSynchronized) {
            isSynchronized = true;
            synchronizationListener.run();
        }
    }

    /** Answers another replica's probe. Thread-safe. */
    public ClockReading readClock() {
        long term = leaderTerm;
        return new ClockReading(
                localClock.getEpochMillis(), isSynchronized ? ledgerClock.getTime() : LedgerTime.UNKNOWN, term);
    }

    /**
     * Sets the members of the Raft group, whose clocks alone count. A list without {@code ownAddress} is empty or outdated, or this
     * replica was removed, so it yields no majority. By default, this replica is the only member.
     */
    public void setMembers(List<String> memberAddresses, String ownAddress) {
        this.memberAddresses = memberAddresses;
        memberCount = memberAddresses.contains(ownAddress) ? memberAddresses.size() : 0;
    }

    /** Records the answer to a probe that was sent to another member at {@code requestNanos}. */
    public void onReading(String address, ClockReading reading, long requestNanos) {
        long nowNanos = localClock.getNanos();
        if (requestNanos - minRequestNanos < 0 || nowNanos - requestNanos > SAMPLE_TTL.toNanos()) {
            return;
        }
        samplesByAddress.put(address, new Sample(reading.wallMillis(), requestNanos, nowNanos));
        if (firstMajorityNanos == null && measureOffsets().findReachedOffset().isPresent()) {
            firstMajorityNanos = nowNanos;
        }
        boolean isFromLeader = leaderTerm == 0 && reading.leaderTerm() != 0 && reading.leaderTerm() >= highestTerm;
        highestTerm = Math.max(highestTerm, reading.leaderTerm());
        if (reading.ledgerTime().isKnown()
                && reading.ledgerTime().correctionCount() >= committedTime.correctionCount()
                && (isFromLeader || !isSynchronized)) {
            ledgerClock.synchronize(raiseToCommittedTime(reading.ledgerTime()), nowNanos - requestNanos);
            markSynchronized();
        }
    }

    /**
     * A deposed leader whose clock was stopped can report a time before the committed one. If this replica adopted it and then led,
     * cells would date receipts before the times until which they have reported.
     */
    private LedgerTime raiseToCommittedTime(LedgerTime time) {
        return time.correctionCount() == committedTime.correctionCount() && time.millis() < committedTime.millis()
                ? committedTime
                : time;
    }

    /** Keeps the estimate at or after the {@code committed} time of this replica's ledger. */
    void onCommittedTime(LedgerTime committed) {
        ledgerClock.advanceTo(committed);
        if (committed.correctionCount() > committedTime.correctionCount()) {
            samplesByAddress.clear();
            minRequestNanos = localClock.getNanos();
        }
        committedTime = committed;
    }

    void onLeaderStart(long term) {
        leaderTerm = term;
        highestTerm = Math.max(highestTerm, term);
    }

    void onLeaderStop() {
        leaderTerm = 0;
        ledgerClock.startSlew(0);
    }

    /** Steers the clock of a leader. Returns false while it does not know the time, and must not serve. */
    boolean steerClock() {
        ClockOffsets offsets = measureOffsets();
        LedgerTime time = offsets.time();
        OptionalLong step = offsets.findAgreedOffset();
        if (!isSynchronized) {
            if (step.isEmpty()
                    && firstMajorityNanos != null
                    && localClock.getNanos() - firstMajorityNanos >= AGREEMENT_TIMEOUT.toNanos()) {
                step = offsets.findReachedOffset();
            }
            if (step.isEmpty()) {
                return false;
            }
        } else if (step.orElse(0) < MIN_STEP_MILLIS) {
            ledgerClock.startSlew(offsets.computeSlewMillis());
            return true;
        }
        ledgerClock.advanceTo(new LedgerTime(time.correctionCount(), time.millis() + step.getAsLong()));
        markSynchronized();
        return true;
    }

    public ClockOffsets measureOffsets() {
        // In this order, a pause between the calls cannot make a clock seem later than it is, and cause a step past it.
        long wallMillis = localClock.getEpochMillis();
        long nowNanos = localClock.getNanos();
        LedgerTime time = ledgerClock.getTime();
        long nowMillis = time.millis();
        samplesByAddress.keySet().retainAll(memberAddresses);
        samplesByAddress.values().removeIf(sample -> nowNanos - sample.requestNanos() > SAMPLE_TTL.toNanos());
        Map<String, ClockOffsets.Range> peers = new TreeMap<>();
        samplesByAddress.forEach((address, sample) -> peers.put(
                address,
                new ClockOffsets.Range(
                        sample.wallMillis() + (nowNanos - sample.replyNanos()) / 1_000_000 - nowMillis,
                        sample.wallMillis() + (nowNanos - sample.requestNanos()) / 1_000_000 + 1 - nowMillis)));
        return new ClockOffsets(time, wallMillis - nowMillis, peers, memberCount);
    }
}
