package com.saltmarsh.protocol.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.model.LedgerTime;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimekeeperTest implements Clock {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final long HOUR_MILLIS = 3_600_000;

    private long nanos;
    private long ownOffsetMillis;
    private final Timekeeper timekeeper = new Timekeeper(this);

    @Override
    public long getNanos() {
        return nanos;
    }

    @Override
    public long getEpochMillis() {
        return getTrueMillis() + ownOffsetMillis;
    }

    @ParameterizedTest
    @CsvSource({"3600000, 0", "-3600000, 0", "0, 3600000", "0, -3600000"})
    void ignoresOneWrongClockOfThree(long ownMillis, long peerMillis) {
        startLeading(3);
        ownOffsetMillis = ownMillis;

        runLeader(Duration.ofSeconds(10), 0, peerMillis);

        assertThat(getErrorMillis()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"3600000, 0", "-3600000, 0", "0, 3600000", "0, -3600000"})
    void keepsItsTimeWhileTwoLiveReplicasDisagree(long ownMillis, long peerMillis) {
        startLeading(3);
        runLeader(Duration.ofSeconds(3), 0);
        ownOffsetMillis = ownMillis;

        runLeader(Duration.ofSeconds(10), peerMillis);

        assertThat(getErrorMillis()).isZero();
    }

    @Test
    void stepsForwardToAMajorityThatAgrees() {
        startLeading(3);

        runLeader(Duration.ofMillis(10), HOUR_MILLIS, HOUR_MILLIS + 50);

        assertThat(getErrorMillis()).isEqualTo(HOUR_MILLIS);
    }

    @ParameterizedTest
    @CsvSource({"3600000, 7200000, 1000", "-3600000, -3600000, -1000", "-300, -300, -299"})
    void otherwiseSlewsTowardTheMedianByATenth(long firstMillis, long secondMillis, long expectedMillis) {
        startLeading(3);

        runLeader(Duration.ofSeconds(10), firstMillis, secondMillis);

        assertThat(getErrorMillis()).isBetween(expectedMillis - 2, expectedMillis + 2);
    }

    @Test
    void followsItsOwnClockAsTheOnlyMember() {
        startLeading(1);
        ownOffsetMillis = HOUR_MILLIS;
        runLeader(Duration.ofMillis(10));
        assertThat(getErrorMillis()).isEqualTo(HOUR_MILLIS);

        ownOffsetMillis = 0;
        runLeader(Duration.ofSeconds(1));
        assertThat(getErrorMillis()).isBetween(HOUR_MILLIS - 101, HOUR_MILLIS - 98);
    }

    @ParameterizedTest
    @ValueSource(longs = {-60_000, 60_000})
    void waitsAfterAnOutageForAMajorityThatAgrees(long peerMillis) {
        timekeeper.onCommittedTime(new LedgerTime(0, START_MILLIS - HOUR_MILLIS));
        setMemberCount(3);
        timekeeper.onLeaderStart(1);

        runLeader(Timekeeper.AGREEMENT_TIMEOUT.minusMillis(100), peerMillis);
        assertThat(timekeeper.isSynchronized()).isFalse();

        runLeader(Duration.ofMillis(10), peerMillis, 0);
        assertThat(timekeeper.isSynchronized()).isTrue();
        assertThat(getErrorMillis()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"60000, 0", "-60000, -60000", "-7200000, -3600000"})
    void thenTakesTheEarlierOfTwoClocksButNotLessThanTheCommittedTime(long peerMillis, long expectedMillis) {
        timekeeper.onCommittedTime(new LedgerTime(0, START_MILLIS - HOUR_MILLIS));
        setMemberCount(3);
        timekeeper.onLeaderStart(1);

        runLeader(Timekeeper.AGREEMENT_TIMEOUT.plusMillis(10), peerMillis);

        assertThat(timekeeper.isSynchronized()).isTrue();
        assertThat(getErrorMillis()).isEqualTo(expectedMillis);
    }

    @Test
    void doesNotRestartTheWaitInEachTerm() {
        setMemberCount(3);
        for (int term = 1; term <= 4; term++) {
            timekeeper.onLeaderStart(term);
            runLeader(Duration.ofSeconds(1), 60_000);
            timekeeper.onLeaderStop();
        }

        assertThat(timekeeper.isSynchronized()).isTrue();
    }

    @Test
    void continuesThePreviousLeadersTimeWithoutAnyRightWallClock() {
        ownOffsetMillis = -HOUR_MILLIS;
        setMemberCount(3);
        timekeeper.onReading("leader", new ClockReading(getTrueMillis(), new LedgerTime(0, getTrueMillis()), 1), nanos);
        nanos += Duration.ofSeconds(20).toNanos();

        timekeeper.onLeaderStart(2);

        assertThat(timekeeper.steerClock()).isTrue();
        assertThat(getErrorMillis()).isZero();
    }

    @Test
    void ignoresTheTimeOfADeposedLeader() {
        timekeeper.onReading("new", new ClockReading(0, new LedgerTime(0, START_MILLIS), 2), nanos);
        timekeeper.onReading("old", new ClockReading(0, new LedgerTime(0, START_MILLIS - 5000), 1), nanos);

        assertThat(getErrorMillis()).isZero();
    }

    @Test
    void discardsReadingsFromBeforeACorrection() {
        startLeading(3);
        runLeader(Duration.ofMillis(10), HOUR_MILLIS, HOUR_MILLIS);
        long requestNanos = nanos++;

        timekeeper.onCommittedTime(new LedgerTime(1, getTrueMillis()));
        var lateReading = new ClockReading(getTrueMillis() + HOUR_MILLIS, LedgerTime.UNKNOWN, 0);
        timekeeper.onReading("peer-0", lateReading, requestNanos);
        timekeeper.onReading("peer-1", lateReading, requestNanos);

        assertThat(timekeeper.steerClock()).isTrue();
        assertThat(getErrorMillis()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ignoresTheClocksOfRemovedMembers(boolean hasLateReplies) {
        startLeading(5);
        runLeader(Duration.ofSeconds(1), 0, 0, HOUR_MILLIS, HOUR_MILLIS);

        setMemberCount(3);
        runLeader(
                Duration.ofMillis(10),
                hasLateReplies ? new long[] {0, 0, HOUR_MILLIS, HOUR_MILLIS} : new long[] {0, 0});

        assertThat(getErrorMillis()).isZero();
    }

    @Test
    void ignoresItsOwnClockWhileItsMemberListPrecedesItsAddition() {
        ownOffsetMillis = HOUR_MILLIS;
        timekeeper.setMembers(List.of("peer-0"), "own");
        timekeeper.onReading("peer-0", new ClockReading(START_MILLIS, new LedgerTime(0, START_MILLIS), 1), nanos);

        timekeeper.onLeaderStart(2);

        assertThat(timekeeper.steerClock()).isTrue();
        assertThat(getErrorMillis()).isZero();
    }

    private void setMemberCount(int memberCount) {
        timekeeper.setMembers(
                IntStream.range(0, memberCount)
                        .mapToObj(index -> index == 0 ? "own" : "peer-" + (index - 1))
                        .toList(),
                "own");
    }

    private void startLeading(int memberCount) {
        setMemberCount(memberCount);
        timekeeper.onLeaderStart(1);
        runLeader(Duration.ofMillis(10), new long[memberCount - 1]);
    }

    /** Fails if the clock goes back in any tick. */
    private void runLeader(Duration duration, long... peerOffsetsMillis) {
        for (long endNanos = nanos + duration.toNanos(); nanos < endNanos; ) {
            long previousMillis = timekeeper.getLedgerClock().getEpochMillis();
            for (int index = 0; index < peerOffsetsMillis.length; index++) {
                var reading = new ClockReading(getTrueMillis() + peerOffsetsMillis[index], LedgerTime.UNKNOWN, 0);
                timekeeper.onReading("peer-" + index, reading, nanos);
            }
            timekeeper.steerClock();
            nanos += 10_000_000;
            assertThat(timekeeper.getLedgerClock().getEpochMillis()).isGreaterThanOrEqualTo(previousMillis);
        }
    }

    private long getTrueMillis() {
        return START_MILLIS + nanos / 1_000_000;
    }

    private long getErrorMillis() {
        return timekeeper.getLedgerClock().getEpochMillis() - getTrueMillis();
    }
}
