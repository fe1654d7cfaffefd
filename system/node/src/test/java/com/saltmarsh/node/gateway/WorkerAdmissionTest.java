package com.saltmarsh.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the admission in front of a model of a worker, which serves a queue in order of arrival. */
class WorkerAdmissionTest {
    private static final long DEADLINE_NANOS = 10_000_000;

    private final WorkerAdmission admission = new WorkerAdmission(DEADLINE_NANOS, 0);
    private final SplittableRandom random = new SplittableRandom(1);
    private long arrivalNanos;
    private long nowNanos;
    private long admittedCount;
    private long refusedCount;
    private long maxAdmittedWaitNanos;

    @ParameterizedTest
    @CsvSource({"20000, 2", "20000, 3", "100000, 2"})
    void overloadLeavesShortWaitsAndNoIdleTime(long serviceNanos, double load) {
        serveRequests(serviceNanos, load, 200);
        serveRequests(serviceNanos, load, 1000);

        assertThat(maxAdmittedWaitNanos).isLessThan(DEADLINE_NANOS / 3);
        assertThat((double) (admittedCount * serviceNanos + refusedCount * serviceNanos / 4))
                .isGreaterThan(0.98e9);
    }

    @Test
    void refusesNothingBelowCapacityEvenAfterAStall() {
        serveRequests(20_000, 0.7, 200);
        nowNanos += DEADLINE_NANOS * 6 / 10;
        serveRequests(20_000, 0.7, 200);

        assertThat(maxAdmittedWaitNanos).isGreaterThan(DEADLINE_NANOS / 2);
        assertThat(refusedCount).isZero();
    }

    @Test
    void admitsEveryRequestOfAnIdleWorkerThatWakesUpLate() {
        for (int index = 0; index < 1000; index++) {
            assertThat(admission.tryAdmit(DEADLINE_NANOS / 2, 0, 1, index * DEADLINE_NANOS))
                    .isTrue();
        }
    }

    @Test
    void refusesWhileTheCellsThreadStalls() {
        assertThat(admission.tryAdmit(0, DEADLINE_NANOS, 0, 0)).isFalse();
        assertThat(admission.getAffordableDelayNanos()).isZero();
    }

    @Test
    void lastingTimeoutsLowerTheLimitAndEndTheCellsBatching() {
        serveRequests(20_000, 0.9, 200);
        assertThat(admission.getAffordableDelayNanos()).isPositive();

        for (int period = 0; period < 100; period++) {
            serveRequests(20_000, 0.9, 10);
            for (int index = 0; index < admittedCount / 5; index++) {
                admission.recordMiss();
            }
        }

        assertThat(admission.tryAdmit(DEADLINE_NANOS / 4, 0, 1, nowNanos)).isFalse();
        assertThat(admission.tryAdmit(DEADLINE_NANOS / 20, 0, 1, nowNanos)).isTrue();
        assertThat(admission.getAffordableDelayNanos()).isZero();

        serveRequests(20_000, 0.5, 2000);

        assertThat(admission.tryAdmit(DEADLINE_NANOS / 2, 0, 1, nowNanos)).isTrue();
    }

    @Test
    void timeoutsAndWaitsCauseNoRefusalWhileTheThreadsHaveIdleTime() {
        for (int index = 0; index < 10_000; index++) {
            nowNanos += 125_000;
            assertThat(admission.tryAdmit(DEADLINE_NANOS * 3 / 4, DEADLINE_NANOS / 2, 0.6, nowNanos))
                    .isTrue();
            admission.recordMiss();
        }

        assertThat(admission.tryAdmit(DEADLINE_NANOS / 2, 0, 0.8, nowNanos)).isTrue();
        assertThat(admission.tryAdmit(DEADLINE_NANOS / 2, DEADLINE_NANOS / 2, 0.8, nowNanos))
                .isFalse();
        assertThat(admission.tryAdmit(DEADLINE_NANOS / 4, 0, 0.9, nowNanos)).isFalse();
    }

    @Test
    void backlogLastsOnlyIfRefusalsCannotClearIt() {
        serveRequests(20_000, 3, 1000);
        assertThat(admission.hasLastingBacklog()).isFalse();

        nowNanos += 5 * DEADLINE_NANOS;
        serveRequests(20_000, 3, 150);
        assertThat(admittedCount).isZero();
        assertThat(admission.hasLastingBacklog()).isFalse();

        serveRequests(20_000, 4.2, 700);
        assertThat(admission.hasLastingBacklog()).isTrue();

        serveRequests(20_000, 0.5, 1500);
        assertThat(admission.hasLastingBacklog()).isFalse();
    }

    /** A refusal takes a quarter of {@code serviceNanos}, and the worker counts as saturated. The counts cover only this call. */
    private void serveRequests(long serviceNanos, double load, int durationMillis) {
        admittedCount = 0;
        refusedCount = 0;
        maxAdmittedWaitNanos = 0;
        for (long endNanos = arrivalNanos + durationMillis * 1_000_000L; arrivalNanos < endNanos; ) {
            arrivalNanos += (long) (random.nextExponential() * (double) serviceNanos / load);
            nowNanos = Math.max(nowNanos, arrivalNanos);
            if (admission.tryAdmit(nowNanos - arrivalNanos, 0, 1, nowNanos)) {
                admittedCount++;
                maxAdmittedWaitNanos = Math.max(maxAdmittedWaitNanos, nowNanos - arrivalNanos);
                nowNanos += serviceNanos;
            } else {
                refusedCount++;
                nowNanos += serviceNanos / 4;
            }
        }
    }
}
