package com.saltmarsh.simulator.slice;

import com.saltmarsh.load.workload.Phase;
import com.saltmarsh.load.workload.WorkloadSpec;

/** The traffic patterns that slice sizing must withstand. Each starts cold, and has Zipf demand as its background. */
enum SliceWorkload {
    ZIPF,
    /** The campaigns with the most demand have the largest budgets. */
    CORRELATED,
    /** A Zipf exponent of 1.2 instead of 1.0. */
    STEEP,
    /** Gateway {@code k} gets traffic in proportion to {@code 1 / k}. */
    UNEVEN,
    /** The traffic of {@link #ZIPF} on twice as many bidders. */
    DOUBLE_BIDDERS,
    FLASH_5,
    FLASH_500,
    FLASH_1M,
    /** A flash crowd moves between 20 campaigns of 2 to 20 USD. */
    MOVING_CROWD,
    CASCADE,
    /** A cascade in which gateway {@code k} gets traffic in proportion to {@code 1 / sqrt(k)}, as under latency routing. */
    UNEVEN_CASCADE,
    /** Floors make the prices of small campaigns vary by a factor of 20. */
    FLOORS,
    /** A quarter more bidders and one gateway join, and later as many drain, each while 2 USD campaigns have 10% left. */
    SCALING,
    EDITS,
    /** All campaigns are paced, and gateway {@code k} gets traffic in proportion to {@code 1 / k}. */
    PACED,
    /** All campaigns have a daily budget, and share a midnight in the middle of the run. */
    MIDNIGHT;

    /** New bidders take about a second to start and load the catalog. */
    static final int SCALE_OUT_SECOND = 17;

    static final int SCALE_IN_SECOND = 21;
    private static final int SCALING_SECONDS = 26;

    /** Returns whether the limits on funding shares and on the wallet's message rate apply. */
    boolean hasOnlyZipfDemand() {
        return compareTo(DOUBLE_BIDDERS) <= 0;
    }

    /** Returns whether the campaigns have flights and schedules. */
    boolean isPaced() {
        return this == PACED || this == MIDNIGHT;
    }

    double getGatewaySkew() {
        return switch (this) {
            case UNEVEN, PACED, MIDNIGHT -> 1;
            case UNEVEN_CASCADE -> 0.5;
            default -> 0;
        };
    }

    WorkloadSpec createSpec(SliceConfig config) {
        int seconds = this == SCALING ? SCALING_SECONDS : config.durationSeconds();
        var zipf = WorkloadSpec.createZipf(config.seed(), config.campaignCount(), config.requestsPerSecond(), seconds);
        int pacedCount = Math.max(4, config.requestsPerSecond() / 1250);
        return switch (this) {
            case ZIPF, UNEVEN, DOUBLE_BIDDERS -> zipf;
            case CORRELATED -> zipf.withDemand(1.0, true);
            case STEEP -> zipf.withDemand(1.2, false);
            case FLASH_5 -> zipf.withPhases(Phase.createFlashCrowd(1, seconds, 5_000_000));
            case FLASH_500 -> zipf.withPhases(Phase.createFlashCrowd(1, seconds, 500_000_000));
            case FLASH_1M -> zipf.withPhases(Phase.createFlashCrowd(1, seconds, 1_000_000_000_000L));
            case CASCADE, UNEVEN_CASCADE ->
                zipf.withPhases(Phase.createCascade(1, seconds, config.campaignCount() / 5));
            case MOVING_CROWD -> zipf.withPhases(Phase.createMovingCrowd(1, seconds, 20));
            case FLOORS -> zipf.withPhases(Phase.createVaryingFloors(1, seconds, Math.max(4, pacedCount / 4)));
            case SCALING ->
                zipf.withPhases(
                        Phase.createNearExhaustion(0, seconds, pacedCount),
                        Phase.createNearExhaustion(3, seconds, pacedCount));
            case EDITS -> zipf.withPhases(Phase.createEdits(0, seconds, pacedCount));
            case PACED -> zipf.withPhases(Phase.createPaced(0, seconds));
            case MIDNIGHT -> zipf.withPhases(Phase.createMidnight(0, seconds));
        };
    }
}
