package com.saltmarsh.protocol.cell;

/** Averages over about a second how many standalone bidders a cell's traffic needs, its refused requests included. */
final class BidderDemand {
    /** The witnesses of an embedded bidder, or a standalone bidder and its witnesses. */
    static final int MIN_BIDDER_COUNT = 3;

    private static final double RETENTION_PER_TICK = 1 - 1.0 / 100;

    private double load;
    private double offeredCount;
    private double admittedCount;

    void recordRequest(boolean isAdmitted) {
        offeredCount++;
        admittedCount += isAdmitted ? 1 : 0;
    }

    /** {@code currentLoad} is the sum of the standalone bidders' utilizations. */
    void onTick(double currentLoad) {
        load = load * RETENTION_PER_TICK + currentLoad * (1 - RETENTION_PER_TICK);
        offeredCount *= RETENTION_PER_TICK;
        admittedCount *= RETENTION_PER_TICK;
    }

    double computeRequiredBidderCount() {
        double offeredLoad = load * (offeredCount + 1) / (admittedCount + 1);
        return Math.max(MIN_BIDDER_COUNT, offeredLoad / GatewayTuning.TARGET_UTILIZATION);
    }
}
