package com.saltmarsh.faultsuite;

import com.saltmarsh.load.workload.Phase;
import com.saltmarsh.load.workload.Workload;
import com.saltmarsh.load.workload.WorkloadSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A script of faults and repairs, which starts at {@link #FAULT_SECOND} of a run of {@code durationSeconds}. Campaign
 * edits are spread over the first {@code editDurationSeconds}.
 */
record Scenario(
        String name,
        Setup setup,
        Requirement requirement,
        RecoveryLimits limits,
        int durationSeconds,
        int editDurationSeconds,
        Script script) {
    static final int FAULT_SECOND = 8;

    private static final int REQUESTS_PER_SECOND = 2_000;
    private static final int PROBE_CAMPAIGN_COUNT = 4;
    private static final double PROBE_SHARE = 0.4;
    /** 200 requests at a price of 2,500 micros. */
    private static final long PROBE_MICROS_PER_SECOND = 500_000;

    Scenario(
            String name,
            Setup setup,
            Requirement requirement,
            RecoveryLimits limits,
            int durationSeconds,
            Script script) {
        this(name, setup, requirement, limits, durationSeconds, durationSeconds, script);
    }

    /** What a scenario needs of the machine. */
    enum Requirement {
        NONE,
        NAMESPACES
    }

    /** Injects faults, and repairs all of them except destroyed nodes. */
    @FunctionalInterface
    interface Script {
        void injectFaults(FaultInjector injector) throws Exception;
    }

    /**
     * Returns Zipf traffic with edits and two sets of probe campaigns. A lost slice shows only when its campaign has no
     * other money, so demand exhausts the first set 0.5 s after the fault. The second holds standing slices through
     * every fault, and is exhausted in the last seconds.
     */
    Workload createWorkload() {
        long faultProbeMicros = PROBE_MICROS_PER_SECOND * FAULT_SECOND + PROBE_MICROS_PER_SECOND / 2;
        List<Phase> phases = new ArrayList<>(List.of(
                new Phase(Phase.Kind.PARALLEL, 0, durationSeconds, PROBE_SHARE, PROBE_CAMPAIGN_COUNT, faultProbeMicros),
                new Phase(Phase.Kind.PARALLEL, durationSeconds - 4, durationSeconds, PROBE_SHARE, 1, 2_000_000),
                Phase.createEdits(0, editDurationSeconds, 4)));
        if (setup == Setup.PACED) {
            // Three zones have their midnights at the fault, and 2 s and 4 s after it.
            phases.add(Phase.createPaced(0, FAULT_SECOND * 5 / 2));
        }
        return new Workload(WorkloadSpec.createZipf(1, 2_000, REQUESTS_PER_SECOND, durationSeconds)
                .withPhases(phases.toArray(Phase[]::new)));
    }

    /**
     * Returns this scenario with 1.5 times its duration, so that slow restarts also end under load. The edits keep
     * their times, so that the same ones race the fault.
     */
    Scenario extendLoad() {
        return new Scenario(name, setup, requirement, limits, durationSeconds * 3 / 2, editDurationSeconds, script);
    }

    /** Throws unless a script that ended {@code elapsedTime} after the start of the load ran under it. */
    void requireEndUnderLoad(Duration elapsedTime) {
        if (elapsedTime.compareTo(Duration.ofSeconds(durationSeconds)) > 0) {
            throw new IllegalStateException("the script outlasted the load of durationSeconds=" + durationSeconds);
        }
    }

    /** Whether the campaign is one of those that are exhausted just after the fault. */
    static boolean isFaultProbe(String campaignId) {
        return campaignId.contains("-phase0-c");
    }

    static boolean isFinalProbe(String campaignId) {
        return campaignId.contains("-phase1-c");
    }
}
